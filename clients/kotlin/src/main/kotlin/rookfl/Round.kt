package rookfl

import java.security.SecureRandom
import java.util.logging.Level
import java.util.logging.Logger
import kotlin.math.max
import kotlin.math.min
import okhttp3.Request
import org.json.JSONArray
import org.json.JSONObject
import rookfl.secure.AnswerEncoder
import rookfl.secure.Descriptor
import rookfl.secure.EncodedUpdate
import rookfl.secure.ScoreEncoder
import rookfl.secure.SliceEncoder
import rookfl.secure.checkSafety
import rookfl.secure.createRandomBytes
import rookfl.secure.getReportSize
import rookfl.secure.writeReport

private const val UPDATE_ID_HEADER = "Rookfl-Update-Id"
// An update that arrived in time can be committed after the deadline.
private const val OUTCOME_GRACE_MILLIS = 30_000L
private const val ABORT_TIMEOUT_MILLIS = 5000L
// After a refusal with one of these, no earlier request with the update ID is counted.
private val CONCLUSIVE_STATUSES = setOf(409, 422)
private val UPDATE_STATUSES = setOf("accepted", "aborted", "missing")
private val NO_SCORES = TrainingResult(emptyMap(), 1)

/** The HTTP status of an aggregator's refusal. A proxy's error page can have any status. */
private val RookflException.refusalStatus: Int?
    get() = status.takeUnless { isRetryable }

internal fun computeDeadline(state: DeviceState, reply: JSONObject): Long =
    state.readTime() + (1000 * reply.getDouble("remaining_seconds")).toLong()

