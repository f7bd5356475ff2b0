// Checks `findSlots` against the test vectors whose file is the argument, and prints their keys.
package rookfl

import java.io.File
import org.json.JSONArray

fun main(arguments: Array<String>) {
    val vectors = JSONArray(File(arguments.single()).readText())
    for (vector in List(vectors.length(), vectors::getJSONObject)) {
        val key = vector.getString("key")
        val expected = Slots(vector.getDouble("last_time"), vector.getDouble("next_time"))
        val actual = findSlots(key, vector.getDouble("period_seconds"), vector.getDouble("time"))
        check(actual == expected) { "$key: $actual; expected $expected" }
        println(key)
    }
}
