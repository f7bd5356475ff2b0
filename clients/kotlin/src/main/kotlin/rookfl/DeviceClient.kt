package rookfl

import java.io.File
import java.net.URLEncoder
import java.util.concurrent.CancellationException
import kotlin.math.max
import kotlin.random.Random
import okhttp3.MediaType
import okhttp3.OkHttpClient
import okhttp3.Request
import okhttp3.RequestBody
import org.json.JSONArray
import org.json.JSONObject

private const val REQUEST_TIMEOUT_MILLIS = 30_000L
private const val DOWNLOAD_TIMEOUT_MILLIS = 300_000L
private const val MIN_CHECK_IN_BACKOFF_MILLIS = 5000L
private const val REFUSED_CHECK_IN_BACKOFF_MILLIS = 120_000L
private const val MAX_INVITED_BACKOFF_MILLIS = 10_000L
private const val MAX_CHECK_IN_BACKOFF_MILLIS = 300_000L
// After this long without a reply, no round waits for a candidate or an invited device.
private const val AWAITED_MILLIS = 60_000L
private const val MAX_HOLD_MILLIS = 50_000L
private const val RELEASE_DIRECTORY_NAME = "released"
private const val MAX_MODEL_READ_COUNT = 3
private val CHECK_IN_STATUSES = setOf("rejected", "pending", "invited", "assigned")

/**
 * One device (docs/protocol.md). All of its state is under [storageDirectory].
 *
 * Calls block, and rounds for one job and directory run one at a time. Pass an [httpClient] to share
 * the app's connection pool or to trust a private certificate authority.
 */
