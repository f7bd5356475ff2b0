package rookfl.secure

import kotlin.math.max
import kotlin.math.min
import org.json.JSONObject

// The limbs of 2^16 devices add up to at most 2^62.
private const val LIMB_RADIX = 1L shl 46
private const val MAX_EXACT_VALUE_COUNT = 1L shl 19

/** Collects the values of a delta that the plan's `exact` field selects (docs/protocol.md). */
internal class ExactValues(fields: JSONObject) {
    private val clipNorm = fields.getDouble("clip_norm")
    private val spans =
        fields.getJSONArray("spans").run {
            List(length()) { getJSONArray(it).getLong(0) to getJSONArray(it).getLong(1) }
        }
    private val values: FloatArray
    private var valueCount = 0

    init {
        val count = spans.sumOf { (start, stop) -> max(0, stop - start) }
        checkSafety(count in 0..MAX_EXACT_VALUE_COUNT) { "exact.spans has $count values" }
        values = FloatArray(count.toInt())
    }

    /** [blockStart] is the index of the first value of [delta] in the joined tensors. */
    fun addBlock(delta: FloatArray, blockStart: Long, count: Int, scale: Float) {
        for ((start, stop) in spans) {
            for (index in max(start, blockStart) until min(stop, blockStart + count)) {
                values[valueCount++] = delta[(index - blockStart).toInt()] * scale
            }
        }
    }

    fun encodeLimbs(norm: Double, weightFraction: Double): LongArray {
        val factor = weightFraction / max(norm, clipNorm)
        return LongArray(2 * values.size) { index ->
            val scaled = values[index / 2] * factor * LIMB_RADIX
            (if (index % 2 == 0) scaled else scaled % 1 * LIMB_RADIX).toLong()
        }
    }
}
