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

/** Removes the files that the app does not ask for. `manifest` keeps the signature verifiable. */
internal fun selectReleaseFiles(reply: JSONObject, options: DeviceOptions) {
    reply.put("manifest", formatManifest(reply))
    if (!options.fetchesReleasedModel) reply.remove("model")
    val artifacts = getArtifacts(reply).filterKeys { it in options.releaseArtifacts }
    reply.put("artifacts", JSONObject(artifacts))
}

/** An app update can remove the key that signed [stored]. Version 0.6.0 stored no `manifest`. */
internal fun isStoredReleaseSigned(stored: JSONObject, keys: List<String>) =
    isSigned(stored, keys) { stored.optString("manifest").ifEmpty { formatManifest(stored) } }

internal fun checkReleaseSignature(reply: JSONObject, keys: List<String>) {
    if (isSigned(reply, keys) { formatManifest(reply) }) return
    val message = "release ${reply.opt("job_release")} has no signature by one of releaseKeys"
    throw RookflException("invalid_signature", message, isRetryable = true)
}

/** True without [keys]. A reply without files needs no signature. */
private fun isSigned(reply: JSONObject, keys: List<String>, getManifest: () -> String): Boolean {
    if (keys.isEmpty() || listReleaseFiles(reply).isEmpty()) return true
    val signature = reply.optString("signature")
    if (!Regex("[0-9a-f]{${2 * SIGNATURE_SIZE}}").matches(signature)) return false
    val manifest = getManifest().toByteArray()
    return manifest.isNotEmpty() &&
        keys.any { isSignatureValid(parseHex(it), parseHex(signature), manifest) }
}

/** Returns the signed text, which is empty if [reply] has no model. */
private fun formatManifest(reply: JSONObject): String {
    fun describeFile(file: JSONObject) = "${file.getString("digest")} ${file.getLong("size")}"
    val model = reply.optJSONObject("model") ?: return ""
    val artifacts = getArtifacts(reply).map { (name, file) -> "$name ${describeFile(file)}" }
    val head = listOf("rookfl.release", reply.optString("job_id"), model.getLong("version"))
    return (head + describeFile(model) + artifacts.size + artifacts).joinToString("") { "$it\n" }
}
