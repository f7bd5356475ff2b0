package rookfl

import java.io.File
import org.json.JSONObject
import rookfl.secure.SecureDevice

private const val MAX_OTHER_JOB_COUNT = 15

fun interface TokenProvider {
    /** [isRefresh] is true if a server refused the last token. An `IOException` is retried. */
    fun getToken(isRefresh: Boolean): String
}

fun interface Trainer {
    /** May modify `task.model` in place. Null, or an example count of 0, declines the round. */
    fun trainModel(task: TrainingTask): TrainingResult?
}

fun interface ValueSource {
    /**
     * Returns the device's strings, or its numbers if [query] has `bounds`. Null declines, which the
     * servers see, so a device without values should return an empty list.
     */
    fun getValues(query: JSONObject): Collection<Any>?
}

class TrainingTask(
    /** The job whose model is trained. */
    val jobId: String,
    val model: Map<String, Tensor>,
    /** The job's `training` table. With `followsPlan`, it is fitted to the round's time budget. */
    val settings: JSONObject,
    /** Changes to these tensors are not uploaded. */
    val frozenTensors: Set<String>,
    /** If true, only the result's metrics and example count are used, so training can be skipped. */
    val isEvaluation: Boolean,
    /** Call `throwIfCancelled` between training steps. */
    val cancellation: Cancellation,
    /** The client's job or one of `otherJobIds`: [jobId] itself, or the job that routes to it. */
    val entryJobId: String = jobId,
)

/** [metrics] are measured before training. Only those that the job collects are sent. */
class TrainingResult(
    val model: Map<String, Tensor>,
    val exampleCount: Long,
    val metrics: Map<String, Double> = emptyMap(),
) {
    init {
        require(exampleCount >= 0) { "exampleCount is $exampleCount; expected at least 0" }
    }
}

data class DeviceOptions
@JvmOverloads
constructor(
    val locale: String = "und",
    val linkClass: Int = 0,
    val attributes: Map<String, String> = emptyMap(),
    val appVersion: String = "",
    /** Limits the bytes of models and updates in a period of 24 hours, except for releases. */
    val maxBytesPerDay: Long = Long.MAX_VALUE,
    val maxRoundsPerDay: Int = Int.MAX_VALUE,
    /** How long a call waits for its slot and then for an assignment, and so how late it may start. */
    val maxWaitMillis: Long = 120_000,
    /** Whether to download the model and measure the link before the round opens. */
    val canPrefetch: Boolean = true,
    /** Whether the trainer obeys `max_step_count` and `batch_size`. Rounds wait longer if not. */
    val followsPlan: Boolean = false,
    /** The number of training examples on the device. The default is the last round's. */
    val exampleCount: Long? = null,
    /** The training speed. The default is measured in the last round. */
    val examplesPerSecond: Double? = null,
    /** Further jobs that each check-in names. The two options above do not apply to them. */
    val otherJobIds: List<String> = emptyList(),
    /** Required in jobs with secure aggregation. The token must bind its `publicKey`. */
    val secureDevice: SecureDevice? = null,
    /** The queries that the app allows, by name. Each check-in names them too. */
    val queries: Map<String, ValueSource> = emptyMap(),
    /** The artifacts that `fetchRelease` downloads, of those that the release has. */
    val releaseArtifacts: Set<String> = emptySet(),
    /** False for an app that predicts with an artifact, and needs no float32 model. */
    val fetchesReleasedModel: Boolean = true,
    /** Public keys in hexadecimal. If there are any, a release needs the signature of one. */
    val releaseKeys: List<String> = emptyList(),
) {
    internal val namedJobIds: List<String>
        get() = (otherJobIds + queries.keys).distinct()

    init {
        require(namedJobIds.size <= MAX_OTHER_JOB_COUNT) {
            "otherJobIds and queries have ${namedJobIds.size} items; " +
                "expected at most $MAX_OTHER_JOB_COUNT"
        }
        require(releaseKeys.all(Regex("[0-9a-fA-F]{64}")::matches)) {
            "releaseKeys is $releaseKeys; expected public keys of 64 hexadecimal digits"
        }
        require(exampleCount == null || exampleCount in 0..MAX_EXAMPLE_COUNT) {
            "exampleCount is $exampleCount; expected 0 to $MAX_EXAMPLE_COUNT"
        }
        require(examplesPerSecond == null || examplesPerSecond in SPEED_RANGE) {
            "examplesPerSecond is $examplesPerSecond; expected a value in $SPEED_RANGE"
        }
        require(Regex("[ -~]{0,64}").matches(appVersion)) {
            "appVersion is \"$appVersion\"; expected at most 64 printable ASCII characters"
        }
        require(maxWaitMillis in 0..DAY_MILLIS) {
            "maxWaitMillis is $maxWaitMillis; expected 0 to $DAY_MILLIS"
        }
    }
}

enum class Outcome {
    /** If the round publishes, its manifest lists the update. */
    ACCEPTED,
    /** The round ended for this device, and counts no update of it. */
    NOT_COUNTED,
    /** The update was sent and may be counted. */
    UNKNOWN,
    /** The device has no assignment yet, or no server answered its check-in. */
    WAITING,
    /** The next call continues the round, if it is still open. */
    CANCELLED,
    LIMIT_REACHED,
    JOB_FINISHED,
}

/** [nextCallDelayMillis] is always set, because a finished job may run an evaluation. */
data class RoundResult(
    val outcome: Outcome,
    val nextCallDelayMillis: Long?,
    val updateId: String? = null,
    val error: RookflException? = null,
    /** The values that this call's answer to a query omits for their type, or as NaN. It is private data. */
    val invalidValueCount: Int = 0,
)

/** A model or an artifact. [file] is deleted when the call that returned it fetches another. */
class PublishedModel(val version: Long, val file: File) {
    fun readTensors(): Map<String, Tensor> = ModelFile(file).readModel()
}

/** Use the app's bundled file for each absent one. With an [error], the release may be outdated. */
class Release
@JvmOverloads
constructor(
    val number: Long,
    val model: PublishedModel?,
    val error: RookflException? = null,
    val artifacts: Map<String, PublishedModel> = emptyMap(),
)

/** [code] is an error code of docs/protocol.md, or names a failure in the client. */
class RookflException
internal constructor(
    val code: String,
    message: String,
    val isRetryable: Boolean,
    internal val status: Int = 0,
    internal val url: String? = null,
    internal val retryAfterMillis: Long = 0,
    cause: Throwable? = null,
    internal val checkInMillis: Long? = null,
    internal val abortCause: String? = null,
) : RuntimeException("$code: $message", cause)
