package rookfl

import java.io.IOException
import java.io.InterruptedIOException
import java.net.ConnectException
import java.net.NoRouteToHostException
import java.net.SocketException
import java.util.concurrent.TimeUnit
import javax.net.ssl.SSLException
import kotlin.math.max
import kotlin.math.min
import kotlin.random.Random
import okhttp3.HttpUrl
import okhttp3.OkHttpClient
import okhttp3.Protocol
import okhttp3.Request
import okhttp3.Response
import org.json.JSONException
import org.json.JSONObject

internal const val UNAUTHENTICATED = "unauthenticated"
internal const val OVERLOADED = "overloaded"
internal const val TIMEOUT = "timeout"
// An overloaded server closes a handshake that has waited for longer than this.
private const val MIN_REFUSAL_NANOS = 2_000_000_000L
internal const val IDLE_TIMEOUT_SECONDS = 12L
private const val MIN_BACKOFF_MILLIS = 100L
private const val MAX_BACKOFF_MILLIS = 4000L
private const val MAX_RETRY_AFTER_SECONDS = 3600

private class Attempt {
    private val startNanos = System.nanoTime()
    @Volatile var isConnected = false

    /** Whether the server accepted the connection, and later closed it during the handshake. */
    fun isRefusal(error: IOException): Boolean {
        val isSocketError = error is SocketException && error !is ConnectException
        val isClosed = error is SSLException || (isSocketError && error !is NoRouteToHostException)
        return isClosed && !isConnected && System.nanoTime() - startNanos >= MIN_REFUSAL_NANOS
    }
}

