// Checks the differences in the file that is the argument, and prints their names.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { applyDifference } from "../../../examples/javascript/differences.mjs";

const parseHex = (text) => (text === null ? null : Uint8Array.from(Buffer.from(text, "hex")));

for (const { name, base, difference, size, file } of JSON.parse(readFileSync(process.argv[2]))) {
  const actual = applyDifference(parseHex(difference), parseHex(base), size);
  assert.deepEqual(await actual.catch(() => null), parseHex(file), name);
  console.log(name);
}
