package rookfl

import java.io.OutputStream
import java.security.SecureRandom
import kotlin.math.min
import kotlin.random.Random
import org.json.JSONArray
import org.json.JSONObject

/** Streams the delta from [base] as an upload body, with one tensor of [base] in memory. */
internal class UpdateEncoder(
    private val base: ModelFile,
    private val encoding: Encoding?,
    exactNames: Set<String>,
    frozenNames: Set<String>,
) {
    private val shapes = base.shapes - frozenNames
    private val quantizedShapes =
        (shapes - exactNames).filterValues { encoding != null && countValues(it) >= 1024 }
    // Devices with equal seeds would add up their rounding errors.
    private val random = Random(SecureRandom().nextLong())
    private val header: ByteArray
    val bodySize: Long

    init {
        val entries = JSONObject()
        var offset = 0L
        for ((name, shape) in shapes) {
            val rowCount = (countValues(shape) + BLOCK_SIZE - 1) / BLOCK_SIZE
            val rowsShape = getEncoding(name)?.let { listOf(rowCount, it.rowSize) }
            val size = rowsShape?.let { countValues(it).toLong() } ?: (4L * countValues(shape))
            val entry =
                JSONObject()
                    .put("dtype", if (rowsShape == null) "F32" else "U8")
                    .put("shape", JSONArray(rowsShape ?: shape))
                    .put("data_offsets", JSONArray(listOf(offset, offset + size)))
            entries.put(name, entry)
            offset += size
        }
        if (encoding != null && quantizedShapes.isNotEmpty()) {
            val description =
                JSONObject()
                    .put("encoding", encoding.wireName)
                    .put("shapes", JSONObject(quantizedShapes.mapValues { JSONArray(it.value) }))
            entries.put(METADATA_KEY, JSONObject().put(QUANTIZATION_KEY, "$description"))
        }
        header = "$entries".toByteArray()
        bodySize = 8 + header.size + offset
    }

    fun writeBody(trained: Map<String, Tensor>, output: OutputStream) {
        val unknownNames = trained.keys - base.shapes.keys
        require(unknownNames.isEmpty()) { "the training result has unknown tensors $unknownNames" }
        output.write(allocateBuffer(8).putLong(header.size.toLong()).array())
        output.write(header)
        for ((name, shape) in shapes) {
            val baseTensor = base.readTensor(name)
            val tensor = if (name.startsWith(CONTROL_PREFIX)) baseTensor else trained[name]
            requireNotNull(tensor) { "the training result lacks tensor \"$name\"" }
            require(tensor.shape == shape && tensor.javaClass == baseTensor.javaClass) {
                "tensor \"$name\" is a ${tensor.javaClass.simpleName} of shape ${tensor.shape}; " +
                    "expected a ${baseTensor.javaClass.simpleName} of shape $shape"
            }
            writeDelta(tensor, baseTensor, getEncoding(name), output)
        }
    }

    private fun getEncoding(name: String) = encoding.takeIf { name in quantizedShapes }

    private fun writeDelta(tensor: Tensor, base: Tensor, encoding: Encoding?, output: OutputStream) {
        val block = FloatArray(BLOCK_SIZE)
        val row = allocateBuffer(4 * BLOCK_SIZE)
        for (start in 0 until tensor.size step BLOCK_SIZE) {
            val count = min(BLOCK_SIZE, tensor.size - start)
            for (index in start until start + count) {
                block[index - start] =
                    when (tensor) {
                        is FloatTensor -> tensor.values[index] - (base as FloatTensor).values[index]
                        is IntegerTensor -> tensor.subtractValue(base as IntegerTensor, index)
                    }
            }
            if (encoding == null) row.asFloatBuffer().put(block)
            else encoding.encodeRow(block, count, row, random)
            output.write(row.array(), 0, encoding?.rowSize ?: (4 * count))
        }
    }
}
