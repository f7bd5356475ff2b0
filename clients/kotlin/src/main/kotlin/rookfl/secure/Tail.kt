// The words after a device's slice, whose sums describe the round's updates (docs/protocol.md).
package rookfl.secure

import java.security.SecureRandom
import kotlin.math.max
import kotlin.math.min
import kotlin.math.round
import kotlin.random.Random
import org.json.JSONArray
import org.json.JSONObject
import rookfl.listKeys

// The word for 1 at the largest weight.
private const val TAIL_UNIT = 1 shl 30
// The word of the plan's `max_summed_norm` at the largest weight.
private const val NORM_UNIT = 1L shl 46
// Key holders check only the updates' weights, so a device bounds how far its metrics' differ.
private const val MIN_METRIC_FACTOR = 256L
private const val MAX_METRIC_FACTOR = 4096L
// A device lowers that factor at random by up to this fraction. Otherwise the other devices could
// cancel in the difference of two sums of one model, which the key holders would not notice.
private const val METRIC_JITTER = 0.2
private const val BINS_PER_OCTAVE = 4
private const val DENSITY_BIN_COUNT = 32
private const val METRIC_SCALAR_COUNT = 4
private val NORM_BINS = OctaveBins(-40, 40)
private val METRIC_BINS = OctaveBins(-16, 0)

/** Bin 0 starts at 0. The others divide each octave, from 2^[minExponent] on, evenly. */
private class OctaveBins(private val minExponent: Int, maxExponent: Int) {
    val binCount = 2 + BINS_PER_OCTAVE * (maxExponent - minExponent)

    fun findBin(value: Double) = (0 until binCount).last { getLowerBound(it) <= value }

    fun getLowerBound(index: Int): Double {
        if (index == 0) return 0.0
        val mantissa = 1 + (index - 1) % BINS_PER_OCTAVE / BINS_PER_OCTAVE.toDouble()
        return Math.scalb(mantissa, minExponent + (index - 1) / BINS_PER_OCTAVE)
    }
}

/** Returns the word that the `max_summed_norm` field of [plan] asks for, or none. */
internal fun encodeNorm(plan: JSONObject, norm: Double, weightFraction: Double): LongArray {
    if (!plan.has("max_summed_norm")) return LongArray(0)
    val fraction = min(1.0, norm / plan.getDouble("max_summed_norm"))
    return longArrayOf(roundWord(NORM_UNIT * weightFraction * fraction))
}

/** Returns the metrics' weight over the update's. */
internal fun drawMetricRatio(plan: JSONObject, secureAssignment: JSONObject): Double {
    if (!plan.optBoolean("has_metric_factors")) return 1.0
    val factor = secureAssignment.optLong("metric_factor", MAX_METRIC_FACTOR)
    val bounded = factor.coerceIn(MIN_METRIC_FACTOR, MAX_METRIC_FACTOR)
    return bounded * (1 - METRIC_JITTER * SecureRandom().nextDouble()) / MAX_METRIC_FACTOR
}

/** The fractions are the clipped norm over the clip norm, and the weight over the largest. */
internal fun createTail(
    measurement: DeltaMeasurement,
    clippedFraction: Double,
    weightFraction: Double,
    metrics: Map<String, Double>,
    metricRanges: JSONObject,
    metricRatio: Double,
): LongArray {
    val weight = max(1, roundWord(TAIL_UNIT * weightFraction))
    val metricWeight = max(1, roundWord(weight * metricRatio))
    val densityBin = min((measurement.density * DENSITY_BIN_COUNT).toInt(), DENSITY_BIN_COUNT - 1)
    val words =
        longArrayOf(roundWord(weight * clippedFraction), if (measurement.containsBase) 1 else 0) +
            encodeOneHot(NORM_BINS.findBin(measurement.norm), NORM_BINS.binCount) +
            encodeOneHot(densityBin, DENSITY_BIN_COUNT)
    return sortNames(metricRanges.listKeys()).fold(words) { previous, name ->
        previous + encodeMetric(metrics[name], metricRanges.getJSONArray(name), metricWeight)
    }
}

private fun encodeMetric(value: Double?, range: JSONArray, weight: Long): LongArray {
    val length = METRIC_SCALAR_COUNT + METRIC_BINS.binCount
    val (minimum, maximum) = List(2, range::getDouble)
    if (value == null) return LongArray(length)
    if (value !in minimum..maximum) return encodeOneHot(1, length)
    val fraction = (value - minimum) / (maximum - minimum)
    val index = METRIC_BINS.findBin(fraction)
    val (lower, upper) = listOf(index, index + 1).map(METRIC_BINS::getLowerBound)
    val isRoundedUp = Random.nextDouble() * (upper - lower) < fraction - lower
    return longArrayOf(1, 0, weight, roundWord(weight * fraction)) +
        encodeOneHot(if (isRoundedUp) index + 1 else index, METRIC_BINS.binCount)
}

private fun roundWord(value: Double) = round(value).toLong()

private fun encodeOneHot(index: Int, length: Int) = LongArray(length).also { it[index] = 1 }
