// A device's values as the words of a query's masked report (docs/protocol.md).
package rookfl.secure

import java.security.SecureRandom
import kotlin.math.abs
import kotlin.math.max
import kotlin.math.sqrt
import org.json.JSONArray
import org.json.JSONObject
import rookfl.ModelFile
import rookfl.ValueSource
import rookfl.listKeys

internal const val QUERY_TASK = "query"
private const val STATE_TENSOR_NAME = "query_state"
private const val BUCKET_COUNT = 31_744
private const val MAX_WORD_COUNT = 128
private const val MAX_BOUND = 1e12
private const val LOW_BITS = 0xFFFFFFFFL
private val ANSWER_PLAN_FIELDS = setOf("task", "max_norm", "subject_digests", "unit", "max_weight")
private val HEAVY_HITTER_STAGES = listOf("locate", "spell", "spell", "spell", "count")
// The value count and the bits of a report.
private val STAGE_SIZES =
    mapOf(
        "locate" to Pair(BUCKET_COUNT, 24),
        "spell" to Pair(BUCKET_COUNT, 24),
        "count" to Pair(4096, 32),
        "histogram" to Pair(1024, 32),
        "mean" to Pair(64, 32),
    )

/** Construction checks the plan, so that the device refuses before it downloads the state. */
internal class AnswerEncoder(private val descriptor: Descriptor, secure: JSONObject) {
    private val plan = JSONObject(descriptor.planText)

    init {
        checkSafety(plan.opt("task") == QUERY_TASK && plan.listKeys().toSet() == ANSWER_PLAN_FIELDS) {
            "the descriptor's plan is not that of a query"
        }
    }

    private val unit = plan.getInt("unit")
    private val weight = secure.getLong("correction")
    private val maxWeight = plan.getLong("max_weight")

    init {
        checkSafety(weight in 1..maxWeight) { "correction is $weight; max_weight is $maxWeight" }
        // The key holders' noise is calibrated to it.
        checkSafety(unit > 0 && plan.getDouble("max_norm") >= unit + 1.0) {
            "max_norm is ${plan.get("max_norm")}, which the plan's words can exceed"
        }
    }

    /** Returns the answer and the number of invalid values, or null if [source] declines. */
    fun encodeAnswer(file: ModelFile, source: ValueSource): Pair<EncodedUpdate, Int>? {
        checkSafety(STATE_TENSOR_NAME in file.shapes) { "the model has no $STATE_TENSOR_NAME" }
        val tensor = file.readIntegers(STATE_TENSOR_NAME)
        val state = QueryState(JSONObject(String(ByteArray(tensor.size) { tensor[it].toByte() })))
        val sizes = descriptor.valueCount to descriptor.bitCount
        checkSafety(sizes == STAGE_SIZES[state.stage] && descriptor.tailCount == 0) {
            "value_count and bits are $sizes, which do not fit the query's state"
        }
        val values = source.getValues(JSONObject("${state.query}")) ?: return null
        val vector = state.createVector(values)
        val factor = if (state.stage in setOf("locate", "spell")) 1.0 else 1.0 * weight / maxWeight
        // The conversion rounds toward 0, so it lengthens no vector.
        return EncodedUpdate(weight, LongArray(0)) { words, start, count ->
            repeat(count) { words[it] = (vector[start + it] * (unit * factor)).toInt() }
        } to values.count { !state.isValidValue(it) }
    }
}

/** Construction reads and checks every field, because servers would see a failure that depends on values. */
internal class QueryState(fields: JSONObject) {
    val query: JSONObject = fields.getJSONObject("query")
    private val kind = query.getString("kind")
    private val roundIndex = fields.getInt("round_index")
    private val seed = fields.getLong("seed")
    private val bounds = query.getJSONArray("bounds").run { List(length(), ::getDouble) }
    private val maxWordSize = query.getInt("max_word_size")
    private val categoryIndices = indexStrings(query.getJSONArray("categories"))
    private val wordIndices = indexStrings(fields.getJSONArray("words"))
    private val buckets = fields.optJSONArray("buckets")?.run { List(length(), ::getLong).toSet() }
    val stage: String? = if (kind == "heavy-hitters") HEAVY_HITTER_STAGES.getOrNull(roundIndex) else kind

