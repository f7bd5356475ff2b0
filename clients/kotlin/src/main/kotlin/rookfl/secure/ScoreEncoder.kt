// A device's scores as the words of a masked report (docs/protocol.md).
package rookfl.secure

import java.security.SecureRandom
import kotlin.math.floor
import kotlin.math.sqrt
import org.json.JSONObject
import rookfl.formatHex
import rookfl.listKeys

// A metric's first words are 1, d, m, d², m² and dm, times these factors and the device's weight.
private val MOMENT_FACTORS = listOf(0.25, 1.0, 1.0, 0.5, 0.5, 0.5)
// Without two valid values, a device has a 1 in one of these instead.
private const val CANDIDATE_FAILED = 6
private const val BASELINE_FAILED = 7
private const val BOTH_INVALID = 8
private const val ABSENT = 9
// A metric with a ratio offset has 1 here, and 2 words later if the ratio exceeds `min_ratio`.
private const val HIGHER = 10
private const val LOWER = 11
private const val METRIC_LENGTH = 14
private const val MAX_SQUARED_NORM = 1.3125
private const val SCORE_BIT_COUNT = 32
private val SCORE_PLAN_FIELDS =
    "task max_norm subject_digests unit max_weight metric_ranges training ratio_offsets min_ratio"
        .split(" ")
        .toSet()

/** Key holders count a device's evaluation of a model apart from its training of it. */
internal fun hashScoredModel(model: JSONObject) =
    formatHex(hashParts("scored-model", model.getString("digest")))

/** Construction checks the plan, so that the device refuses before it downloads [models]. */
internal class ScoreEncoder(
    private val descriptor: Descriptor,
    secure: JSONObject,
    models: List<JSONObject>,
) {
    private val plan = JSONObject(descriptor.planText)

    init {
        checkSafety(plan.opt("task") == "scores" && plan.listKeys().toSet() == SCORE_PLAN_FIELDS) {
            "the descriptor's plan is not that of an evaluation"
        }
    }

    private val ranges = plan.getJSONObject("metric_ranges")
    private val names = sortNames(ranges.listKeys())
    private val ratioOffsets = plan.getJSONObject("ratio_offsets")
    private val unit = plan.getInt("unit")
    private val weight = secure.getLong("correction")
    private val maxWeight = plan.getLong("max_weight")

    init {
        val digests = plan.getJSONArray("subject_digests")
        checkSafety(List(digests.length(), digests::getString) == models.map(::hashScoredModel)) {
            "evaluated_models differs from the descriptor's"
        }
        val rowCount = (names.size * METRIC_LENGTH + CHECKSUM_LENGTH - 1) / CHECKSUM_LENGTH
        val sizes = listOf(descriptor.valueCount, descriptor.bitCount, descriptor.tailCount)
        checkSafety(sizes == listOf(rowCount * CHECKSUM_LENGTH, SCORE_BIT_COUNT, 0)) {
            "the descriptor's value_count, bits and tail_count are $sizes, unlike its plan's"
        }
        checkSafety(weight in 1..maxWeight) { "correction is $weight; max_weight is $maxWeight" }
        // The key holders' noise is calibrated to it.
        val square = names.size * MAX_SQUARED_NORM + 2 * ratioOffsets.length()
        val norm = unit * sqrt(square) + names.size * MOMENT_FACTORS.size
        checkSafety(unit > 0 && plan.getDouble("max_norm") >= norm) {
            "max_norm is ${plan.get("max_norm")}, which the plan's words can exceed"
        }
    }

    /** [scores] has the candidate's metrics, then the baseline's if any. */
    fun encodeScores(scores: List<Map<String, Double>>): EncodedUpdate {
        val values = DoubleArray(descriptor.valueCount)
        val pair = listOf(scores.first(), scores.last())
        for ((index, name) in names.withIndex()) {
            val start = index * METRIC_LENGTH
            val (a, b) = pair.map { convertToFraction(name, it[name]) }
            if (a != null && b != null) {
                val (d, m) = a - b to a + b - 1
                for ((offset, moment) in listOf(1.0, d, m, d * d, m * m, d * m).withIndex()) {
                    values[start + offset] = MOMENT_FACTORS[offset] * moment * weight / maxWeight
                }
                if (d != 0.0 && ratioOffsets.has(name)) {
                    val (low, high) = listOf(a, b).sorted().map { it + ratioOffsets.getDouble(name) }
                    val wordIndex = start + if (d > 0) HIGHER else LOWER
                    values[wordIndex] = 1.0
                    val limit = plan.getDouble("min_ratio") * maxOf(0.0, low)
                    if (high > limit) values[wordIndex + 2] = 1.0
                }
            } else if (a == null && b == null) {
                values[start + if (pair.any { name in it }) BOTH_INVALID else ABSENT] = 1.0
            } else {
                values[start + if (a == null) CANDIDATE_FAILED else BASELINE_FAILED] = 1.0
            }
        }
        val random = SecureRandom()
        return EncodedUpdate(weight, LongArray(0)) { words, start, count ->
            repeat(count) {
                val value = unit * values[start + it]
                val isRaised = random.nextDouble() < value - floor(value)
                words[it] = floor(value).toInt() + if (isRaised) 1 else 0
            }
        }
    }

    private fun convertToFraction(name: String, value: Double?): Double? {
        val (minimum, maximum) = List(2, ranges.getJSONArray(name)::getDouble)
        val fraction = value?.let { (it - minimum) / (maximum - minimum) }
        return fraction?.takeIf { value in minimum..maximum && it in 0.0..1.0 }
    }
}
