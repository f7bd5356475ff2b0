package rookfl

import java.io.File
import java.io.FileOutputStream
import java.io.IOException
import java.io.OutputStream
import java.security.MessageDigest
import java.util.concurrent.CopyOnWriteArraySet
import kotlin.reflect.KProperty
import org.json.JSONException
import org.json.JSONObject

internal const val DAY_MILLIS = 86_400_000L
internal const val DAILY_LIMIT = "daily_limit"
private const val UPDATE_ABORTED = "update_aborted"
// A killed process loses the count of at most this many transferred bytes.
private const val MAX_UNSAVED_BYTE_COUNT = 262_144
// The interruption rate is that of this many calls.
private const val MIN_CALL_COUNT = 4L
private const val MAX_CALL_COUNT = 16L
private const val LOCK_POLL_MILLIS = 50L
private val lockedFiles = CopyOnWriteArraySet<File>()

/** What a device persists for one job. Times are milliseconds of [readTime]. */
internal class DeviceState(private val file: File, private val options: DeviceOptions) {
    val directory: File = checkNotNull(file.parentFile)
    private val jobId = directory.name
    private val fields = readFields(file)
    private var unsavedByteCount = 0L
    private var hasUnsavedClockOffset = false
    /** The last result of [readTime], and the sum of the wall clock's backward steps. */
    private var saveTime by LongField("save_time")
    private var clockOffset by LongField("clock_offset")
    private var byteCount by LongField("byte_count")
    var roundCount by LongField("round_count")
    var dayEndTime by LongField("day_end_time")
    var highestVersion by LongField("highest_version")
    var highestRelease by LongField("highest_release")
    /** Servers' replies: the latest, and the last one before it whose model was downloaded. */
    var release by ObjectField("release")
    var previousRelease by ObjectField("previous_release")
    /** The number of the last release that the app has received. */
    var fetchedRelease by LongField("fetched_release")
    var completedRoundId by LongField("completed_round_id")
    var routedRoundIds by ObjectField("routed_round_ids")
    /** By key of [routedRoundIds]: the named job through which that round was assigned. */
    private var entryJobIds by ObjectField("entry_job_ids")
    var checkInTime by LongField("check_in_time")
    /** The named jobs and the entry URL for which [checkInTime] was set. */
    var checkInScope by ObjectField("check_in_scope")
    /** What [SlotTimer] keeps between idle periods. */
    var slots by ObjectField("slots")
    var checkInBackoffMillis by LongField("check_in_backoff_millis")
    /** Until then a round may wait for this device, which is a candidate or invited. */
    var awaitedEndTime by LongField("awaited_end_time")
    /** Of the last check-in that had a reply. */
    var replyTime by LongField("reply_time")
    /** A CDN that has failed is not asked before this time. */
    var cdnRetryTime by LongField("cdn_retry_time")
    /** The size of the last round's download and upload. */
    var roundSize by LongField("round_size")
    var deadline by LongField("deadline")
    var assignment by ObjectField("assignment")
    /** What the device has measured and fetched for the round that invited or assigned it. */
    var invitation by ObjectField("invitation")
    /** The one of `otherJobIds` that has assigned or invited the device, if any. */
    private val otherJobId: String?
        get() = ((assignment ?: invitation)?.opt("entry_job_id") as? String).takeIf { it != jobId }
    private val lastTrainingKey: String
        get() = listOfNotNull("last_training", otherJobId).joinToString("/")
    /** The training speed and the example count of that job's last round, or else of [jobId]'s. */
    var lastTraining: JSONObject?
        get() = fields.optJSONObject(lastTrainingKey)
        set(value) {
            fields.put(lastTrainingKey, value)
        }
    /** The headers of the upload. They are set only while [updateFile] is complete. */
    var updateHeaders by ObjectField("update_headers")
    val updateFile = File(directory, "update.safetensors")
    /** Of [updateHeaders] and [updateFile]. Release 0.5.0 stored none. */
    private var updateDigests by ObjectField("update_digests")
    /** One bit per recent call that waited or worked, set if it was cancelled or killed. */
    private var interruptionBits by LongField("interruption_bits")
    private var callCount by LongField("call_count")
    /** Of the calls before the present one. */
    val interruptionRate: Double? =
        if (callCount < MIN_CALL_COUNT) null else interruptionBits.countOneBits().toDouble() / callCount