/** Authentication, timeouts, error replies, backoff and failover between entry URLs. */
internal class Transport(
    urls: List<String>,
    private val tokenProvider: TokenProvider,
    baseClient: OkHttpClient,
) {
    init {
        require(urls.isNotEmpty()) { "entryUrls is empty; expected at least one URL" }
    }

    val entryUrls = urls.map { HttpUrl.get(it) }.shuffled()
    @Volatile private var entryIndex = 0
    @Volatile private var token: String? = null

    /** The URL to which a check-in was redirected. Its origin replaces the entry until it fails. */
    @Volatile var preferredUrl: HttpUrl? = null
    val client: OkHttpClient =
        baseClient
            .newBuilder()
            .protocols(listOf(Protocol.HTTP_1_1))
            .followRedirects(false)
            .addNetworkInterceptor { chain ->
                chain.request().tag(Attempt::class.java)?.isConnected = true
                chain.proceed(chain.request())
            }
            .connectTimeout(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .readTimeout(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .writeTimeout(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .build()
    private val uploadClient =
        client.newBuilder().readTimeout(0, TimeUnit.SECONDS).writeTimeout(0, TimeUnit.SECONDS).build()

    fun getToken(): String = (token ?: tokenProvider.getToken(false).also { token = it }).trim()

    fun fetchJson(request: Request.Builder, cancellation: Cancellation): JSONObject =
        sendRequest(request, cancellation, ::readJson)

    fun <T> sendRequest(
        request: Request.Builder,
        cancellation: Cancellation,
        readResponse: (Response) -> T,
    ): T {
        var attempt: Attempt? = null
        return try {
            request.header("Authorization", "Bearer ${getToken()}")
            attempt = Attempt()
            request.tag(Attempt::class.java, attempt)
            executeRequest(request.build(), cancellation) { response ->
                if (response.code() == 401) token = tokenProvider.getToken(isRefresh = true)
                if (response.isSuccessful) readResponse(response) else throw readError(response)
            }
        } catch (error: IOException) {
            cancellation.throwIfCancelled()
            val code =
                when {
                    error is InterruptedIOException -> TIMEOUT
                    attempt?.isRefusal(error) == true -> OVERLOADED
                    else -> "io_error"
                }
            throw RookflException(code, "$error", isRetryable = true, cause = error)
        }
    }

    /** Repeats [attempt] while it fails retryably. [target] is a URL, or a path at any entry. */
    fun <T> retryRequest(
        target: String,
        timeoutMillis: Long,
        cancellation: Cancellation,
        maxTimeoutCount: Int = Int.MAX_VALUE,
        endsOnOverload: Boolean = false,
        attempt: (Request.Builder) -> T,
    ): T {
        val startNanos = System.nanoTime()
        val failedUrls = mutableSetOf<HttpUrl>()
        var url = resolveUrl(target)
        var backoffMillis = MIN_BACKOFF_MILLIS
        var timeoutCount = 0
        var previousCode = ""
        while (true) {
            val error =
                try {
                    return attempt(Request.Builder().url(url))
                } catch (error: RookflException) {
                    error
                }
            val hasNewToken = error.code == UNAUTHENTICATED && previousCode != UNAUTHENTICATED
            previousCode = error.code
            if (hasNewToken) continue
            if (!error.isRetryable) throw error
            failedUrls.add(url)
            url = error.url?.let(::resolveUrl) ?: selectFailoverUrl(url)
            val isRepeat = url in failedUrls
            val jitterMillis = if (isRepeat) Random.nextLong(backoffMillis / 2, backoffMillis) else 0
            val delayMillis = max(error.retryAfterMillis, jitterMillis)
            val elapsedMillis = (System.nanoTime() - startNanos) / 1_000_000
            timeoutCount = if (error.code in setOf(TIMEOUT, OVERLOADED)) timeoutCount + 1 else 0
            if (error.code == OVERLOADED && endsOnOverload) throw error
            if (timeoutCount >= maxTimeoutCount) throw error
            if (elapsedMillis + delayMillis > timeoutMillis) throw error
            cancellation.sleepMillis(delayMillis)
            if (isRepeat) backoffMillis = min(2 * backoffMillis, MAX_BACKOFF_MILLIS)
        }
    }

    private fun <T> executeRequest(
        request: Request,
        cancellation: Cancellation,
        readResponse: (Response) -> T,
    ): T {
        val watchdog =
            request.tag(UploadWatchdog::class.java)
                ?: return cancellation.executeCall(client.newCall(request), readResponse)
        val call = uploadClient.newCall(request)
        return watchdog.watchCall(call, client) { cancellation.executeCall(call, readResponse) }
    }

    private fun resolveUrl(target: String): HttpUrl {
        val entryUrl = preferredUrl ?: entryUrls[entryIndex]
        val url = requireNotNull(entryUrl.resolve(target)) { "\"$target\" is not an HTTP URL" }
        // A misconfigured node must not make the client send its token without TLS.
        return if (entryUrl.isHttps && !url.isHttps) resolveUrl(getPathAndQuery(url)) else url
    }

    private fun selectFailoverUrl(url: HttpUrl): HttpUrl {
        val target = getPathAndQuery(url)
        if (resolveUrl(target) == url) preferredUrl = null
        // The entry itself has failed only if the path still resolves to the same URL.
        if (resolveUrl(target) == url) entryIndex = (entryIndex + 1) % entryUrls.size
        return resolveUrl(target)
    }
}

private fun getPathAndQuery(url: HttpUrl) =
    url.encodedPath() + url.encodedQuery()?.let { "?$it" }.orEmpty()

/** A proxy can answer with status 200 and JSON of its own. */
internal fun checkStatus(reply: JSONObject, statuses: Set<String>): JSONObject {
    if (reply.optString("status") in statuses) return reply
    val message = "the reply has the status ${reply.opt("status")}; expected one of $statuses"
    throw RookflException("http_error", message, isRetryable = true)
}

private fun readJson(response: Response): JSONObject =
    parseJson(response) ?: throw IOException("the reply of ${response.request().url()} is not JSON")

internal fun parseJson(response: Response): JSONObject? =
    try {
        JSONObject(response.body()!!.string())
    } catch (error: JSONException) {
        null
    }

/** Reads a reply that white space may precede. An error after the head has only its body. */
internal fun readHeldReply(response: Response): JSONObject =
    readJson(response).also { if (it.opt("retryable") is Boolean) throw readError(response, it) }

private fun readError(response: Response, body: JSONObject? = parseJson(response)): RookflException {
    // A reply without the protocol's error body is a proxy's, and is retryable.
    val reply = body?.takeIf { it.opt("retryable") is Boolean } ?: JSONObject()
    val checkInSeconds = reply.opt("check_in_seconds") as? Number
    return RookflException(
        reply.optString("code", "http_error"),
        reply.optString("message", "status ${response.code()} without an error body"),
        reply.optBoolean("retryable", true),
        response.code(),
        reply.opt("url") as? String,
        1000L * (response.header("Retry-After")?.toIntOrNull() ?: 0).coerceIn(0, MAX_RETRY_AFTER_SECONDS),
        checkInMillis = checkInSeconds?.let { (1000 * it.toDouble()).toLong() },
    )
}
