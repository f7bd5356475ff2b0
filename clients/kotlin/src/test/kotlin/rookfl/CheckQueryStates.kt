// Prints one line per case of the argument's file: whether the state gives a vector without and with its value.
package rookfl

import java.io.File
import org.json.JSONArray
import rookfl.secure.QueryState

fun main(arguments: Array<String>) {
    val cases = JSONArray(File(arguments.single()).readText())
    for (case in List(cases.length(), cases::getJSONObject)) {
        val outcomes =
            listOf(emptyList(), listOf<Any>(case.get("value"))).map { values ->
                runCatching { QueryState(case.getJSONObject("state")).createVector(values) }.isSuccess
            }
        println(outcomes.joinToString(" "))
    }
}