    init {
        val now = readTime()
        if (now >= dayEndTime) {
            dayEndTime = now + DAY_MILLIS
            byteCount = 0
            roundCount = 0
        }
    }

    /** Returns the wall time without its backward steps, which would delay the next check-in. */
    fun readTime(): Long {
        val wallTime = System.currentTimeMillis()
        if (wallTime + clockOffset < saveTime) {
            clockOffset = saveTime - wallTime
            hasUnsavedClockOffset = true
        }
        saveTime = wallTime + clockOffset
        return saveTime
    }

    // With `byteCount` 0 the device checks in regardless, because `roundSize` may have decreased.
    val canStartRound: Boolean
        get() =
            roundCount < options.maxRoundsPerDay &&
                (byteCount == 0L || hasBytesFor(roundSize))

    /** Returns the link speeds in [measurements] and what is known about training, unrounded. */
    fun createReport(measurements: JSONObject?): JSONObject {
        val known = options.takeIf { otherJobId == null }
        return JSONObject()
            .putOpt(DOWNLOAD_SPEED, measurements?.opt(DOWNLOAD_SPEED))
            .putOpt(UPLOAD_SPEED, measurements?.opt(UPLOAD_SPEED))
            .putOpt(TRAINING_SPEED, known?.examplesPerSecond ?: lastTraining?.opt(TRAINING_SPEED))
            .putOpt(EXAMPLE_COUNT, known?.exampleCount ?: lastTraining?.getLong(EXAMPLE_COUNT))
    }

    /** The call counts as interrupted until [action] ends without a cancellation. */
    fun <T> recordCall(cancellation: Cancellation, action: () -> T): T {
        callCount = minOf(callCount + 1, MAX_CALL_COUNT)
        interruptionBits = (2 * interruptionBits + 1) % (1L shl callCount.toInt())
        saveFields()
        try {
            return action()
        } finally {
            if (!cancellation.isCancelled) {
                interruptionBits--
                saveFields()
            }
        }
    }

    fun isNamed(entryJobId: String) = entryJobId == jobId || entryJobId in options.namedJobIds

    /** Keeps each named job's own round and its last routed round in [routedRoundIds]. */
    fun recordRoutedRound(routedJobId: String, roundId: Long, entryJobId: String) {
        val roundIds = routedRoundIds ?: JSONObject()
        var entryIds = roundIds.listKeys().associateWith { entryJobIds?.opt(it) as? String ?: it }
        val replacedEntryId = entryJobId.takeIf { it != routedJobId }
        entryIds = (entryIds - routedJobId).filter { it.key == it.value || it.value != replacedEntryId }
        if (entryIds.size > 2 * options.namedJobIds.size) entryIds = entryIds.filterValues(::isNamed)
        routedRoundIds = JSONObject(entryIds.mapValues { roundIds.get(it.key) }).put(routedJobId, roundId)
        entryJobIds = JSONObject(entryIds).put(routedJobId, entryJobId)
    }

    /** Call it once [updateFile] is complete. */
    fun recordUpdate(headers: JSONObject) {
        updateDigests = computeUpdateDigests(headers)
        updateHeaders = headers
    }

    fun clearUpdate() {
        updateDigests = null
        updateHeaders = null
    }

    /** Throws if the storage has lost or changed the update since [recordUpdate]. */
    fun verifyUpdate(receivedSize: Long) {
        val actual = computeUpdateDigests(checkNotNull(updateHeaders))
        val size = updateFile.length()
        if (size < receivedSize) {
            val message = "the stored update $updateFile has $size bytes; received_size is $receivedSize"
            throw RookflException(UPDATE_ABORTED, message, isRetryable = false)
        }
        val expected = updateDigests ?: return
        if (actual.listKeys().all { actual.get(it) == expected.opt(it) }) return
        val message = "the stored update $updateFile has digests $actual; expected $expected"
        throw RookflException(UPDATE_ABORTED, message, isRetryable = false)
    }

