// Checks the encrypted ranges in the file that is the argument, and prints their names.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { decryptBytes } from "../../../examples/javascript/cdn.mjs";

for (const vector of JSON.parse(readFileSync(process.argv[2]))) {
  const bytes = Buffer.from(vector.ciphertext, "hex");
  await decryptBytes(vector.key, vector.offset, bytes);
  assert.equal(bytes.toString("hex"), vector.plaintext, vector.name);
  console.log(vector.name);
}