    init {
        val valueCount = STAGE_SIZES[stage]?.first ?: 0
        val isValid =
            when (stage) {
                "mean" -> bounds.size == 2
                "histogram" -> max(bounds.size, query.getJSONArray("categories").length()) < valueCount
                else -> fields.getJSONArray("words").length() <= valueCount
            }
        checkSafety(isValid) { "the state's bounds, categories or words do not fit the stage $stage" }
        checkSafety(bounds.all { abs(it) <= MAX_BOUND } && bounds.zipWithNext().all { (a, b) -> a < b }) {
            "the state's bounds are invalid; expected ascending numbers of magnitude at most $MAX_BOUND"
        }
    }

    /** A Java app's collection can contain null. */
    fun isValidValue(value: Any?): Boolean =
        when {
            bounds.isNotEmpty() -> value is Boolean || value is Number && !value.toDouble().isNaN()
            value !is String -> false
            kind != "heavy-hitters" -> true
            // A lone surrogate has no UTF-8 encoding.
            else -> value.toByteArray().let { it.size in 1..maxWordSize && String(it) == value }
        }

    /**
     * Returns a vector whose norm is at most 1. It omits invalid values: servers choose the expected
     * type and would see an error, which would reveal that the device has values.
     */
    fun createVector(appValues: Collection<Any?>): DoubleArray {
        val values = appValues.filter(::isValidValue)
        val vector = DoubleArray(STAGE_SIZES.getValue(checkNotNull(stage)).first)
        if (values.isEmpty()) return vector
        val numbers = values.mapNotNull { if (it is Boolean) (if (it) 1.0 else 0.0) else (it as? Number)?.toDouble() }
        val divisor =
            when (stage) {
                "mean" -> {
                    val (low, high) = bounds
                    val mean = numbers.map { it.coerceIn(low, high) }.average().coerceIn(low, high)
                    vector[0] = 1.0
                    vector[1] = 2 * (mean - low) / (high - low) - 1
                    sqrt(2.0)
                }
                "histogram" -> {
                    for (number in numbers) vector[bounds.count { it <= number }]++
                    for (text in values.filterIsInstance<String>()) {
                        vector[categoryIndices[text] ?: categoryIndices.size]++
                    }
                    values.size.toDouble()
                }
                else -> {
                    addWords(vector, values.filterIsInstance<String>().toSet())
                    max(1.0, sqrt(vector.sumOf { it * it }))
                }
            }
        return DoubleArray(vector.size) { vector[it] / divisor }
    }

    private fun addWords(vector: DoubleArray, words: Set<String>) {
        val selected =
            words.filter {
                if (stage == "count") it in wordIndices
                else buckets?.contains(computeBucket(it.toByteArray())) != false
            }
        for (word in selected.shuffled(SecureRandom()).take(MAX_WORD_COUNT)) {
            when (stage) {
                "count" -> vector[wordIndices.getValue(word)]++
                "locate" -> vector[computeBucket(word.toByteArray()).toInt()]++
                else -> addSpelling(vector, word.toByteArray())
            }
        }
    }

    private fun addSpelling(vector: DoubleArray, word: ByteArray) {
        val bucket = computeBucket(word)
        var prefixHash = seed
        for (byte in word.map { it.toLong() and 0xFF }) {
            val code = mixBits(mixBits(prefixHash, bucket), roundIndex.toLong())
            vector[(((code shr 1) + byte) % BUCKET_COUNT).toInt()] += 1.0 - 2 * (code and 1)
            prefixHash = mixBits(prefixHash, byte)
        }
    }

    private fun computeBucket(word: ByteArray) =
        word.fold(seed) { hash, byte -> mixBits(hash, byte.toLong() and 0xFF) } % BUCKET_COUNT
}

private fun indexStrings(array: JSONArray) = (0 until array.length()).associateBy(array::getString)

private fun mixBits(state: Long, value: Long): Long {
    var mixed = ((state xor value) + 0x9E3779B9L) and LOW_BITS
    mixed = ((mixed xor (mixed shr 16)) * 0x21F0AAADL) and LOW_BITS
    mixed = ((mixed xor (mixed shr 15)) * 0x735A2D97L) and LOW_BITS
    return mixed xor (mixed shr 15)
}