    private fun computeUpdateDigests(headers: JSONObject): JSONObject {
        val text = headers.listKeys().sorted().joinToString("\n") { "$it: ${headers.get(it)}" }
        val headerDigest = formatHex(MessageDigest.getInstance("SHA-256").digest(text.toByteArray()))
        try {
            return JSONObject().put("headers", headerDigest).put("body", computeDigest(updateFile))
        } catch (error: IOException) {
            val message = "cannot read the stored update: $error"
            throw RookflException(UPDATE_ABORTED, message, isRetryable = false, cause = error)
        }
    }

    fun hasBytesFor(size: Long) = size <= options.maxBytesPerDay - byteCount

    fun checkByteLimit(size: Long) {
        if (hasBytesFor(size)) return
        val message =
            "$size bytes after today's $byteCount exceed maxBytesPerDay ${options.maxBytesPerDay}"
        throw RookflException(DAILY_LIMIT, message, isRetryable = false)
    }

    fun recordBytes(size: Int) {
        byteCount += size
        unsavedByteCount += size
        if (unsavedByteCount >= MAX_UNSAVED_BYTE_COUNT) saveFields()
    }

    fun saveByteCount() {
        if (unsavedByteCount > 0 || hasUnsavedClockOffset) saveFields()
    }

    fun saveFields() {
        readTime()
        replaceFile(file, "$fields".toByteArray())
        hasUnsavedClockOffset = false
        unsavedByteCount = 0
    }

    private class LongField(val key: String) {
        operator fun getValue(state: DeviceState, property: KProperty<*>): Long =
            state.fields.optLong(key)

        operator fun setValue(state: DeviceState, property: KProperty<*>, value: Long) {
            state.fields.put(key, value)
        }
    }

    private class ObjectField(val key: String) {
        operator fun getValue(state: DeviceState, property: KProperty<*>): JSONObject? =
            state.fields.optJSONObject(key)

        operator fun setValue(state: DeviceState, property: KProperty<*>, value: JSONObject?) {
            state.fields.put(key, value ?: JSONObject.NULL)
        }
    }
}

/** Needs no lock, because a state file is replaced atomically. */
internal fun readFields(file: File): JSONObject =
    try {
        if (file.exists()) JSONObject(file.readText()) else JSONObject()
    } catch (error: JSONException) {
        throw IOException("$file is not JSON; delete it to reset the device's state", error)
    }

internal fun renameFile(source: File, target: File) {
    if (!source.renameTo(target)) throw IOException("cannot rename $source to $target")
}

internal fun <T> writeDurably(file: File, writeContent: (OutputStream) -> T): T =
    FileOutputStream(file).use { stream ->
        val output = stream.buffered(CHUNK_SIZE)
        writeContent(output).also {
            output.flush()
            stream.fd.sync()
        }
    }

internal fun replaceFile(file: File, content: ByteArray) {
    val temporaryFile = File("$file.tmp")
    writeDurably(temporaryFile) { it.write(content) }
    renameFile(temporaryFile, file)
    // Android before API level 26 cannot open a directory. On ext4 and F2FS this commits the rename.
    FileOutputStream(file, true).use { it.fd.sync() }
}

/** Excludes other threads and processes, which could store two bodies under one update ID. */
internal fun <T> lockFile(file: File, cancellation: Cancellation, action: () -> T): T {
    file.parentFile?.mkdirs()
    val key = file.canonicalFile
    // A file lock belongs to the whole process, so it does not exclude threads.
    while (!lockedFiles.add(key)) cancellation.sleepMillis(LOCK_POLL_MILLIS)
    try {
        return FileOutputStream(file).use { stream ->
            while (stream.channel.tryLock() == null) cancellation.sleepMillis(LOCK_POLL_MILLIS)
            action()
        }
    } finally {
        lockedFiles.remove(key)
    }
}
