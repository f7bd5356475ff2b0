// Checks the differences in the file that is the argument, and prints their names.
package rookfl

import java.io.File
import java.io.IOException
import java.nio.ByteBuffer
import org.json.JSONArray
import org.json.JSONObject

private fun JSONObject.getBytes(key: String): ByteArray? =
    if (isNull(key)) null else parseHex(getString(key))

fun main(arguments: Array<String>) {
    val vectors = JSONArray(File(arguments.single()).readText())
    for (vector in List(vectors.length(), vectors::getJSONObject)) {
        val name = vector.getString("name")
        var file: ByteArray? = vector.getBytes("base") ?: ByteArray(vector.getInt("size"))
        try {
            applyDifference(vector.getBytes("difference")!!.inputStream(), ByteBuffer.wrap(file))
        } catch (error: IOException) {
            file = null
        }
        check(file.contentEquals(vector.getBytes("file"))) { "$name: the file differs" }
        println(name)
    }
}
