// When a device connects: at the slots that it computes itself (docs/check-in.md).
package rookfl

import java.nio.ByteBuffer
import java.security.MessageDigest
import kotlin.math.ceil
import kotlin.math.floor
import kotlin.math.max
import kotlin.math.min
import org.json.JSONArray
import org.json.JSONObject

private const val MIN_PERIOD_SECONDS = 0.2718
private const val MAX_PERIOD_SECONDS = 16_777_216.0
// A CDN that serves an older rate would override the period of every later reply.
private const val MAX_RATE_AGE_SECONDS = 60.0
private const val LIFETIME_SECONDS = 300.0
private const val PUNCTUAL_SECONDS = 10.0
// Below the distance of any two slots.
private const val TOLERANCE_SECONDS = 0.01

internal data class Slots(val lastTime: Double, val nextTime: Double)

/** Returns the last slot at or before [time], and the next one. [key] is hexadecimal. */
internal fun findSlots(key: String, periodSeconds: Double, time: Double): Slots {
    val phase = key.take(12).toLong(16).toDouble() / (1L shl 47) * (MIN_PERIOD_SECONDS * (1 shl 22))
    val scale = max(1, (periodSeconds / MIN_PERIOD_SECONDS).toLong().takeHighestOneBit())
    val step = MIN_PERIOD_SECONDS * scale
    val index = floor((time - phase) / step).toLong()
    val odd = index or 1
    val content = parseHex(key) + "${odd * scale}".toByteArray()
    val hash = ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(content)).int.toUInt()
    val isOddSlot = hash.toDouble() / (1L shl 32) < 2 * step / periodSeconds - 1
    val (last, next) = if (isOddSlot) index to index + 1 else odd - 1 to odd + 1
    return Slots(phase + last * step, phase + next * step)
}

/** Returns the slot for which the device checks in next. It is past if it is still valid. */
private fun findSlotTime(schedule: JSONObject, now: Double): Double {
    val toldTime = schedule.getDouble("next_slot_time")
    if (now < toldTime + LIFETIME_SECONDS) return toldTime
    val slots = findSlots(schedule.getString("key"), schedule.getDouble("period_seconds"), now)
    return if (now < slots.lastTime + LIFETIME_SECONDS) slots.lastTime else slots.nextTime
}

private fun findWakeTime(schedule: JSONObject, now: Double): Double {
    val slotTime = findSlotTime(schedule, now)
    if (schedule.isNull("rate_url")) return slotTime
    val seconds = schedule.getDouble("wake_period_seconds")
    val slots = findSlots(schedule.getString("key"), seconds, schedule.getDouble("time"))
    return min(slotTime, slots.nextTime)
}

private fun applyRate(schedule: JSONObject, rate: JSONObject?, now: Double) {
    val seconds = rate?.findNumber("period_seconds") ?: 0.0
    val wakeSeconds = rate?.findNumber("wake_period_seconds") ?: 0.0
    val isRecent = rate?.findNumber("time")?.let { it >= now - MAX_RATE_AGE_SECONDS } == true
    val range = MIN_PERIOD_SECONDS..MAX_PERIOD_SECONDS
    if (isRecent && seconds in range && wakeSeconds in range) {
        var firstTime = findSlotTime(schedule, now) - TOLERANCE_SECONDS
        if (seconds < schedule.getDouble("period_seconds")) {
            firstTime = min(firstTime, schedule.getDouble("time"))
        }
        val slots = findSlots(schedule.getString("key"), seconds, max(now, firstTime))
        val lifetimeSeconds = rate.findNumber("lifetime_seconds") ?: LIFETIME_SECONDS
        val isValid = slots.lastTime > max(firstTime, now - lifetimeSeconds)
        schedule.put("next_slot_time", if (isValid) slots.lastTime else slots.nextTime)
        schedule.put("period_seconds", seconds).put("wake_period_seconds", wakeSeconds)
    }
    schedule.put("time", now + TOLERANCE_SECONDS)
}

/** Keeps `state.checkInTime` at the next time at which the device must wake for [jobIds]. */
internal class SlotTimer(private val session: Session, jobIds: List<String>) {
    private val state = session.state
    private val jobNames = jobIds.joinToString(",")

    /** A reply's delay concerns only its cluster and named jobs. A backoff concerns the link. */
    fun discardForeignDelay() {
        if (state.checkInScope?.let(::isInScope) == true) return
        state.checkInScope = createScope()
        if (state.checkInBackoffMillis == 0L) state.checkInTime = 0
    }

    private fun createScope() =
        JSONObject().put("job_ids", jobNames).put("entry_url", session.entryUrls.min())

    // Without the stored entry URL, the device may belong to another cluster.
    private fun isInScope(scope: JSONObject) =
        scope.opt("job_ids") == jobNames && scope.opt("entry_url") in session.entryUrls

    /** Call it after a rejection or an assignment. */
    fun recordSchedules(schedules: JSONArray?) {
        state.slots = null
        val first = schedules?.optJSONObject(0) ?: return
        val clockOffset = first.getDouble("time") - state.readTime() / 1000.0
        val slots = createScope().put("clock_offset", clockOffset).put("schedules", schedules)
        state.slots = slots
        scheduleWakeUp(slots)
    }

    /** Returns the origin for a check-in now, "" for an entry URL, or null without a slot. */
    fun confirmSlot(): String? {
        val slots = state.slots?.takeIf(::isInScope) ?: return ""
        val now = getClusterTime(slots)
        var origin = ""
        if (now >= (slots.findNumber("due_until") ?: now)) {
            for (schedule in listSchedules(slots)) {
                if (schedule.isNull("rate_url") || findWakeTime(schedule, now) > now) continue
                val url = schedule.getString("rate_url")
                applyRate(schedule, session.cdn.sendRequest(url, readResponse = ::parseJson), now)
            }
            val due = listSchedules(slots).minBy { findSlotTime(it, now) }
            val ageSeconds = now - findSlotTime(due, now)
            if (ageSeconds < 0) {
                scheduleWakeUp(slots)
                return null
            }
            // A storm of devices with past slots goes to the entry URLs, which can be selectors.
            if (ageSeconds <= PUNCTUAL_SECONDS) origin = due.opt("url") as? String ?: ""
        }
        // Until then the device follows its replies, as a candidate or a member.
        slots.put("due_until", now + LIFETIME_SECONDS)
        state.saveFields()
        return origin
    }

    private fun scheduleWakeUp(slots: JSONObject) {
        val now = getClusterTime(slots)
        val seconds = listSchedules(slots).minOf { findWakeTime(it, now) } - now
        state.checkInTime = state.readTime() + ceil(1000 * seconds).toLong()
        state.saveFields()
    }

    private fun getClusterTime(slots: JSONObject) =
        state.readTime() / 1000.0 + slots.getDouble("clock_offset")

    private fun listSchedules(slots: JSONObject) = slots.getObjects("schedules")
}
