// Runs one round with the JavaScript client, and prints its events as lines of JSON.
// Training waits for a line on stdin, so that the test can inject a fault first.

import { createHash } from "node:crypto";
import { once } from "node:events";
import { DeviceClient } from "../../../examples/javascript/client.mjs";

const { step, exampleCount, metrics, faults = [], ...options } = JSON.parse(process.argv[2]);
const printEvent = (event) => console.log(JSON.stringify(event));
const computeDigest = (bytes) => createHash("sha256").update(bytes).digest("hex");

/** Returns a stream that delivers `bytes` and then fails, as a dropped connection does. */
function createBrokenStream(bytes, waitUntilReceived) {
  return new ReadableStream({
    start: (controller) => controller.enqueue(bytes),
    pull: async (controller) => {
      await waitUntilReceived?.();
      controller.error(new Error("injected connection loss"));
    },
  });
}

const sendRequest = globalThis.fetch;
const FAULTS = {
  async cut_download(request) {
    const bytes = new Uint8Array(await (await sendRequest(request)).arrayBuffer());
    return new Response(createBrokenStream(bytes.subarray(0, 1000)));
  },
  async corrupt_download(request) {
    const response = await sendRequest(request);
    return new Response((await response.arrayBuffer().then(Buffer.from)).fill(1, 0, 4), response);
  },
  async cut_upload(request) {
    const { url, headers } = request;
    const bytes = new Uint8Array(await request.arrayBuffer());
    const body = createBrokenStream(bytes.subarray(0, bytes.length / 2), async () => {
      while (!(await (await sendRequest(url, { headers })).json()).received_size);
    });
    return sendRequest(url, { method: "PUT", headers, body, duplex: "half" });
  },
  async lose_upload_reply(request) {
    await sendRequest(request);
    throw new Error("injected loss of the reply");
  },
};

const transfers = [];
globalThis.fetch = async (request, init) => {
  const kind = request.method === "PUT" ? "upload" : request.url.includes("/models/") && "download";
  if (kind) {
    const body = new Uint8Array(await request.clone().arrayBuffer());
    const offset = request.headers.get("Range") ?? request.headers.get("Rookfl-Upload-Offset");
    transfers.push({ kind, offset, size: body.length, digest: computeDigest(body) });
    if (faults[0]?.includes(kind)) return FAULTS[faults.shift()](request);
  }
  return sendRequest(request, init);
};

async function trainModel(model, assignment) {
  const digests = [...model].map(([name, { values }]) => [name, computeDigest(values)]);
  printEvent({ assignment, digests: Object.fromEntries(digests) });
  await once(process.stdin, "data");
  if (step === null) return null;
  for (const { dtype, values } of model.values()) {
    for (let index = 0; index < values.length; index++) {
      if (dtype === "F32") values[index] += step * ((index % 7) - 2);
      else if (dtype === "BOOL") values[index] = 1;
      else values[index]++;
    }
  }
  return { model, exampleCount, metrics };
}

const client = new DeviceClient(options);
const outcome = await client.runRound(await client.waitForAssignment(), trainModel);
printEvent({ outcome, transfers, state: client.state });