class DeviceClient
@JvmOverloads
constructor(
    entryUrls: List<String>,
    private val jobId: String,
    tokenProvider: TokenProvider,
    storageDirectory: File,
    private val options: DeviceOptions = DeviceOptions(),
    httpClient: OkHttpClient = OkHttpClient(),
) {
    init {
        require(Regex("[a-z0-9][a-z0-9_-]{0,62}").matches(jobId)) {
            "jobId is \"$jobId\"; expected 1 to 63 of a-z 0-9 _ -, starting with a letter or digit"
        }
    }

    private val transport = Transport(entryUrls, tokenProvider, httpClient)
    private val directory = File(storageDirectory, jobId)
    private val stateFile = File(directory, "state.json")
    private val releaseFile = File(directory, "release.json")
    private val jobPath = "/v1/jobs/$jobId"
    /** False from a timeout until the wait ends, because a proxy may buffer held responses. */
    @Volatile private var allowsHold = true

    /**
     * Continues the stored round, or checks in and completes at most one round.
     *
     * Throws [RookflException] if the check-in or a refreshed token is refused. An exception of
     * [trainer] aborts the round and then propagates.
     */
    @JvmOverloads
    fun runRound(cancellation: Cancellation = Cancellation(), trainer: Trainer): RoundResult =
        try {
            runSession(cancellation) {
                val slotTimer = SlotTimer(this, (listOf(jobId) + options.namedJobIds).distinct())
                slotTimer.discardForeignDelay()
                val result =
                    findIdleResult()
                        ?: state.recordCall(cancellation) { advanceRound(trainer, slotTimer) }
                // A time slot lasts seconds and schedulers start late, so the call starts early.
                val callTime =
                    when (result.outcome) {
                        Outcome.LIMIT_REACHED -> state.dayEndTime
                        else -> state.checkInTime - options.maxWaitMillis
                    }
                val delayMillis = max(0, callTime - state.readTime())
                result.copy(nextCallDelayMillis = result.nextCallDelayMillis ?: delayMillis)
            }
        } catch (error: CancellationException) {
            if (!cancellation.isCancelled) throw error
            RoundResult(Outcome.CANCELLED, 0)
        }

    /** Like [runRound], for a client whose `jobId` is one of [DeviceOptions.queries]. */
    @JvmOverloads
    fun runQuery(cancellation: Cancellation = Cancellation()): RoundResult {
        require(jobId in options.queries) { "options.queries lacks the jobId \"$jobId\"" }
        return runRound(cancellation) { null }
    }

    /**
     * Returns the files that the app should use, and downloads those that are not stored.
     *
     * It does not wait for [runRound], and daily limits do not apply, so neither delays a withdrawal.
     * If no server answers, the result is the stored release, with its `error` set.
     */
    @JvmOverloads
    fun fetchRelease(cancellation: Cancellation = Cancellation()): Release =
        lockFile(File(directory, "release.lock"), cancellation) {
            val state = DeviceState(releaseFile, DeviceOptions())
            try {
                repeatIfRemoved { Session(transport, state, cancellation).updateRelease() }
                getStoredRelease()
            } catch (error: RookflException) {
                if (!error.isRetryable) throw error
                getStoredRelease().run { Release(number, model, error, artifacts) }
            }
        }

    /**
     * Returns the last release that [fetchRelease] completed, without a request or a lock.
     *
     * It checks each file's digest, and the signature against [DeviceOptions.releaseKeys]. If either
     * fails, the release has no files.
     */
    fun getStoredRelease(): Release {
        val reply =
            findStoredRelease()?.takeIf { isStoredReleaseSigned(it, options.releaseKeys) }
                ?: return Release(readFetchedRelease(), null)
        fun openFile(file: JSONObject) =
            PublishedModel(file.getLong("version"), getReleasedFile(file))
        val model = reply.optJSONObject("model")?.let(::openFile)
        val artifacts = getArtifacts(reply).mapValues { openFile(it.value) }
        return Release(reply.getLong("release"), model, null, artifacts)
    }

    /** Returns the job's latest version in full precision, whether or not it is released. */
    @JvmOverloads
    fun fetchLatestModel(cancellation: Cancellation = Cancellation()): PublishedModel =
        runSession(cancellation) {
            repeatIfRemoved {
                val target = "$jobPath/latest?highest_version=${state.highestVersion}"
                val reply = fetchMonotonic(target, "version", state.highestVersion)
                state.highestVersion = reply.getLong("version")
                state.saveFields()
                val file = Download(this, reply, "latest").fetchFile(DOWNLOAD_TIMEOUT_MILLIS)
                PublishedModel(state.highestVersion, file)
            }
        }

    private fun <T> runSession(cancellation: Cancellation, action: Session.() -> T): T =
        lockFile(File(directory, "lock"), cancellation) {
            val state = DeviceState(stateFile, options)
            // A killed process can leave an update that is incomplete or whose round has ended.
            if (state.updateHeaders == null) state.updateFile.delete()
            try {
                Session(transport, state, cancellation).action()
            } finally {
                state.saveByteCount()
            }
        }

    /** Returns the result of a call that neither waits nor works, or null. */
    private fun Session.findIdleResult(): RoundResult? =
        when {
            state.assignment != null -> null
            !state.canStartRound -> RoundResult(Outcome.LIMIT_REACHED, null)
            state.checkInTime > state.readTime() + options.maxWaitMillis ->
                RoundResult(Outcome.WAITING, null)
            else -> null
        }

    private fun Session.advanceRound(trainer: Trainer, slotTimer: SlotTimer): RoundResult {
        val isResumed = state.assignment != null
        var endTime = state.readTime() + options.maxWaitMillis
        var isSelected = false
        val prefetcher = Prefetcher(this, options)
        while (state.assignment == null) {
            if (state.checkInTime > endTime) return RoundResult(Outcome.WAITING, null)
            cancellation.sleepMillis(state.checkInTime - state.readTime())
            val origin = slotTimer.confirmSlot() ?: continue
            // A round may wait for this device, so it must not back off for long.
            val sendTime = state.readTime()
            val isExpected = sendTime < state.awaitedEndTime
            try {
                val waitMillis = if (isSelected) endTime - sendTime else options.maxWaitMillis
                val holdMillis = waitMillis.coerceIn(0, MAX_HOLD_MILLIS)
                val reply = sendCheckIn(origin, prefetcher, isExpected, holdMillis)
                // A punctual call reaches its slot at `endTime`, and must stay for the round.
                if (!isSelected && reply.getString("status") != "rejected") {
                    endTime = sendTime + options.maxWaitMillis
                    isSelected = true
                }
                recordCheckIn(state, reply)
                if (reply.getString("status") in setOf("assigned", "rejected")) {
                    allowsHold = true
                    slotTimer.recordSchedules(reply.optJSONArray("slots"))
                }
                if (reply.getString("status") == "invited") prefetcher.followInvitation(reply)
            } catch (error: RookflException) {
                if (error.code == "job_finished") {
                    return RoundResult(Outcome.JOB_FINISHED, error.checkInMillis ?: DAY_MILLIS)
                }
                if (!error.isRetryable) throw error
                delayCheckIn(state, error, sendTime < state.awaitedEndTime)
                return RoundResult(Outcome.WAITING, null, error = error)
            }
        }
        return Round(this, jobId, options).completeAssignment(trainer, isResumed)
    }

    private fun Session.sendCheckIn(
        origin: String,
        prefetcher: Prefetcher,
        isExpected: Boolean,
        holdMillis: Long,
    ): JSONObject {
        val masked = options.secureDevice?.let { listOf("masked", "masked_exact", "masked_scores") }
        val extensions = listOf("difference") + masked.orEmpty()
        val encodings = Encoding.entries.map { it.wireName } + extensions
        val message =
            JSONObject()
                .put("locale", options.locale)
                .put("link_class", options.linkClass)
                .put("attributes", JSONObject(options.attributes))
                .put("app_version", options.appVersion)
                .put("highest_version", state.highestVersion)
                .put("completed_round_id", state.completedRoundId)
                .put("routed_round_ids", state.routedRoundIds ?: JSONObject())
                .put("other_job_ids", JSONArray(options.namedJobIds - jobId))
                .put("can_evaluate", true)
                .put("encodings", JSONArray(encodings))
                .also(prefetcher::addCheckInFields)
        // One dead aggregator explains the first timeout. A second one suggests an overload.
        val maxTimeoutCount = if (state.checkInBackoffMillis == 0L) 2 else 1
        val target = "$origin$jobPath/check-in"
        return retryRequest(target, REQUEST_TIMEOUT_MILLIS, maxTimeoutCount, !isExpected) { request ->
            message.put("hold_seconds", if (allowsHold) holdMillis / 1000.0 else 0.0)
            val body = RequestBody.create(MediaType.get("application/json"), "$message")
            val reply = checkStatus(fetchHeldReply(request.post(body)), CHECK_IN_STATUSES)
            transport.preferredUrl = request.build().url().takeIf { reply.opt("status") != "rejected" }
            // The versions of a job to which the device is routed have their own numbers.
            if (reply.opt("status") == "assigned" && reply.opt("job_id") == jobId) {
                val model = reply.getJSONObject("model")
                checkMinimum(model, "version", state.highestVersion)
                state.highestVersion = model.getLong("version")
            }
            reply
        }
    }

    private fun Session.fetchHeldReply(request: Request.Builder): JSONObject =
        try {
            sendRequest(request) { response ->
                // Until its body ends, a held response stands for `pending`.
                if (response.body()?.contentLength() == -1L) {
                    state.awaitedEndTime = state.readTime() + AWAITED_MILLIS
                }
                readHeldReply(response)
            }
        } catch (error: RookflException) {
            if (error.code == TIMEOUT) allowsHold = false
            throw error
        }

    private fun Session.fetchMonotonic(
        target: String,
        key: String,
        minimum: Long,
        checkReply: (JSONObject) -> Unit = {},
    ): JSONObject =
        retryRequest(target, REQUEST_TIMEOUT_MILLIS) { request ->
            fetchJson(request).also { checkMinimum(it, key, minimum) }.also(checkReply)
        }

    private fun Session.updateRelease() {
        // Version 0.4.0 stored the number with the state of rounds.
        val minimum = max(state.highestRelease, readFields(stateFile).optLong("highest_release"))
        val profile =
            mapOf("locale" to options.locale, "app_version" to options.appVersion) +
                options.attributes.mapKeys { "attribute.${it.key}" }
        val query =
            profile.entries.joinToString("") { "&${it.key}=${URLEncoder.encode(it.value, "UTF-8")}" }
        val target = "$jobPath/released?highest_release=$minimum$query"
        val reply =
            fetchMonotonic(target, "release", minimum) {
                checkReleaseSignature(it, options.releaseKeys)
            }
        selectReleaseFiles(reply, options)
        state.highestRelease = reply.getLong("release")
        state.fetchedRelease = readCompletedRelease()
        state.previousRelease = findStoredRelease()
        state.release = reply
        state.saveFields()
        // The previous release stays complete until this one is.
        val files = listReleaseFiles(reply)
        val digests = files.map { it.getString("digest") }.toSet()
        val previousFiles = state.previousRelease?.let(::listReleaseFiles).orEmpty()
        val retainedDigests = digests + previousFiles.map { it.getString("digest") }
        for (file in files) {
            Download(this, file, RELEASE_DIRECTORY_NAME, retainedDigests)
                .fetchFile(DOWNLOAD_TIMEOUT_MILLIS)
        }
        deleteOtherFiles(File(directory, RELEASE_DIRECTORY_NAME), digests)
        state.fetchedRelease = state.highestRelease
        state.saveFields()
    }

    /** Version 0.4.0 stored only a number, and its file may be that of a withdrawn release. */
    private fun readFetchedRelease() =
        max(readCompletedRelease(), readFields(stateFile).optLong("highest_release"))

    /** Version 0.5.0 did not store `fetched_release`, but a file exists only after its download. */
    private fun readCompletedRelease(): Long {
        val fields = readFields(releaseFile)
        // An incomplete download leaves a partial or previous file. With none, it may have completed.
        val mayBeDeleted =
            !fields.has("fetched_release") &&
                File(directory, RELEASE_DIRECTORY_NAME).list().isNullOrEmpty()
        val completed =
            fields.optJSONObject("release")?.takeIf {
                mayBeDeleted || listReleaseFiles(it).map(::getReleasedFile).all(File::exists)
            } ?: fields.optJSONObject("previous_release")
        return max(fields.optLong("fetched_release"), completed?.getLong("release") ?: 0)
    }

    /** A concurrent download creates the new file before it deletes the previous one. */
    private tailrec fun findStoredRelease(): JSONObject? {
        fun readReleases() =
            listOf("previous_release", "release").mapNotNull(readFields(releaseFile)::optJSONObject)
        val minimum = readCompletedRelease()
        val releases = readReleases()
        val stored = releases.filter { listReleaseFiles(it).all(::isReleasedFileIntact) }
        // A damaged file must not bring back a previous release that has no model.
        val release = stored.lastOrNull()?.takeIf { it.getLong("release") >= minimum }
        if (release != null || "$releases" == "${readReleases()}") return release
        return findStoredRelease()
    }

    private fun isReleasedFileIntact(model: JSONObject) =
        isModelStored(File(directory, RELEASE_DIRECTORY_NAME), model)

    private fun getReleasedFile(model: JSONObject) =
        getModelFile(File(directory, RELEASE_DIRECTORY_NAME), model)
}

