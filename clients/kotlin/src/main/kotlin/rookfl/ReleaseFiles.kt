// The files of a release read's reply, and its signature (docs/protocol.md, "Released version").
package rookfl

import org.json.JSONObject
import rookfl.secure.SIGNATURE_SIZE
import rookfl.secure.isSignatureValid

internal fun getArtifacts(reply: JSONObject): Map<String, JSONObject> {
    val artifacts = reply.optJSONObject("artifacts") ?: return emptyMap()
    val names = artifacts.keys().asSequence().map { "$it" }.sorted()
    return names.associateWith(artifacts::getJSONObject)
}

internal fun listReleaseFiles(reply: JSONObject): List<JSONObject> =
    listOfNotNull(reply.optJSONObject("model")) + getArtifacts(reply).values

/** Removes the files that the app does not ask for. */
internal fun selectReleaseFiles(reply: JSONObject, options: DeviceOptions) {
    if (!options.fetchesReleasedModel) reply.remove("model")
    val artifacts = getArtifacts(reply).filterKeys { it in options.releaseArtifacts }
    reply.put("artifacts", JSONObject(artifacts))
}

/** Does nothing without [keys]. A reply without files needs no signature. */
internal fun checkReleaseSignature(reply: JSONObject, keys: List<String>) {
    if (keys.isEmpty() || listReleaseFiles(reply).isEmpty()) return
    fun describeFile(file: JSONObject) = "${file.getString("digest")} ${file.getLong("size")}"
    val (model, signature) = reply.optJSONObject("model") to reply.optString("signature")
    if (model != null && Regex("[0-9a-f]{${2 * SIGNATURE_SIZE}}").matches(signature)) {
        val artifacts = getArtifacts(reply).map { (name, file) -> "$name ${describeFile(file)}" }
        val head = listOf("rookfl.release", reply.optString("job_id"), model.getLong("version"))
        val lines = head + describeFile(model) + artifacts.size + artifacts
        val manifest = lines.joinToString("") { "$it\n" }.toByteArray()
        if (keys.any { isSignatureValid(parseHex(it), parseHex(signature), manifest) }) return
    }
    val message = "release ${reply.opt("job_release")} has no signature by one of releaseKeys"
    throw RookflException("invalid_signature", message, isRetryable = true)
}
