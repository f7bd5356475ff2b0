// Checks the encodings against the test vectors whose file is the argument, and prints their names.
package rookfl

import java.io.File
import kotlin.random.Random
import org.json.JSONArray
import org.json.JSONObject

private fun JSONObject.getFloats(key: String): FloatArray {
    val array = getJSONArray(key)
    return FloatArray(array.length()) { array.getDouble(it).toFloat() }
}

fun main(arguments: Array<String>) {
    val vectors = JSONArray(File(arguments.single()).readText())
    for (vector in List(vectors.length(), vectors::getJSONObject)) {
        val name = vector.getString("name")
        val encoding = Encoding.findByName(vector.getString("encoding"))!!
        val values = vector.getFloats("values")
        val row = allocateBuffer(encoding.rowSize)
        encoding.encodeRow(values, values.size, row, Random(0))
        check(formatHex(row.array()) == vector.getString("row")) { "$name: the row differs" }
        val decoded = FloatArray(values.size)
        encoding.decodeRow(row, decoded)
        check(decoded.contentEquals(vector.getFloats("decoded"))) { "$name: the values differ" }
        println(name)
    }
}
