package rookfl

import kotlin.math.max
import kotlin.math.min
import kotlin.random.Random
import okhttp3.RequestBody
import org.json.JSONObject

private const val SPEED_TEST_PATH = "/v1/speed-test"
private val SERVER_WAIT_PATTERN = Regex("""(?:^|,)\s*wait;dur=([0-9]{1,9})""")
// Devices that vanish during the first range are the only unmeasured ones.
private const val FIRST_RANGE_DIVISOR = 16L
private const val MAX_FIRST_RANGE_SIZE = 131_072L
// If the rest of the file takes less time, one check-in reports both the speeds and the file.
private const val MIN_EARLY_REPORT_SECONDS = 0.25
// A device that retries for longer could miss the opening of its round.
private const val RETRY_TIMEOUT_MILLIS = 10_000L
// The server names the file again at once, so a permanent failure must not cause a busy loop.
private const val FAILURE_DELAY_MILLIS = 1000L
// An upload speed below this fraction of the download speed may be a server's delay instead.
private const val MIN_PLAUSIBLE_UPLOAD_FRACTION = 1.0 / 3
private const val MAX_SPEED_TEST_COUNT = 4

/** Downloads the model and measures the link before a round opens. Progress is in the state. */
internal class Prefetcher(private val session: Session, private val options: DeviceOptions) {
    private val state = session.state
    private var meter = DownloadMeter()

    // The round may name another file, and the prefetch must not use up the bytes for that.
    private val hasSpareBytes: Boolean
        get() =
            options.maxBytesPerDay == Long.MAX_VALUE ||
                (state.roundSize > 0 && state.hasBytesFor(2 * state.roundSize))

    fun addCheckInFields(message: JSONObject) {
        val invitation = state.invitation ?: JSONObject()
        message.put("can_prefetch", options.canPrefetch && (state.invitation != null || hasSpareBytes))
        message.putOpt("prefetched_digest", invitation.opt("digest"))
        if (!invitation.has(DOWNLOAD_SPEED)) return
        val report = state.createReport(invitation)
        report.put("follows_plan", options.followsPlan && report.has(TRAINING_SPEED))
        val count = report.remove(EXAMPLE_COUNT) as Long?
        if (invitation.optBoolean("asks_example_count")) {
            report.putOpt(EXAMPLE_COUNT, count?.let(::roundExampleCount))
            report.putOpt("interruption_rate", state.interruptionRate)
        }
        message.put("ready", report)
    }

    /** Takes the next step that [reply] asks for. A failure only delays the next check-in. */
    fun followInvitation(reply: JSONObject) {
        val key = "${reply.getString("job_id")}/${reply.getLong("round_id")}"
        val invitation = state.invitation?.takeIf { it.opt("key") == key } ?: JSONObject()
        invitation.put("key", key).put("asks_example_count", reply.optBoolean("asks_example_count"))
        state.invitation = invitation.put("entry_job_id", reply.opt("entry_job_id"))
        val model = reply.optJSONObject("prefetch")
        if (model == null || model.getString("digest") == invitation.opt("digest")) {
            return repeatSpeedTest(invitation)
        }
        state.checkInTime = state.readTime()
        try {
            advancePrefetch(invitation, model)
        } catch (error: RookflException) {
            val delayMillis = max(FAILURE_DELAY_MILLIS, error.retryAfterMillis)
            state.checkInTime = state.readTime() + delayMillis
        }
        state.saveFields()
    }

    private fun advancePrefetch(invitation: JSONObject, model: JSONObject) {
        val download = Download(session, model, getAssignedDirectoryName(0))
        if (!invitation.has(DOWNLOAD_SPEED)) {
            meter = DownloadMeter()
            val size = model.getLong("size")
            val rangeSize = min(divideRoundingUp(size, FIRST_RANGE_DIVISOR), MAX_FIRST_RANGE_SIZE)
            val remainingSize = download.fetchRange(rangeSize, RETRY_TIMEOUT_MILLIS, meter)
            val speed = meter.bytesPerSecond ?: SPEED_RANGE.start
            invitation.put(DOWNLOAD_SPEED, speed).put("test_size", divideRoundingUp(rangeSize, 2))
            runSpeedTest(invitation)
            repeatSpeedTest(invitation)
            if (remainingSize > MIN_EARLY_REPORT_SECONDS * speed) return
        }
        download.fetchFile(RETRY_TIMEOUT_MILLIS, meter)
        invitation.putOpt(DOWNLOAD_SPEED, meter.bytesPerSecond).put("digest", download.digest)
    }

    /** A whole cohort tests at once. A delay only lowers a result, so the highest one counts. */
    private fun repeatSpeedTest(invitation: JSONObject) {
        val uploadSpeed = invitation.findNumber(UPLOAD_SPEED) ?: return
        val minSpeed = MIN_PLAUSIBLE_UPLOAD_FRACTION * invitation.getDouble(DOWNLOAD_SPEED)
        if (uploadSpeed < minSpeed && invitation.getInt("test_count") < MAX_SPEED_TEST_COUNT) {
            runSpeedTest(invitation)
        }
    }

    private fun runSpeedTest(invitation: JSONObject) {
        val size = invitation.getLong("test_size")
        invitation.put("test_count", invitation.optInt("test_count") + 1)
        try {
            // The empty request also opens the connection, whose handshake must not be measured.
            val latencySeconds = min(meter.latencySeconds, timeSpeedTest(0))
            val seconds = estimateTransferSeconds(timeSpeedTest(size.toInt()), latencySeconds)
            val previousSpeed = invitation.findNumber(UPLOAD_SPEED) ?: 0.0
            invitation.put(UPLOAD_SPEED, max(previousSpeed, computeSpeed(size, seconds)))
        } catch (error: RookflException) {
            // The report omits the upload speed, or keeps an earlier result.
        }
    }

    private fun timeSpeedTest(size: Int): Double {
        // A proxy could compress a constant body.
        val body = RequestBody.create(null, Random.nextBytes(size))
        state.recordBytes(size)
        return session.retryRequest(SPEED_TEST_PATH, timeoutMillis = 0) { request ->
            val startSeconds = getMonotonicSeconds()
            session.sendRequest(request.post(body)) { response ->
                val match = SERVER_WAIT_PATTERN.find(response.header("Server-Timing") ?: "")
                val waitSeconds = (match?.groupValues?.get(1)?.toDouble() ?: 0.0) / 1000
                max(0.0, getMonotonicSeconds() - startSeconds - waitSeconds)
            }
        }
    }
}
