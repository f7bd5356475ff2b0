// Reads the stored release while another thread replaces it, with the file operations of a download.
package rookfl

import java.io.File
import java.security.MessageDigest
import kotlin.concurrent.thread
import org.json.JSONObject

private const val RELEASE_COUNT = 5000

fun main(arguments: Array<String>) {
    val directory = File(arguments[0], "job/released").apply { mkdirs() }
    val client = DeviceClient(listOf("http://127.0.0.1"), "job", { "" }, File(arguments[0]))

    fun createModel(number: Int): JSONObject {
        val digest = MessageDigest.getInstance("SHA-256").digest("$number".toByteArray())
        return JSONObject().put("version", number).put("digest", formatHex(digest))
    }

    fun createRelease(number: Int) =
        JSONObject().put("release", number).put("model", createModel(number))

    fun storeRelease(number: Int) {
        val fields = JSONObject().put("release", createRelease(number))
        val temporaryFile = File(arguments[0], "release.tmp")
        temporaryFile.writeText("${fields.put("previous_release", createRelease(number - 1))}")
        renameFile(temporaryFile, File(arguments[0], "job/release.json"))
        temporaryFile.writeText("$number")
        renameFile(temporaryFile, getModelFile(directory, createModel(number)))
        getModelFile(directory, createModel(number - 1)).delete()
    }

    storeRelease(1)
    val writer = thread { (2..RELEASE_COUNT).forEach(::storeRelease) }
    var missCount = 0
    while (writer.isAlive) if (client.getStoredRelease().model == null) missCount++
    println(missCount)
}