/** A model's file is not served after a withdrawal or later versions, so [fetch] reads again. */
private fun <T> repeatIfRemoved(fetch: () -> T): T {
    var readCount = 0
    while (true) {
        try {
            return fetch()
        } catch (error: RookflException) {
            if (error.code != "not_found") throw error
            if (++readCount < MAX_MODEL_READ_COUNT) continue
            val message = "the model's file was not served in $readCount attempts"
            throw RookflException(error.code, message, isRetryable = true, cause = error)
        }
    }
}

private fun checkMinimum(reply: JSONObject, key: String, minimum: Long) {
    if (reply.optLong(key, -1) >= minimum) return
    val message = "the reply has $key ${reply.opt(key)}; expected at least $minimum"
    throw RookflException("version_behind", message, isRetryable = true)
}

private fun recordCheckIn(state: DeviceState, reply: JSONObject) {
    // A pending reply has no window, and the device checks in again at once.
    val window = reply.optJSONObject("retry")
    val minSeconds = window?.getDouble("min_seconds") ?: 0.0
    val maxSeconds = window?.getDouble("max_seconds") ?: 0.0
    val delaySeconds = minSeconds + Random.nextDouble() * (maxSeconds - minSeconds)
    state.checkInTime = state.readTime() + (1000 * delaySeconds).toLong()
    state.checkInBackoffMillis = 0
    state.replyTime = state.readTime()
    // A member that must check in again this soon belongs to a small fleet, whose rounds need it.
    val isAwaited = reply.getString("status") != "rejected"
    state.awaitedEndTime = if (isAwaited) state.readTime() + AWAITED_MILLIS else 0
    if (reply.getString("status") == "rejected") state.invitation = null
    if (reply.getString("status") == "assigned") {
        state.assignment = reply
        state.deadline = computeDeadline(state, reply)
        state.roundCount++
    }
    state.saveFields()
}

private fun delayCheckIn(state: DeviceState, error: RookflException, isExpected: Boolean) {
    // A full link loses the server's refusal, so a first contact's repeated timeout counts as one.
    val isFirstContact = state.readTime() >= state.replyTime + AWAITED_MILLIS
    val isRefusal = error.code == OVERLOADED || (error.code == TIMEOUT && isFirstContact)
    val isRefused = isRefusal && !isExpected
    val minMillis = if (isRefused) REFUSED_CHECK_IN_BACKOFF_MILLIS else MIN_CHECK_IN_BACKOFF_MILLIS
    val maxMillis = if (isExpected) MAX_INVITED_BACKOFF_MILLIS else MAX_CHECK_IN_BACKOFF_MILLIS
    state.checkInBackoffMillis = (2 * state.checkInBackoffMillis).coerceIn(minMillis, maxMillis)
    val delayMillis = error.retryAfterMillis + Random.nextLong(state.checkInBackoffMillis)
    state.checkInTime = state.readTime() + delayMillis
    state.saveFields()
}
