// Masks each case in the file that is the argument, and prints its report or its refusal as JSON.

import fs from "node:fs";
import { computeDelta } from "../../../examples/javascript/client.mjs";
import { formatHex } from "../../../examples/javascript/download.mjs";
import { decodeModel } from "../../../examples/javascript/encodings.mjs";
import { importPrivateKey, parseHex } from "../../../examples/javascript/secure/cryptography.mjs";
import { DeviceRefusal, verifyDescriptor } from "../../../examples/javascript/secure/descriptor.mjs";
import { SecureDevice } from "../../../examples/javascript/secure/device.mjs";
import { createReport } from "../../../examples/javascript/secure/report.mjs";
import { encodeSlice } from "../../../examples/javascript/secure/slices.mjs";

const histories = {};

async function createVectorReport({ values: words, tail, weight, token, ...vector }) {
  const secure = { ...vector, descriptor: await verifyDescriptor(vector.descriptor, null) };
  const privateKey = await importPrivateKey(parseHex(vector.private_key));
  const randomBytes = [vector.seeds.map(parseHex), parseHex(vector.update_id)];
  return (await createReport(secure, { words, tail, weight }, token, privateKey, ...randomBytes))
    .body;
}

async function maskCase({ directory, assignment, ...item }) {
  if (item.seeds) return createVectorReport(item);
  const device = new SecureDevice({
    privateKey: fs.readFileSync(`${directory}/secure.key`),
    holderKeys: item.holder_keys,
    history: JSON.parse(histories[directory] ?? "{}"),
    saveHistory: (history) => (histories[directory] = JSON.stringify(history)),
  });
  const secure = await device.checkAssignment(assignment);
  if (!secure) return [];
  const [base, trained] = [item.base_file, item.trained_file].map((path) =>
    decodeModel(fs.readFileSync(path)),
  );
  const metrics = Object.fromEntries(
    Object.entries(item.metrics).map(([name, value]) => [name, value ?? NaN]),
  );
  const delta = computeDelta(base, trained, new Set());
  const update = await encodeSlice(secure, base, delta, {
    exampleCount: item.example_count,
    metrics,
  });
  return (await device.maskUpdate(secure, update, "token")).body;
}

for (const item of JSON.parse(fs.readFileSync(process.argv[2]))) {
  try {
    console.log(JSON.stringify({ report: formatHex(await maskCase(item)) }));
  } catch (error) {
    if (!(error instanceof DeviceRefusal)) throw error;
    console.log(JSON.stringify({ code: error.code, cause: error.abortCause }));
  }
}
