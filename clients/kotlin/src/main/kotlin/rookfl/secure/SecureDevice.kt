package rookfl.secure

import java.io.File
import java.io.IOException
import org.json.JSONObject
import rookfl.Cancellation
import rookfl.getObjects
import rookfl.getStringSet
import rookfl.listKeys
import rookfl.lockFile
import rookfl.readFields
import rookfl.replaceFile

private val WORK_PLAN_KEYS = setOf("max_step_count", "batch_size")

/**
 * A device's side of secure aggregation. [directory] holds its key and its history, for all jobs.
 *
 * [holderKeys] has, for each of the four key holders, its public keys in hexadecimal: one, or two
 * during a rotation. The device then refuses every other assignment, also a plain one. With null
 * it accepts plain jobs, and the key holders that the servers name.
 */
class SecureDevice(private val directory: File, holderKeys: List<Collection<String>>?) {
    init {
        val areKeysValid = holderKeys.orEmpty().flatten().all(Regex("[0-9a-fA-F]{64}")::matches)
        require(areKeysValid && (holderKeys == null || holderKeys.size == HOLDER_COUNT)) {
            "holderKeys is $holderKeys; expected $HOLDER_COUNT lists of 64 hexadecimal digits each"
        }
    }

    private val pinnedKeys = holderKeys?.map { keys -> keys.map(String::lowercase) }
    private val historyFile = File(directory, "reports.json")
    internal val privateKey: ByteArray by lazy(::loadPrivateKey)

    /** The raw Ed25519 key that the backend puts into the `cnf` claim of the device's token. */
    val publicKey: ByteArray
        get() = derivePublicKey(privateKey)

    /** Returns the verified descriptor, or null for a plain assignment that the device accepts. */
    internal fun checkAssignment(assignment: JSONObject): Descriptor? {
        val jobId = assignment.getString("job_id")
        val secure = assignment.optJSONObject("secure")
        checkSafety(secure != null || pinnedKeys == null) {
            "holderKeys is set, and job \"$jobId\" has no secure aggregation"
        }
        val descriptor = Descriptor(secure?.getJSONObject("descriptor") ?: return null)
        val model = assignment.getJSONObject("model")
        val candidate = assignment.getObjects("evaluated_models").firstOrNull()
        checkSafety(candidate != null || !secure.optBoolean("is_summed")) {
            "the device is in an earlier sum of the same model"
        }
        val isSameAttempt =
            descriptor.jobId == jobId &&
                descriptor.roundId == assignment.getLong("round_id") &&
                descriptor.baseVersion == model.getLong("version") &&
                descriptor.baseDigest == (candidate?.let(::hashScoredModel) ?: model.getString("digest"))
        checkSafety(isSameAttempt) { "the descriptor's job, round or base is not the assignment's" }
        val sliceIndex = secure.getInt("slice_index")
        checkSafety(sliceIndex in 0 until descriptor.sliceCount) {
            "slice_index is $sliceIndex; slice_count is ${descriptor.sliceCount}"
        }
        descriptor.verifyKeys(pinnedKeys)
        val plan = JSONObject(descriptor.planText)
        if (plan.opt("task") != QUERY_TASK) checkSettings(assignment, plan)
        if (candidate == null) addAttempt(readFields(historyFile), descriptor)
        return descriptor
    }

    /** No byte of a report may be sent before this returns. */
    internal fun recordAttempt(descriptor: Descriptor) = lockDirectory {
        replaceFile(historyFile, "${addAttempt(readFields(historyFile), descriptor)}".toByteArray())
    }

    private fun loadPrivateKey(): ByteArray = lockDirectory {
        val file = File(directory, "secure.key")
        if (!file.exists()) replaceFile(file, createRandomBytes(KEY_SIZE))
        file.readBytes().takeIf { it.size == KEY_SIZE }
            ?: throw IOException("$file does not have $KEY_SIZE bytes; delete it and enroll again")
    }

    private fun <T> lockDirectory(action: () -> T): T =
        lockFile(File(directory, "secure.lock"), Cancellation(), action)
}

/** If the other devices were told to send zeros, the sum would be this device's values. */
private fun checkSettings(assignment: JSONObject, plan: JSONObject) {
    val tables = listOf(assignment, plan).map { it.optJSONObject("training") ?: JSONObject() }
    for (key in tables.flatMap(JSONObject::listKeys)) {
        // A stored assignment has 1 for 1.0, and 0 for -0.0, which adding 0.0 makes equal.
        val values = tables.map { (it.opt(key) as? Number)?.toDouble()?.plus(0.0) ?: it.opt(key) }
        val areCounts = values.all { it == null || it is Double && it >= 1 }
        checkSafety(values[0] == values[1] || key in WORK_PLAN_KEYS && areCounts) {
            "the training setting \"$key\" differs from the descriptor's"
        }
    }
    checkSafety(assignment.getStringSet("frozen_tensors") == plan.getStringSet("frozen_tensors")) {
        "frozen_tensors differs from the descriptor's"
    }
}

/** Two released sums of one base could differ by one device, so it must be in at most one. */
private fun addAttempt(bases: JSONObject, descriptor: Descriptor): JSONObject {
    val name = descriptor.jobId
    val counts = JSONObject()
    for (key in descriptor.keys) counts.put("${key.holderIndex}", key.endorsementCount)
    val base =
        JSONObject()
            .put("base_version", descriptor.baseVersion)
            .put("base_digest", descriptor.baseDigest)
            .put("endorsement_counts", counts)
    val last = bases.optJSONObject(name) ?: return bases.put(name, base)
    val lastVersion = last.getLong("base_version")
    if (descriptor.baseVersion > lastVersion) return bases.put(name, base)
    val isSameDigest = descriptor.baseDigest == last.getString("base_digest")
    checkSafety(descriptor.baseVersion == lastVersion && isSameDigest) {
        "the device has reported on version $lastVersion; " +
            "the assignment has an earlier or different base, version ${descriptor.baseVersion}"
    }
    val lastCounts = last.getJSONObject("endorsement_counts")
    for (index in lastCounts.listKeys()) {
        val count = lastCounts.getLong(index)
        checkSafety(counts.optLong(index, count) == count) {
            "the device's report on version $lastVersion may be in a released sum"
        }
        counts.put(index, count)
    }
    return bases.put(name, base)
}
