// Checks the encodings against the test vectors whose file is the argument, and prints their names.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { ENCODINGS, decodeModel, encodeUpdate } from "../../../examples/javascript/encodings.mjs";

// Smaller tensors are not quantized, so blocks of zeros precede the vector's block.
const PADDING = Array(1024).fill(0);

for (const { name, encoding, values, row, decoded } of JSON.parse(readFileSync(process.argv[2]))) {
  if (!ENCODINGS.includes(encoding)) continue;
  const padded = Float32Array.from([...PADDING, ...values]);
  const delta = new Map([["w", { dtype: "F32", shape: [padded.length], values: padded }]]);
  const body = encodeUpdate(delta, encoding, []);
  assert.equal(Buffer.from(body).toString("hex").slice(-row.length), row);
  const actual = decodeModel(body).get("w").values.slice(PADDING.length);
  assert.deepEqual(actual, Float32Array.from(decoded));
  console.log(name);
}
