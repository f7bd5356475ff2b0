// One device that moves every parameter halfway to 1, until the job finishes.
// Usage: ROOKFL_TOKEN=$(rookfl token phone-1) node device.mjs JOB_ID ENTRY_URL...
// For secure aggregation, also set ROOKFL_DEVICE_KEY, ROOKFL_HOLDER_KEYS and ROOKFL_STORAGE.

import { DeviceClient } from "./client.mjs";
import { SecureDevice } from "./secure/device.mjs";
import { openHistory } from "./stored_history.mjs";

function openSecureDevice({
  ROOKFL_DEVICE_KEY: key,
  ROOKFL_HOLDER_KEYS: holderKeys,
  ROOKFL_STORAGE: directory,
}) {
  if (!key) return undefined;
  return new SecureDevice({
    privateKey: Buffer.from(key, "hex"),
    holderKeys: holderKeys?.split(",") ?? null,
    ...openHistory(directory),
  });
}

function trainModel(model) {
  let squaredError = 0;
  let valueCount = 0;
  for (const { dtype, values } of model.values()) {
    if (dtype !== "F32") continue;
    for (let index = 0; index < values.length; index++) {
      squaredError += (1 - values[index]) ** 2;
      values[index] += (1 - values[index]) / 2;
    }
    valueCount += values.length;
  }
  return { model, exampleCount: 10, metrics: { loss: squaredError / valueCount } };
}

const [jobId, ...entryUrls] = process.argv.slice(2);
const otherJobIds = process.env.ROOKFL_OTHER_JOB_IDS?.split(",");
const [token, secureDevice] = [process.env.ROOKFL_TOKEN, openSecureDevice(process.env)];
const client = new DeviceClient({ entryUrls, jobId, otherJobIds, token, secureDevice });
for await (const outcome of client.runRounds(trainModel)) console.log(JSON.stringify(outcome));
console.log(JSON.stringify({ version: (await client.fetchLatestModel()).version }));