/** Takes the stored assignment to its outcome, from whichever step was last persisted. */
internal class Round(
    private val session: Session,
    private val entryJobId: String,
    private val options: DeviceOptions,
) {
    private val state = session.state
    private val cancellation = session.cancellation
    private val assignment = checkNotNull(state.assignment)
    private val jobId = assignment.getString("job_id")
    private val namedJobId = assignment.opt("entry_job_id") as? String ?: entryJobId
    private val frozenNames = assignment.getStringSet("frozen_tensors")
    private val evaluatedModels = assignment.getObjects("evaluated_models")
    private val secure = assignment.optJSONObject("secure")
    private val isEvaluation = evaluatedModels.isNotEmpty()
    private val training = assignment.optJSONObject("training") ?: JSONObject()
    private val meter = DownloadMeter()
    private var invalidValueCount = 0
    private val updateId: String?
        get() = state.updateHeaders?.getString(UPDATE_ID_HEADER)

    private val remainingMillis: Long
        get() = max(0, state.deadline - state.readTime())

    /** The caller sets the result's `nextCallDelayMillis`. */
    fun completeAssignment(trainer: Trainer, isResumed: Boolean): RoundResult {
        val status =
            try {
                runSteps(trainer, isResumed)
            } catch (error: RookflException) {
                // The round stays stored, and continues once the app has a valid token.
                if (error.code == UNAUTHENTICATED) throw error
                val status = if (error.refusalStatus == 409) null else abortAssignment(error.abortCause)
                return finishRound(status, error)
            } catch (error: Exception) {
                cancellation.throwIfCancelled()
                finishRound(abortAssignment(), null)
                throw error
            }
        val refusal =
            status?.optJSONObject("refusal")?.let {
                RookflException(it.getString("code"), it.getString("message"), isRetryable = false)
            }
        return finishRound(status, refusal)
    }

    /** Returns the ticket's final status, or null if an abort got no reply. */
    private fun runSteps(trainer: Trainer, isResumed: Boolean): JSONObject? {
        // The app may have restarted without this job, as after a user's opt-out.
        if (!state.isNamed(namedJobId)) return abortAssignment()
        val descriptor = options.secureDevice?.checkAssignment(assignment)
        checkSafety(secure == null || descriptor != null) {
            "job \"$jobId\" uses secure aggregation, and secureDevice is not set"
        }
        if (updateId != null) return uploadUpdate(mayBeSent = true)
        if (isResumed) {
            // The round may have ended meanwhile, and training for it would waste the battery.
            val status = retryWithTicket(remainingMillis + OUTCOME_GRACE_MILLIS, ::fetchStatus)
            if (status.getString("status") != "missing") return status
            state.deadline = computeDeadline(state, status)
        }
        val valueSource = options.queries[jobId]
        val headers =
            when {
                valueSource != null -> writeAnswer(valueSource, descriptor)
                isEvaluation -> writeScores(trainer, descriptor)
                descriptor != null -> writeMaskedDelta(trainer, descriptor)
                else -> writeDelta(trainer)
            }
        state.recordUpdate(headers ?: return abortAssignment())
        state.saveFields()
        return uploadUpdate(mayBeSent = false)
    }

    /** Returns the upload's headers, or null if [trainer] declines. */
    private fun writeDelta(trainer: Trainer): JSONObject? {
        val base = downloadBase()
        val exactNames = assignment.getStringSet("exact_tensors")
        val encoding = Encoding.findByName(assignment.optString("upload_encoding"))
        val plan = fitWork()
        val encoder = UpdateEncoder(base, encoding, exactNames, frozenNames, plan.rowFraction)
        val result = trainModel(trainer, base, plan, encoder.bodySize) ?: return null
        writeDurably(state.updateFile) { encoder.writeBody(result.model, it) }
        val updateId = formatHex(ByteArray(16).also(SecureRandom()::nextBytes))
        return createHeaders(updateId, result.exampleCount)
            .put("Rookfl-Metrics", "${selectMetrics(result)}")
    }

    /** Like [writeDelta], with secure aggregation. */
    private fun writeMaskedDelta(trainer: Trainer, descriptor: Descriptor): JSONObject? {
        val base = downloadBase()
        val encoder = SliceEncoder(descriptor, checkNotNull(secure), base)
        val uploadSize = getReportSize(descriptor, session.getToken())
        val result = trainModel(trainer, base, fitWork(), uploadSize) ?: return null
        return writeMaskedUpdate(descriptor, encoder.encodeUpdate(result), result.exampleCount)
    }

    /** Like [writeDelta], in a query's round. A copy of its state could ask another question. */
    private fun writeAnswer(source: ValueSource, descriptor: Descriptor?): JSONObject? {
        checkSafety(descriptor != null && !isEvaluation) { "job \"$jobId\" is no query" }
        val encoder = AnswerEncoder(checkNotNull(descriptor), checkNotNull(secure))
        val file = downloadModels(listOf(assignment.getJSONObject("model"))).single()
        state.checkByteLimit(getReportSize(descriptor, session.getToken()))
        val (update, invalidCount) = encoder.encodeAnswer(file, source) ?: return null
        invalidValueCount = invalidCount
        // The example count would reveal how many values the device has.
        return writeMaskedUpdate(descriptor, update, 1)
    }

    private fun writeMaskedUpdate(
        descriptor: Descriptor,
        update: EncodedUpdate,
        exampleCount: Long,
    ): JSONObject {
        val device = checkNotNull(options.secureDevice)
        val sliceIndex = checkNotNull(secure).getInt("slice_index")
        cancellation.throwIfCancelled()
        if (!isEvaluation) device.recordAttempt(descriptor)
        val id = if (isEvaluation) ByteArray(16) else createRandomBytes(16)
        val updateId =
            writeDurably(state.updateFile) {
                val token = session.getToken()
                writeReport(it, descriptor, sliceIndex, update, token, device.privateKey, updateId = id)
            }
        return createHeaders(updateId, exampleCount)
    }

    private fun downloadBase(): ModelFile {
        val model = assignment.optJSONObject("quantized_model") ?: assignment.getJSONObject("model")
        return downloadModels(listOf(model)).single()
    }

    private fun trainModel(
        trainer: Trainer,
        base: ModelFile,
        plan: WorkPlan,
        uploadSize: Long,
    ): TrainingResult? {
        state.roundSize += uploadSize
        state.checkByteLimit(uploadSize)
        val settings = if (options.followsPlan) plan.overrideSettings(training) else training
        val startSeconds = getMonotonicSeconds()
        val result = callTrainer(trainer, base, settings) ?: return null
        val unknownNames = result.model.keys - base.shapes.keys
        require(unknownNames.isEmpty()) { "the training result has unknown tensors $unknownNames" }
        val trainedCount = planFullWork(result.exampleCount, settings).exampleCount
        state.lastTraining =
            JSONObject()
                .put(TRAINING_SPEED, computeSpeed(trainedCount, getMonotonicSeconds() - startSeconds))
                .put(EXAMPLE_COUNT, min(result.exampleCount, MAX_EXAMPLE_COUNT))
        return result
    }

    /** Returns the work that fits in what the download has left of the budget. */
    private fun fitWork(): WorkPlan {
        val elapsedSeconds = assignment.getDouble("remaining_seconds") - remainingMillis / 1000.0
        val budgetSeconds = assignment.findNumber("budget_seconds")?.minus(elapsedSeconds)
        val report = state.createReport(state.invitation)
        if (!report.has(DOWNLOAD_SPEED)) report.putOpt(DOWNLOAD_SPEED, meter.bytesPerSecond)
        val uploadSize = assignment.optLong("upload_size")
        val rowFractions = assignment.optJSONArray("row_fractions")
        return planWork(budgetSeconds, report, 0, uploadSize, training, rowFractions)
    }

    /** Like [writeDelta], in an evaluation round. */
    private fun writeScores(trainer: Trainer, descriptor: Descriptor?): JSONObject? {
        val encoder = descriptor?.let { ScoreEncoder(it, checkNotNull(secure), evaluatedModels) }
        val returned = downloadModels(evaluatedModels).map { scoreModel(trainer, it) }
        if (returned.all { it == null }) return null
        // An abort would hide that the device can use only one of the models.
        val results = returned.map { it ?: NO_SCORES }
        if (encoder != null) {
            // The example count would multiply the weight.
            return writeMaskedUpdate(descriptor, encoder.encodeScores(results.map { it.metrics }), 1)
        }
        val scores = JSONObject().put("metrics", JSONArray(results.map(::selectMetrics)))
        writeDurably(state.updateFile) { it.write("$scores".toByteArray()) }
        return createHeaders("0".repeat(32), results.maxOf { it.exampleCount })
    }

    /** The operator must learn of a model that does not load, and training must go on. */
    private fun scoreModel(trainer: Trainer, file: ModelFile): TrainingResult? =
        try {
            // The next call of `trainer` may modify the same map.
            callTrainer(trainer, file, training)?.let {
                TrainingResult(emptyMap(), it.exampleCount, it.metrics.toMap())
            }
        } catch (error: Throwable) {
            cancellation.throwIfCancelled()
            if (error !is Exception && error !is OutOfMemoryError) throw error
            // An interrupted thread says nothing about the model.
            if (error is InterruptedException) throw error
            Logger.getLogger("rookfl").log(Level.WARNING, "cannot evaluate a model", error)
            NO_SCORES
        }

    private fun downloadModels(models: List<JSONObject>): List<ModelFile> {
        state.roundSize = models.sumOf { it.getLong("size") }
        return models.mapIndexed { index, model ->
            val download = Download(session, model, getAssignedDirectoryName(index))
            ModelFile(download.fetchFile(remainingMillis, meter))
        }
    }

    private fun callTrainer(trainer: Trainer, file: ModelFile, settings: JSONObject): TrainingResult? {
        state.saveByteCount()
        val model = file.readModel()
        val task =
            TrainingTask(jobId, model, settings, frozenNames, isEvaluation, cancellation, namedJobId)
        cancellation.throwIfCancelled()
        return trainer.trainModel(task)?.takeIf { it.exampleCount > 0 }
    }

    private fun selectMetrics(result: TrainingResult): JSONObject {
        val metrics = JSONObject()
        for (name in assignment.getStringSet("metrics")) {
            val value = result.metrics[name] ?: continue
            val hasRange = assignment.optJSONObject("metric_ranges")?.has(name) == true
            if (value.isFinite()) metrics.put(name, value)
            else if (hasRange || isEvaluation) metrics.put(name, JSONObject.NULL)
        }
        return metrics
    }

    private fun createHeaders(updateId: String, exampleCount: Long): JSONObject {
        val model = assignment.getJSONObject("model")
        return JSONObject()
            .put(UPDATE_ID_HEADER, updateId)
            .put("Rookfl-Base-Version", "${model.getLong("version")}")
            .put("Rookfl-Base-Digest", model.getString("digest"))
            .put("Rookfl-Example-Count", "$exampleCount")
            .putOpt("Rookfl-App-Version", options.appVersion.trim().ifEmpty { null })
    }

    private fun uploadUpdate(mayBeSent: Boolean): JSONObject {
        val headers = checkNotNull(state.updateHeaders)
        // A status request costs less than a body that is already counted or too late.
        var needsStatus = mayBeSent || remainingMillis == 0L
        return retryWithTicket(remainingMillis + OUTCOME_GRACE_MILLIS) { request ->
            var offset = 0L
            if (needsStatus) {
                val status = fetchStatus(request)
                if (status.getString("status") != "missing") return@retryWithTicket status
                if (status.opt("update_id") == updateId) offset = status.getLong("received_size")
            }
            needsStatus = true
            state.verifyUpdate(offset)
            for (name in headers.listKeys()) request.header(name, headers.getString(name))
            checkStatus(session.uploadFile(request, state.updateFile, offset), setOf("accepted"))
        }
    }

    // Without the abort, the round would wait for this device until its deadline.
    private fun abortAssignment(cause: String? = null): JSONObject? =
        try {
            retryWithTicket(ABORT_TIMEOUT_MILLIS) { request ->
                if (cause != null) request.header("Rookfl-Abort-Cause", cause)
                fetchStatus(request.delete())
            }
        } catch (error: RookflException) {
            null
        }

    private fun fetchStatus(request: Request.Builder) =
        checkStatus(session.fetchJson(request), UPDATE_STATUSES)

    private fun retryWithTicket(timeoutMillis: Long, attempt: (Request.Builder) -> JSONObject) =
        session.retryRequest(assignment.getString("update_url"), timeoutMillis) { request ->
            attempt(request.header("Rookfl-Ticket", assignment.getString("ticket")))
        }

    private fun finishRound(status: JSONObject?, error: RookflException?): RoundResult {
        val isAccepted = status?.opt("status") == "accepted" && status.opt("update_id") == updateId
        val isKnown = updateId == null || status != null || error?.refusalStatus in CONCLUSIVE_STATUSES
        val outcome =
            when {
                isAccepted -> Outcome.ACCEPTED
                !isKnown -> Outcome.UNKNOWN
                error?.code == DAILY_LIMIT -> Outcome.LIMIT_REACHED
                else -> Outcome.NOT_COUNTED
            }
        val result = RoundResult(outcome, null, updateId, error.takeUnless { isAccepted }, invalidValueCount)
        val roundId = assignment.getLong("round_id")
        if (jobId == entryJobId) state.completedRoundId = roundId
        else state.recordRoutedRound(jobId, roundId, namedJobId)
        state.assignment = null
        state.invitation = null
        state.clearUpdate()
        state.saveFields()
        state.updateFile.delete()
        return result
    }
}
