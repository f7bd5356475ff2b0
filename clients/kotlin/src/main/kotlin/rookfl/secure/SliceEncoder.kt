package rookfl.secure

import java.security.SecureRandom
import kotlin.math.floor
import kotlin.math.min
import kotlin.math.sqrt
import kotlin.random.Random
import org.json.JSONArray
import org.json.JSONObject
import rookfl.ModelFile
import rookfl.Tensor
import rookfl.TrainingResult
import rookfl.countValues
import rookfl.divideRoundingUp
import rookfl.formatHex
import rookfl.getStringSet
import rookfl.listKeys
import rookfl.readDelta

// Covers the floating-point error of the norm and of the rotation.
private const val NORM_TOLERANCE = 1 + 1.0 / 4096
// The low bits of larger floats are 0, so a sum would show the device with the least weight.
private const val MAX_WORD_RMS = 1 shl 22
// A plan with another field may need another encoding, and a wrong report ruins the whole sum.
private val PLAN_FIELDS =
    ("segments slice_count bit_count scale rotation_seed clip_norm is_normalized is_private " +
            "max_example_count max_weight outlier_rule tensor_scales frozen_tensors metric_ranges " +
            "training exact max_summed_norm has_metric_factors has_trained_density")
        .split(" ")

/** Sorts by code points, as the servers do. `sorted` would compare UTF-16 units. */
internal fun sortNames(names: Collection<String>) = names.sortedBy { formatHex(it.toByteArray()) }

private class Segment(fields: JSONArray) {
    val length = fields.getLong(0)
    val stride = fields.getLong(1)

    init {
        checkSafety(length > 0 && stride > 0) { "the segment $fields is not two positive integers" }
    }
}

/** Steps through the indices of a slice's values in the joined tensors. */
private class SliceCursor(segments: List<Segment>, private val sliceIndex: Int) {
    private val remainingSegments = segments.iterator()
    private var segmentEnd = 0L
    private var stride = 0L
    var index = 0L
        private set

    init {
        advanceIndex()
    }

    /** After the last value, [index] is beyond every tensor. */
    fun advanceIndex() {
        index += stride
        while (index >= segmentEnd && remainingSegments.hasNext()) {
            val segment = remainingSegments.next()
            stride = segment.stride
            index = segmentEnd + sliceIndex % stride
            segmentEnd += segment.length
        }
    }
}

