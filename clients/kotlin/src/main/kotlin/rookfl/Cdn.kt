// Requests to a CDN, which gets no token and one attempt (docs/protocol.md, "CDN").
package rookfl

import java.io.IOException
import java.nio.ByteBuffer
import java.util.concurrent.TimeUnit
import javax.crypto.Cipher
import javax.crypto.spec.IvParameterSpec
import javax.crypto.spec.SecretKeySpec
import okhttp3.HttpUrl
import okhttp3.OkHttpClient
import okhttp3.Request
import okhttp3.Response

// The rest of a round's time is left for an aggregator.
private const val TIMEOUT_SECONDS = 3L
private const val FAILURE_DELAY_MILLIS = 600_000L
// Of a body, in each `TIMEOUT_SECONDS`. An aggregator continues a slower one.
private const val MIN_PROGRESS_SIZE = 96 * 1024
private const val CIPHER_BLOCK_SIZE = 16

/** Returns AES-CTR at byte [offset] of the file with the hexadecimal [key]. */
internal fun createFileCipher(key: String, offset: Long): Cipher {
    val counter = ByteBuffer.allocate(CIPHER_BLOCK_SIZE).putLong(8, offset / CIPHER_BLOCK_SIZE)
    return Cipher.getInstance("AES/CTR/NoPadding").apply {
        val secretKey = SecretKeySpec(parseHex(key), "AES")
        init(Cipher.DECRYPT_MODE, secretKey, IvParameterSpec(counter.array()))
        update(ByteArray((offset % CIPHER_BLOCK_SIZE).toInt()))
    }
}

internal class MinimumRate {
    private var startSeconds = getMonotonicSeconds()
    private var receivedSize = 0

    fun recordBytes(size: Int) {
        receivedSize += size
        if (receivedSize >= MIN_PROGRESS_SIZE) {
            startSeconds = getMonotonicSeconds()
            receivedSize = 0
        } else if (getMonotonicSeconds() > startSeconds + TIMEOUT_SECONDS) {
            throw IOException("the CDN has sent only $receivedSize bytes in $TIMEOUT_SECONDS s")
        }
    }
}

internal class Cdn(
    baseClient: OkHttpClient,
    private val state: DeviceState,
    private val cancellation: Cancellation,
) {
    private val client =
        baseClient
            .newBuilder()
            .connectTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .readTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .build()

    /** Sends a GET, and returns null after a failure. An [IOException] of [readResponse] is one. */
    fun <T> sendRequest(url: String, range: String? = null, readResponse: (Response) -> T): T? {
        if (state.readTime() < state.cdnRetryTime) return null
        return try {
            val request = Request.Builder().url(HttpUrl.parse(url) ?: throw IOException(url))
            range?.let { request.header("Range", it) }
            cancellation.executeCall(client.newCall(request.build())) { response ->
                // An error's body and `Retry-After` say nothing about the aggregators.
                if (response.code() !in setOf(200, 206)) throw IOException("${response.code()}")
                readResponse(response)
            }
        } catch (error: IOException) {
            cancellation.throwIfCancelled()
            state.cdnRetryTime = state.readTime() + FAILURE_DELAY_MILLIS
            state.saveFields()
            null
        }
    }
}

internal fun parseHex(text: String) = text.chunked(2).map { it.toInt(16).toByte() }.toByteArray()
