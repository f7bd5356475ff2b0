// Checks `findSlots` against the test vectors whose file is the argument, and prints their keys.
// Also checks that stored slots apply only while the device has their entry URL.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { createSlotState, findSlots, waitForSlot } from "../../../examples/javascript/slots.mjs";

for (const vector of JSON.parse(readFileSync(process.argv[2]))) {
  const slots = await findSlots(vector.key, vector.period_seconds, vector.time);
  assert.deepEqual(slots, { lastTime: vector.last_time, nextTime: vector.next_time }, vector.key);
  console.log(vector.key);
}

const [firstUrl, secondUrl, url] = ["http://127.0.0.1:1", "http://127.0.0.1:2", "http://127.0.0.1:3"];
for (const [entryUrls, expected] of [
  [[secondUrl, firstUrl], url],
  [[secondUrl], ""],
]) {
  const schedule = { key: "00".repeat(16), period_seconds: 1000, time: 1, next_slot_time: 0, url };
  const state = createSlotState({ slots: [schedule] }, ["job"], [firstUrl]);
  assert.equal(await waitForSlot(state, ["job"], { entryUrls }), expected);
}
