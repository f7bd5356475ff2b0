// Checks `findSlots` against the test vectors whose file is the argument, and prints their keys.
// Also checks that stored slots apply only while the device has their entry URL.
package rookfl

import java.io.File
import java.nio.file.Files
import okhttp3.OkHttpClient
import org.json.JSONArray
import org.json.JSONObject

fun main(arguments: Array<String>) {
    val vectors = JSONArray(File(arguments.single()).readText())
    for (vector in List(vectors.length(), vectors::getJSONObject)) {
        val key = vector.getString("key")
        val expected = Slots(vector.getDouble("last_time"), vector.getDouble("next_time"))
        val actual = findSlots(key, vector.getDouble("period_seconds"), vector.getDouble("time"))
        check(actual == expected) { "$key: $actual; expected $expected" }
        println(key)
    }
    check(findOriginAtSlot(SECOND_URL, FIRST_URL) == SLOT_URL)
    check(findOriginAtSlot(SECOND_URL) == "")
}

private const val FIRST_URL = "http://127.0.0.1:1"
private const val SECOND_URL = "http://127.0.0.1:2"
private const val SLOT_URL = "http://127.0.0.1:3"

/** Stores slots with [FIRST_URL] as the entry URL, and confirms one with [entryUrls]. */
private fun findOriginAtSlot(vararg entryUrls: String): String? {
    val directory = Files.createTempDirectory("slots").toFile()
    val state = DeviceState(File(directory, "state.json"), DeviceOptions())
    fun createTimer(urls: List<String>): SlotTimer {
        val transport = Transport(urls, { "token" }, OkHttpClient())
        return SlotTimer(Session(transport, state, Cancellation()), listOf("job"))
    }
    val schedule = JSONObject().put("key", "00".repeat(16)).put("period_seconds", 1000)
    schedule.put("time", 1).put("next_slot_time", 0).put("url", SLOT_URL)
    createTimer(listOf(FIRST_URL)).recordSchedules(JSONArray().put(schedule))
    return createTimer(entryUrls.toList()).confirmSlot().also { directory.deleteRecursively() }
}
