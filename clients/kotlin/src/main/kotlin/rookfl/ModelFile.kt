package rookfl

import java.io.DataInputStream
import java.io.File
import java.nio.ByteBuffer
import java.nio.ByteOrder
import kotlin.math.min
import org.json.JSONArray
import org.json.JSONObject

internal const val CHUNK_SIZE = 65536
internal const val METADATA_KEY = "__metadata__"
internal const val QUANTIZATION_KEY = "rookfl.quantization.v1"
internal const val CONTROL_PREFIX = "rookfl.control/"

internal fun allocateBuffer(size: Int): ByteBuffer =
    ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN)

internal fun JSONObject.listKeys(): List<String> = keys().asSequence().map { "$it" }.toList()

internal fun JSONObject.getStringSet(key: String): Set<String> {
    val array = optJSONArray(key) ?: JSONArray()
    return List(array.length(), array::getString).toSet()
}

/** A plain or quantized safetensors file, whose digest is verified. Reads one tensor at a time. */
internal class ModelFile(private val file: File) {
    private val headerSize = allocateBuffer(8).put(readBytes(0, 8)).getLong(0).toInt()
    private val header = JSONObject(String(readBytes(8, headerSize)))
    private val quantization =
        header.optJSONObject(METADATA_KEY)?.opt(QUANTIZATION_KEY)?.let { JSONObject("$it") }
    private val quantizedShapes = quantization?.getJSONObject("shapes") ?: JSONObject()

    val shapes: Map<String, List<Int>> =
        (header.listKeys() - METADATA_KEY).sorted().associateWith { name ->
            val shape =
                quantizedShapes.optJSONArray(name)
                    ?: header.getJSONObject(name).getJSONArray("shape")
            List(shape.length(), shape::getInt)
        }

    /** Returns every tensor except the job's control variates. */
    fun readModel(): Map<String, Tensor> =
        shapes.keys.filterNot { it.startsWith(CONTROL_PREFIX) }.associateWith(::readTensor)

    fun readTensor(name: String): Tensor {
        val entry = header.getJSONObject(name)
        val offsets = entry.getJSONArray("data_offsets")
        val offset = 8 + headerSize + offsets.getLong(0)
        val shape = shapes.getValue(name)
        val dtype = entry.getString("dtype")
        val encodingName = quantization?.takeIf { quantizedShapes.has(name) }?.getString("encoding")
        val encoding = encodingName?.let { Encoding.valueOf(it.uppercase()) }
        if (encoding == null && dtype != "F32") {
            val size = (offsets.getLong(1) - offsets.getLong(0)).toInt()
            return IntegerTensor(dtype, shape, readBytes(offset, size))
        }
        val values = FloatArray(countValues(shape))
        val row = allocateBuffer(4 * BLOCK_SIZE)
        openStream(offset).use { stream ->
            for (start in values.indices step BLOCK_SIZE) {
                val count = min(BLOCK_SIZE, values.size - start)
                stream.readFully(row.array(), 0, encoding?.rowSize ?: (4 * count))
                if (encoding == null) row.asFloatBuffer().get(values, start, count)
                else encoding.decodeRow(row, values, start, count)
            }
        }
        return FloatTensor(shape, values)
    }

    private fun openStream(offset: Long) =
        DataInputStream(file.inputStream().apply { channel.position(offset) }.buffered(CHUNK_SIZE))

    private fun readBytes(offset: Long, size: Int) =
        ByteArray(size).also { bytes -> openStream(offset).use { it.readFully(bytes) } }
}
