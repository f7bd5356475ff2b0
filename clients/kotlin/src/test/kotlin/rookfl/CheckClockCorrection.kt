// Prints the delay of a check-in that was due in 10 s when the wall clock was set back by 30 days.
package rookfl

import java.io.File
import org.json.JSONObject

fun main(arguments: Array<String>) {
    val file = File(arguments[0], "state.json")
    val state = DeviceState(file, DeviceOptions())
    // The JVM cannot set its clock, so the state gets the times of one that was 30 days ahead.
    val field = DeviceState::class.java.getDeclaredField("fields").apply { isAccessible = true }
    val wrongTime = System.currentTimeMillis() + 30 * DAY_MILLIS
    (field.get(state) as JSONObject).put("save_time", wrongTime)
    state.checkInTime = wrongTime + 10_000
    state.saveFields()
    val restarted = DeviceState(file, DeviceOptions()).apply { saveFields() }
    println(restarted.checkInTime - readFields(file).getLong("save_time"))
}
