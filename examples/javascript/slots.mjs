// When a device connects: at the slots that it computes itself (docs/check-in.md).

import { sleepSeconds } from "./transport.mjs";

const MIN_PERIOD_SECONDS = 0.2718;
const MAX_PERIOD_SECONDS = 2 ** 24;
// A CDN that serves an older rate would override the period of every later reply.
const MAX_RATE_AGE_SECONDS = 60;
const LIFETIME_SECONDS = 300;
const PUNCTUAL_SECONDS = 10;
// Below the distance of any two slots.
const TOLERANCE_SECONDS = 0.01;
// A timer stops while the device is suspended, so the wall clock is read this often.
const MAX_SLEEP_SECONDS = 60;

const getUnixSeconds = () => Date.now() / 1000;

/** Returns the last slot at or before `time`, and the next one. `key` is hexadecimal. */
export async function findSlots(key, periodSeconds, time) {
  const phase = (parseInt(key.slice(0, 12), 16) / 2 ** 47) * (MIN_PERIOD_SECONDS * 2 ** 22);
  let scale = 1;
  while (2 * scale <= periodSeconds / MIN_PERIOD_SECONDS) scale *= 2;
  const step = MIN_PERIOD_SECONDS * scale;
  const index = Math.floor((time - phase) / step);
  const odd = 2 * Math.floor(index / 2) + 1;
  const keyBytes = key.match(/../g).map((digits) => parseInt(digits, 16));
  const content = Uint8Array.of(...keyBytes, ...new TextEncoder().encode(`${odd * scale}`));
  const hash = new DataView(await crypto.subtle.digest("SHA-256", content));
  const isOddSlot = hash.getUint32(0) / 2 ** 32 < (2 * step) / periodSeconds - 1;
  const [last, next] = isOddSlot ? [index, index + 1] : [odd - 1, odd + 1];
  return { lastTime: phase + last * step, nextTime: phase + next * step };
}

/** Returns the slot for which the device checks in next. It is past if it is still valid. */
async function findSlotTime(schedule, now) {
  if (now < schedule.next_slot_time + LIFETIME_SECONDS) return schedule.next_slot_time;
  const { lastTime, nextTime } = await findSlots(schedule.key, schedule.period_seconds, now);
  return now < lastTime + LIFETIME_SECONDS ? lastTime : nextTime;
}

async function findWakeTime(schedule, now) {
  const slotTime = await findSlotTime(schedule, now);
  if (!schedule.rate_url) return slotTime;
  const { nextTime } = await findSlots(schedule.key, schedule.wake_period_seconds, schedule.time);
  return Math.min(slotTime, nextTime);
}

async function applyRate(schedule, rate, now) {
  const { period_seconds, wake_period_seconds, lifetime_seconds, time } = rate ?? {};
  const isPeriod = (seconds) => seconds >= MIN_PERIOD_SECONDS && seconds <= MAX_PERIOD_SECONDS;
  if (time >= now - MAX_RATE_AGE_SECONDS && [period_seconds, wake_period_seconds].every(isPeriod)) {
    let firstTime = (await findSlotTime(schedule, now)) - TOLERANCE_SECONDS;
    if (period_seconds < schedule.period_seconds) firstTime = Math.min(firstTime, schedule.time);
    const slots = await findSlots(schedule.key, period_seconds, Math.max(now, firstTime));
    const isValid = slots.lastTime > Math.max(firstTime, now - lifetime_seconds);
    schedule.next_slot_time = isValid ? slots.lastTime : slots.nextTime;
    Object.assign(schedule, { period_seconds, wake_period_seconds });
  }
  schedule.time = now + TOLERANCE_SECONDS;
}

/** Returns what the device stores after a rejection or an assignment. */
export function createSlotState(reply, jobIds, entryUrls) {
  if (!reply.slots?.length) return null;
  const clockOffset = reply.slots[0].time - getUnixSeconds();
  const entryUrl = [...entryUrls].sort()[0];
  return { job_ids: jobIds, entry_url: entryUrl, schedules: reply.slots, clock_offset: clockOffset };
}

/** Returns once the device should check in, with the origin for it, or "" for an entry URL. */
export async function waitForSlot(state, jobIds, { entryUrls, cdn }) {
  let origin = "";
  // Without the stored entry URL, the device may belong to another cluster.
  while (state && `${state.job_ids}` === `${jobIds}` && entryUrls.includes(state.entry_url)) {
    const now = getUnixSeconds() + state.clock_offset;
    // After a backward step of the device's clock, the next slot could seem years away.
    if (now < state.due_until || now < state.schedules[0].time - PUNCTUAL_SECONDS) break;
    let [wakeTime, slotTime] = [Infinity, Infinity];
    for (const schedule of state.schedules) {
      if (schedule.rate_url && (await findWakeTime(schedule, now)) <= now) {
        const readBody = (response) => response.json();
        await applyRate(schedule, await cdn.sendRequest(schedule.rate_url, { readBody }), now);
      }
      wakeTime = Math.min(wakeTime, await findWakeTime(schedule, now));
      const time = await findSlotTime(schedule, now);
      if (time > Math.min(slotTime, now)) continue;
      // A storm of devices with past slots goes to the entry URLs, which can be selectors.
      [slotTime, origin] = [time, now - time <= PUNCTUAL_SECONDS ? (schedule.url ?? "") : ""];
    }
    if (slotTime <= now) break;
    await sleepSeconds(Math.min(wakeTime - now, MAX_SLEEP_SECONDS));
  }
  // Until then the device follows its replies, as a candidate or a member.
  if (state) state.due_until = getUnixSeconds() + state.clock_offset + LIFETIME_SECONDS;
  return origin;
}
