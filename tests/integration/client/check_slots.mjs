// Checks `findSlots` against the test vectors whose file is the argument, and prints their keys.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { findSlots } from "../../../examples/javascript/slots.mjs";

for (const vector of JSON.parse(readFileSync(process.argv[2]))) {
  const slots = await findSlots(vector.key, vector.period_seconds, vector.time);
  assert.deepEqual(slots, { lastTime: vector.last_time, nextTime: vector.next_time }, vector.key);
  console.log(vector.key);
}
