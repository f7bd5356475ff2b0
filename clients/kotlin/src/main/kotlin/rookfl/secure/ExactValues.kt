package rookfl.secure

import java.security.SecureRandom
import kotlin.math.abs
import kotlin.math.max
import kotlin.math.min
import kotlin.random.Random
import org.json.JSONObject

// The limbs of 2^16 devices add up to at most 2^62.
private const val LIMB_RADIX = 1L shl 46
private const val MAX_EXACT_VALUE_COUNT = 1L shl 19
// A delta is a multiple of its base value's precision. Without noise of that size, servers could
// choose weights with which the low bits of an exact sum are those of one device.
private const val DITHER_FRACTION = 1.0 / (1 shl 23)
// An integer of any size has a precision of 1, which the dither of this magnitude covers.
private const val MAX_INTEGER_MAGNITUDE = (1 shl 23).toFloat()
// A weight that is smaller by more would put its device below the last bit of the others' noise.
private const val MAX_EXACT_WEIGHT = 1L shl 32

/** Collects the values of a delta that the plan's `exact` field selects (docs/protocol.md). */
internal class ExactValues(fields: JSONObject, maxWeight: Long) {
    private val clipNorm = fields.getDouble("clip_norm")
    private val spans =
        fields.getJSONArray("spans").run {
            List(length()) { getJSONArray(it).getLong(0) to getJSONArray(it).getLong(1) }
        }
    private val values: DoubleArray
    private val random = Random(SecureRandom().nextLong())
    private var valueCount = 0

    init {
        val count = spans.sumOf { (start, stop) -> max(0, stop - start) }
        checkSafety(count in 0..MAX_EXACT_VALUE_COUNT) { "exact.spans has $count values" }
        checkSafety(maxWeight <= MAX_EXACT_WEIGHT) {
            "max_weight is $maxWeight; the limit with exact is 2^32"
        }
        values = DoubleArray(count.toInt())
    }

    /** [blockStart] is the index of the first value of [delta] in the joined tensors. */
    fun addBlock(
        delta: FloatArray,
        base: FloatArray,
        blockStart: Long,
        count: Int,
        scale: Float,
        isInteger: Boolean,
    ) {
        val maxMagnitude = if (isInteger) MAX_INTEGER_MAGNITUDE else Float.POSITIVE_INFINITY
        for ((start, stop) in spans) {
            for (index in max(start, blockStart) until min(stop, blockStart + count)) {
                val offset = (index - blockStart).toInt()
                val value = (delta[offset] * scale).toDouble()
                val baseMagnitude = abs(min(abs(base[offset]), maxMagnitude) * scale)
                val magnitude = if (value == 0.0) 0.0 else baseMagnitude + abs(value)
                val noise = (random.nextDouble() - 0.5) * DITHER_FRACTION * magnitude
                values[valueCount++] = value + noise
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
