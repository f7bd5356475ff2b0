package rookfl.secure

import kotlin.math.abs
import kotlin.math.min
import kotlin.math.round
import kotlin.math.sqrt
import org.json.JSONObject
import rookfl.RookflException

// With fewer values, an honest delta can resemble the model or noise by chance.
private const val MIN_VALUE_COUNT = 256
private const val PROJECTION_TOLERANCE = 0.25
private const val MAX_WEIGHTS_NORM_RATIO = 3

/** No server sees a masked delta, so the device applies the tests of docs/outliers.md itself. */
internal class DeltaMeasurement {
    private var valueCount = 0L
    private var square = 0.0
    private var densityValueCount = 0L
    private var densitySquare = 0.0
    private var magnitude = 0.0
    private var product = 0.0
    private var baseSquare = 0.0
    private var nonzeroBaseCount = 0L
    private var firstBaseValue = 0.0
    private var isBaseConstant = true

    val norm: Double
        get() = sqrt(square)

    val density: Double
        get() =
            if (densitySquare == 0.0 || densityValueCount < MIN_VALUE_COUNT) 0.0
            else roundToThousandths(min(1.0, magnitude / sqrt(densitySquare * densityValueCount)))

    val containsBase: Boolean
        get() {
            val ratio = sqrt(square / baseSquare)
            val isDistinctive = nonzeroBaseCount >= MIN_VALUE_COUNT && !isBaseConstant
            val isComparable = ratio > 1 - PROJECTION_TOLERANCE && ratio < MAX_WEIGHTS_NORM_RATIO
            val projection = roundToThousandths(product / baseSquare)
            return isDistinctive && isComparable && abs(projection - 1) < PROJECTION_TOLERANCE
        }

    fun addBlock(
        delta: FloatArray,
        base: FloatArray,
        count: Int,
        scale: Float,
        countsInDensity: Boolean,
    ) {
        if (valueCount == 0L) firstBaseValue = (base[0] * scale).toDouble()
        valueCount += count
        if (countsInDensity) densityValueCount += count
        for (index in 0 until count) {
            val value = (delta[index] * scale).toDouble()
            val baseValue = (base[index] * scale).toDouble()
            square += value * value
            if (countsInDensity) {
                densitySquare += value * value
                magnitude += abs(value)
            }
            product += value * baseValue
            baseSquare += baseValue * baseValue
            if (baseValue != 0.0) nonzeroBaseCount++
            if (baseValue != firstBaseValue) isBaseConstant = false
        }
    }

    /** The error's `abortCause` may be sent. Its message has values, and stays on the device. */
    fun checkOutlierRule(rule: JSONObject?) {
        if (!square.isFinite()) {
            val code = "non_finite_update"
            val message = "the update holds NaN or infinity"
            throw RookflException(code, message, isRetryable = false, abortCause = code)
        }
        if (rule == null || rule.getString("relaxation") == "all") return
        val limits = rule.optJSONObject("limits")
        val cause =
            when {
                containsBase && norm >= rule.getDouble("min_weights_norm") -> "weights"
                limits != null && density > limits.getDouble("max_density") -> "density"
                limits != null && norm > limits.getDouble("max_norm") -> "norm"
                else -> return
            }
        val message = "the update fails the $cause test, with norm $norm and density $density"
        throw RookflException("outlier_update", message, isRetryable = false, abortCause = cause)
    }
}

private fun roundToThousandths(value: Double) = round(1000 * value) / 1000
