// Checks `planWork` against the test vectors whose file is the argument, and prints their names.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { planWork } from "../../../examples/javascript/work_plan.mjs";

for (const { name, report, training, ...vector } of JSON.parse(readFileSync(process.argv[2]))) {
  const { budget_seconds, download_size, upload_size, row_fractions, expected } = vector;
  const plan = planWork(budget_seconds, report, download_size, upload_size, training, row_fractions);
  assert.equal(plan.rowFraction, expected.row_fraction, name);
  assert.deepEqual(
    [plan.stepCount, plan.batchSize, plan.exampleCount, plan.isReduced],
    [expected.step_count, expected.batch_size, expected.example_count, expected.is_reduced],
    name,
  );
  console.log(name);
}