/** Checks, clips, weights and rotates the device's slice of its delta (docs/protocol.md). */
internal class SliceEncoder(
    private val descriptor: Descriptor,
    private val secureAssignment: JSONObject,
    private val base: ModelFile,
) {
    private val sliceIndex = secureAssignment.getInt("slice_index")
    private val correction = secureAssignment.getLong("correction")
    private val plan = JSONObject(descriptor.planText)
    private val names = sortNames(base.shapes.keys - plan.getStringSet("frozen_tensors"))
    private val segments =
        plan.getJSONArray("segments").run { List(length()) { Segment(getJSONArray(it)) } }
    private val clipNorm = plan.getDouble("clip_norm")
    private val maxWeight = plan.getLong("max_weight")
    private val metricRanges = plan.getJSONObject("metric_ranges")

    init {
        val unknownFields = plan.listKeys() - PLAN_FIELDS.toSet()
        checkSafety(unknownFields.isEmpty()) { "the plan has the unknown fields $unknownFields" }
        val parameterCount = names.sumOf { countValues(base.shapes.getValue(it)).toLong() }
        checkSafety(segments.sumOf { it.length } == parameterCount) {
            "the plan's segments do not cover the model's $parameterCount values"
        }
        val selectedCount = segments.sumOf { divideRoundingUp(it.length, it.stride) }
        val paddedCount = CHECKSUM_LENGTH * divideRoundingUp(selectedCount, 1L * CHECKSUM_LENGTH)
        val sizes = listOf(plan.getInt("slice_count"), plan.getInt("bit_count"), paddedCount.toInt())
        checkSafety(sizes == descriptor.run { listOf(sliceCount, bitCount, valueCount) }) {
            "the plan implies the slice_count, bits and value_count $sizes, unlike the descriptor"
        }
    }

    fun encodeUpdate(result: TrainingResult): EncodedUpdate {
        val weight = correction * min(result.exampleCount, plan.getLong("max_example_count"))
        checkSafety(weight in 1..maxWeight) { "weight is $weight; expected 1 to $maxWeight" }
        val values = FloatArray(descriptor.valueCount)
        val exact = plan.optJSONObject("exact")?.let { ExactValues(it, maxWeight) }
        val measurement = selectSlice(result.model, values, exact)
        measurement.checkOutlierRule(plan.optJSONObject("outlier_rule"))
        val isPrivate = plan.getBoolean("is_private")
        val norm = if (isPrivate) sqrt(values.sumOf { it.toDouble() * it }) else measurement.norm
        val isNormalized = plan.getBoolean("is_normalized") && norm > 0
        val clippedNorm = if (isNormalized) clipNorm else min(norm, clipNorm)
        val scaledNorm = weight * plan.getDouble("scale") * clippedNorm
        val maxScaledNorm = MAX_WORD_RMS * sqrt(values.size.toDouble())
        val factor = if (norm > 0) min(scaledNorm, maxScaledNorm) / norm else 0.0
        for (index in values.indices) values[index] = (values[index] * factor).toFloat()
        rotateValues(values, plan.getLong("rotation_seed"))
        val weightFraction = weight.toDouble() / maxWeight
        val tail =
            createTail(
                measurement,
                clippedNorm / clipNorm,
                weightFraction,
                result.metrics,
                metricRanges,
                drawMetricRatio(plan, secureAssignment),
            )
        val limbs = exact?.encodeLimbs(measurement.norm, weightFraction) ?: LongArray(0)
        val normWords = encodeNorm(plan, measurement.norm, weightFraction)
        val maxNorm = if (isPrivate) computeMaxNorm() else Double.POSITIVE_INFINITY
        // Devices with equal seeds would add up their rounding errors.
        val random = Random(SecureRandom().nextLong())
        return EncodedUpdate(weight, tail + limbs + normWords, maxNorm) { words, start, count ->
            for (index in 0 until count) {
                val value = values[start + index].toDouble()
                words[index] = floor(value + random.nextFloat()).toLong().toInt()
            }
        }
    }

    /** Fills [values] in the same pass that measures the whole delta. */
    private fun selectSlice(
        trained: Map<String, Tensor>,
        values: FloatArray,
        exact: ExactValues?,
    ): DeltaMeasurement {
        val measurement = DeltaMeasurement()
        var valueCount = 0
        var blockStart = 0L
        val cursor = SliceCursor(segments, sliceIndex)
        for (name in names) {
            val scale = plan.getJSONObject("tensor_scales").optDouble(name, 1.0).toFloat()
            val isScaled = plan.getJSONObject("tensor_scales").has(name)
            val countsInDensity = !(isScaled && plan.optBoolean("has_trained_density"))
            val isInteger = base.getDtype(name) != "F32"
            base.readDelta(name, trained) { delta, baseBlock, count ->
                measurement.addBlock(delta, baseBlock, count, scale, countsInDensity)
                exact?.addBlock(delta, baseBlock, blockStart, count, scale, isInteger)
                while (cursor.index < blockStart + count) {
                    values[valueCount++] = delta[(cursor.index - blockStart).toInt()] * scale
                    cursor.advanceIndex()
                }
                blockStart += count
            }
        }
        return measurement
    }

    private fun computeMaxNorm(): Double {
        val norm = NORM_TOLERANCE * maxWeight * plan.getDouble("scale") * clipNorm
        val length = descriptor.valueCount.toDouble()
        return sqrt(norm * norm + length / 4 + norm + sqrt(length) / 2)
    }
}

/** Flips signs and applies the Walsh-Hadamard transform, to the first and the last 2^k values. */
private fun rotateValues(values: FloatArray, seed: Long) {
    val size = values.size.takeHighestOneBit()
    val stream = Keystream(hashParts("rotation", seed), size / 8)
    val factor = (1 / sqrt(size.toDouble())).toFloat()
    for (start in setOf(0, values.size - size)) {
        val signs = stream.readBytes(size / 8).array()
        for (index in 0 until size) {
            val bit = signs[index shr 3].toInt() shr (index and 7) and 1
            values[start + index] *= factor * (1 - 2 * bit)
        }
        applyHadamard(values, start, size)
    }
}

/** The recursion keeps most passes within the processor's cache. [size] is at least 4. */
private fun applyHadamard(values: FloatArray, start: Int, size: Int) {
    val half = size / 2
    if (size == 4) {
        addAndSubtract(values, start, start + 1)
        addAndSubtract(values, start + 2, start + 3)
    } else {
        applyHadamard(values, start, half)
        applyHadamard(values, start + half, half)
    }
    for (index in start until start + half) addAndSubtract(values, index, index + half)
}

private fun addAndSubtract(values: FloatArray, firstIndex: Int, secondIndex: Int) {
    val first = values[firstIndex]
    values[firstIndex] += values[secondIndex]
    values[secondIndex] = first - values[secondIndex]
}
