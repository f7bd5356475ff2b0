package rookfl

import java.io.File
import java.io.InputStream
import okhttp3.MediaType
import okhttp3.Request
import okhttp3.RequestBody
import okhttp3.Response
import okio.BufferedSink
import org.json.JSONObject

internal const val UPLOAD_OFFSET_HEADER = "Rookfl-Upload-Offset"

/** The requests and transfers of one call of [DeviceClient], which holds the lock of [state]. */
internal class Session(
    private val transport: Transport,
    val state: DeviceState,
    val cancellation: Cancellation,
) {
    val cdn by lazy { Cdn(transport.client, state, cancellation) }

    val entryUrls = transport.entryUrls.map(Any::toString)

    fun getToken() = transport.getToken()

    fun fetchJson(request: Request.Builder) = transport.fetchJson(request, cancellation)

    fun <T> sendRequest(request: Request.Builder, readResponse: (Response) -> T): T =
        transport.sendRequest(request, cancellation, readResponse)

    fun <T> retryRequest(
        target: String,
        timeoutMillis: Long,
        maxTimeoutCount: Int = Int.MAX_VALUE,
        endsOnOverload: Boolean = false,
        attempt: (Request.Builder) -> T,
    ): T =
        transport.retryRequest(
            target, timeoutMillis, cancellation, maxTimeoutCount, endsOnOverload, attempt)

    fun uploadFile(request: Request.Builder, file: File, offset: Long): JSONObject {
        val watchdog = UploadWatchdog()
        if (offset > 0) request.header(UPLOAD_OFFSET_HEADER, "$offset")
        request.tag(UploadWatchdog::class.java, watchdog)
        return fetchJson(request.put(createUploadBody(file, offset, watchdog)))
    }

    private fun createUploadBody(file: File, offset: Long, watchdog: UploadWatchdog): RequestBody =
        object : RequestBody() {
            override fun contentType(): MediaType? = null

            override fun contentLength() = file.length() - offset

            override fun writeTo(sink: BufferedSink) {
                state.checkByteLimit(contentLength())
                readChunks(file.inputStream().apply { channel.position(offset) }) { chunk, size ->
                    state.recordBytes(size)
                    sink.write(chunk, 0, size)
                    watchdog.recordProgress()
                }
            }
        }
}

internal fun readChunks(stream: InputStream, consumeChunk: (ByteArray, Int) -> Unit) =
    stream.use {
        val chunk = ByteArray(CHUNK_SIZE)
        for (size in generateSequence { stream.read(chunk).takeIf { it >= 0 } }) {
            consumeChunk(chunk, size)
        }
    }

internal fun formatHex(bytes: ByteArray) =
    bytes.joinToString("") { (it.toInt() and 0xff).toString(16).padStart(2, '0') }
