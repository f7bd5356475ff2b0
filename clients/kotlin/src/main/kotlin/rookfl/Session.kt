package rookfl

import java.io.File
import java.io.FileOutputStream
import java.io.IOException
import java.io.InputStream
import java.security.MessageDigest
import okhttp3.MediaType
import okhttp3.Request
import okhttp3.RequestBody
import okio.BufferedSink
import org.json.JSONObject

/** The requests and transfers of one call of [DeviceClient], which holds the directory's lock. */
internal class Session(
    private val transport: Transport,
    val state: DeviceState,
    val cancellation: Cancellation,
) {
    fun fetchJson(request: Request.Builder) = transport.fetchJson(request, cancellation)

    fun <T> retryRequest(
        target: String,
        timeoutMillis: Long,
        maxTimeoutCount: Int = Int.MAX_VALUE,
        attempt: (Request.Builder) -> T,
    ): T = transport.retryRequest(target, timeoutMillis, cancellation, maxTimeoutCount, attempt)

    /** Returns the verified file of [model], which replaces the others in [directoryName]. */
    fun downloadModel(model: JSONObject, directoryName: String, timeoutMillis: Long): File {
        val digest = model.getString("digest")
        require(Regex("[0-9a-f]{64}").matches(digest)) { "digest \"$digest\" is not SHA-256" }
        val directory = File(state.directory, directoryName).apply { mkdirs() }
        val file = File(directory, "$digest.safetensors")
        val partialFile = File(directory, "$digest.partial")
        val otherFiles = directory.listFiles().orEmpty().filter { it.nameWithoutExtension != digest }
        otherFiles.filter { it.extension == partialFile.extension }.forEach(File::delete)
        if (!file.exists()) {
            retryRequest(model.getString("url"), timeoutMillis) { request ->
                downloadRemainder(request, partialFile, model.getLong("size"))
                val actualDigest = computeDigest(partialFile)
                if (actualDigest != digest) {
                    partialFile.delete()
                    val message = "the download has digest $actualDigest; expected $digest"
                    throw RookflException("wrong_digest", message, isRetryable = true)
                }
            }
            FileOutputStream(partialFile, true).use { it.fd.sync() }
            if (!partialFile.renameTo(file)) throw IOException("cannot rename $partialFile to $file")
        }
        otherFiles.forEach(File::delete)
        return file
    }

    fun createUploadBody(file: File, offset: Long): RequestBody =
        object : RequestBody() {
            override fun contentType(): MediaType? = null

            override fun contentLength() = file.length() - offset

            override fun writeTo(sink: BufferedSink) {
                state.checkByteLimit(contentLength())
                readChunks(file.inputStream().apply { channel.position(offset) }) { chunk, size ->
                    state.recordBytes(size)
                    sink.write(chunk, 0, size)
                }
            }
        }

    private fun downloadRemainder(request: Request.Builder, file: File, totalSize: Long) {
        val offset = file.length()
        if (offset >= totalSize) return
        state.checkByteLimit(totalSize - offset)
        if (offset > 0) request.header("Range", "bytes=$offset-")
        transport.sendRequest(request, cancellation) { response ->
            // A proxy may ignore Range and send the whole file.
            FileOutputStream(file, response.code() == 206).use { output ->
                state.checkByteLimit(totalSize - file.length())
                readChunks(response.body()!!.byteStream()) { chunk, size ->
                    state.recordBytes(size)
                    output.write(chunk, 0, size)
                    if (file.length() > totalSize) throw IOException("over $totalSize bytes received")
                }
            }
        }
    }
}

private fun readChunks(stream: InputStream, consumeChunk: (ByteArray, Int) -> Unit) =
    stream.use {
        val chunk = ByteArray(CHUNK_SIZE)
        for (size in generateSequence { stream.read(chunk).takeIf { it >= 0 } }) {
            consumeChunk(chunk, size)
        }
    }

private fun computeDigest(file: File): String {
    val digest = MessageDigest.getInstance("SHA-256")
    readChunks(file.inputStream()) { chunk, size -> digest.update(chunk, 0, size) }
    return formatHex(digest.digest())
}

internal fun formatHex(bytes: ByteArray) = bytes.joinToString("") { "%02x".format(it) }
