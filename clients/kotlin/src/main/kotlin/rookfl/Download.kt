package rookfl

import java.io.File
import java.io.FileOutputStream
import java.io.IOException
import java.io.RandomAccessFile
import java.nio.channels.FileChannel
import java.security.MessageDigest
import kotlin.math.max
import kotlin.math.min
import okhttp3.Response
import org.json.JSONObject

private const val INVALID_DIFFERENCE = "invalid_difference"

/** A prefetch shares the directory of an assignment's first file, so an equal digest reuses it. */
internal fun getAssignedDirectoryName(index: Int) = "assigned-$index"

internal fun getModelFile(directory: File, model: JSONObject) =
    File(directory, "${getDigest(model, "digest")}.safetensors")

internal fun isModelStored(directory: File, model: JSONObject): Boolean =
    try {
        computeDigest(getModelFile(directory, model)) == getDigest(model, "digest")
    } catch (error: IOException) {
        false
    }

/**
 * The resumable download of [model] or of its difference. The file replaces the others in
 * `directoryName`, one of which may be the difference's base. Those of [retainedDigests] stay.
 */
internal class Download(
    private val session: Session,
    private val model: JSONObject,
    directoryName: String,
    private val retainedDigests: Set<String> = emptySet(),
) {
    val digest = getDigest(model, "digest")
    private val state = session.state
    private val directory = File(state.directory, directoryName).apply { mkdirs() }
    private val file = getModelFile(directory, model)
    private val difference = model.optJSONObject("difference")
    private val baseFile =
        difference
            ?.takeUnless { it.isNull("base_digest") }
            ?.let { File(directory, "${getDigest(it, "base_digest")}.safetensors") }
    // The whole file is in progress only if its difference has failed.
    private var source =
        difference?.takeIf { baseFile?.exists() != false && !getPartialFile(model).exists() }
            ?: model
    private val partialFile
        get() = getPartialFile(source)

    private val totalSize
        get() = source.getLong("size")

    init {
        deleteFiles { it.extension != file.extension && it != partialFile }
    }

    /** Returns the verified file. */
    fun fetchFile(timeoutMillis: Long, meter: DownloadMeter = DownloadMeter()): File {
        // The storage may have damaged a file that an earlier call verified.
        if (!isModelStored(directory, model)) file.delete()
        if (!file.exists()) {
            val completeFile = runWithFallback {
                fetchSource(timeoutMillis, meter)
                if (source === model) partialFile else rebuildFile()
            }
            FileOutputStream(completeFile, true).use { it.fd.sync() }
            renameFile(completeFile, file)
        }
        deleteFiles { it != file }
        return file
    }

    /** Fetches the next [size] bytes, or the last ones again. Returns how many are still missing. */
    fun fetchRange(size: Long, timeoutMillis: Long, meter: DownloadMeter): Long = runWithFallback {
        if (file.exists() && source === model) renameFile(file, partialFile)
        val maxOffset = max(0, totalSize - size)
        RandomAccessFile(partialFile, "rw").use { it.setLength(min(it.length(), maxOffset)) }
        val endOffset = min(partialFile.length() + size, totalSize)
        fetchBytes(endOffset, timeoutMillis, meter) {}
        if (file.exists()) 0 else totalSize - partialFile.length()
    }

    /** Repeats [action] on the whole file if the difference is refused or wrong. */
    private fun <T> runWithFallback(action: () -> T): T =
        try {
            action()
        } catch (error: RookflException) {
            val isRefused = error.status > 0 && !error.isRetryable
            if (source === model || !(isRefused || error.code == INVALID_DIFFERENCE)) throw error
            source = model
            action()
        }

    private fun fetchSource(timeoutMillis: Long, meter: DownloadMeter) {
        fetchBytes(totalSize, timeoutMillis, meter) {
            val (actual, expected) = computeDigest(partialFile) to source.getString("digest")
            if (actual != expected) {
                partialFile.delete()
                throw IOException("the download has digest $actual; expected $expected")
            }
        }
    }

    private fun rebuildFile(): File {
        val result = File(directory, "$digest.rebuilt").also(File::delete)
        try {
            baseFile?.copyTo(result)
            RandomAccessFile(result, "rw").use { output ->
                val size = model.getLong("size").also(output::setLength)
                // A mapping keeps a large model out of the heap.
                val buffer = output.channel.map(FileChannel.MapMode.READ_WRITE, 0, size)
                applyDifference(partialFile.inputStream(), buffer)
                buffer.force()
            }
            if (computeDigest(result) != digest) throw IOException("the digest is not $digest")
        } catch (error: IOException) {
            throw RookflException(INVALID_DIFFERENCE, "$error", isRetryable = false, cause = error)
        }
        return result
    }

    private fun getPartialFile(item: JSONObject) =
        File(directory, "${getDigest(item, "digest")}.partial")

    private fun deleteFiles(predicate: (File) -> Boolean) =
        deleteOtherFiles(directory, retainedDigests, predicate)

    /** Tries the CDN, and then the aggregators. [checkBytes] throws an [IOException]. */
    private fun fetchBytes(
        endOffset: Long,
        timeoutMillis: Long,
        meter: DownloadMeter,
        checkBytes: () -> Unit,
    ) {
        if (partialFile.length() >= endOffset) {
            try {
                return checkBytes()
            } catch (error: IOException) {
                // The stored bytes were wrong, and are now deleted.
            }
        }
        source.optJSONObject("cdn")?.let { cdn ->
            val (range, startSeconds) = startRange(endOffset) to getMonotonicSeconds()
            session.cdn.sendRequest(cdn.getString("url"), range) { response ->
                appendBytes(response, startSeconds, meter, cdn.getString("key"))
                checkBytes()
            }?.let { return }
        }
        session.retryRequest(source.getString("url"), timeoutMillis) { request ->
            startRange(endOffset)?.let { request.header("Range", it) }
            val startSeconds = getMonotonicSeconds()
            session.sendRequest(request) { response ->
                appendBytes(response, startSeconds, meter, null)
                checkBytes()
            }
        }
    }

    /** Checks the daily limit, and returns the `Range` of the missing bytes before [endOffset]. */
    private fun startRange(endOffset: Long): String? {
        // A failed response may have sent bytes beyond the range, or all of them.
        val offset = partialFile.length().takeIf { it < endOffset } ?: 0
        if (offset == 0L) partialFile.delete()
        state.checkByteLimit(totalSize - offset)
        val lastOffset = if (endOffset < totalSize) "${endOffset - 1}" else ""
        return "bytes=$offset-$lastOffset".takeIf { it != "bytes=0-" }
    }

    /** The file holds decrypted bytes, so an aggregator can continue a CDN's download. */
    private fun appendBytes(
        response: Response,
        startSeconds: Double,
        meter: DownloadMeter,
        key: String?,
    ) {
        val headerSeconds = getMonotonicSeconds() - startSeconds
        // A proxy may ignore Range and send the whole file.
        FileOutputStream(partialFile, response.code() == 206).use { output ->
            state.checkByteLimit(totalSize - partialFile.length())
            val cipher = key?.let { createFileCipher(it, partialFile.length()) }
            var receivedSize = 0L
            val rateLimit = key?.let { MinimumRate() }
            try {
                readChunks(response.body()!!.byteStream()) { chunk, size ->
                    state.recordBytes(size)
                    cipher?.update(chunk, 0, size, chunk)
                    output.write(chunk, 0, size)
                    receivedSize += size
                    if (partialFile.length() < totalSize) rateLimit?.recordBytes(size)
                    if (partialFile.length() > totalSize) {
                        throw IOException("over $totalSize bytes received")
                    }
                }
            } finally {
                val elapsedSeconds = getMonotonicSeconds() - startSeconds
                meter.recordTransfer(receivedSize, elapsedSeconds, headerSeconds)
            }
        }
    }
}

internal fun deleteOtherFiles(
    directory: File,
    retainedDigests: Set<String>,
    predicate: (File) -> Boolean = { true },
) =
    directory
        .listFiles { file -> file.nameWithoutExtension !in retainedDigests && predicate(file) }
        .orEmpty()
        .forEach(File::delete)

/** A digest becomes a file name, so it must not be a path. */
private fun getDigest(message: JSONObject, key: String): String =
    message.getString(key).also {
        require(Regex("[0-9a-f]{64}").matches(it)) { "$key \"$it\" is not SHA-256" }
    }

internal fun computeDigest(file: File): String {
    val digest = MessageDigest.getInstance("SHA-256")
    readChunks(file.inputStream()) { chunk, size -> digest.update(chunk, 0, size) }
    return formatHex(digest.digest())
}
