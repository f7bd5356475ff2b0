// Checks sampled rows against the test vectors whose file is the argument, and prints their names.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";

import { allocateSampleSizes, sampleRows } from "../../../examples/javascript/sampling.mjs";

const BLOCK_SIZES = { int8: 132, int4: 68, int2: 36 };

for (const vector of JSON.parse(readFileSync(process.argv[2]))) {
  const blockSize = BLOCK_SIZES[vector.encoding];
  const sizes = allocateSampleSizes(Object.entries(vector.shapes), blockSize, vector.row_fraction);
  assert.deepEqual(Object.fromEntries(sizes), vector.sizes);
  const tensor = { shape: vector.shapes.w, values: Float32Array.from(vector.values) };
  assert.deepEqual(sampleRows(tensor, blockSize, sizes.get("w"), vector.offset).words, vector.words);
  console.log(vector.name);
}
