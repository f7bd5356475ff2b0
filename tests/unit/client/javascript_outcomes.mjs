// Calls one method of the JavaScript client against scripted replies, and prints the result.

import { DeviceClient } from "../../../examples/javascript/client.mjs";

const { method, replies, assignment, state, content, ...options } = JSON.parse(process.argv[2]);
const { isDeclined, exampleCount = 1, entryUrl = "http://a" } = options;

globalThis.fetch = async (request) => {
  if (!request.url.startsWith(entryUrl)) process.exit(1);
  if (request.url.endsWith("/model")) return new Response(Buffer.from(content, "hex"));
  const reply = replies.length > 1 ? replies.shift() : replies[0];
  if (reply === null) throw new Error("injected connection loss");
  return Response.json(reply[1], { status: reply[0] });
};

const client = new DeviceClient({ entryUrls: [entryUrl], jobId: "job", token: "token", state });
const train = (model) => (isDeclined ? null : { model, exampleCount });
const parameters = method === "runRound" ? [{ ...assignment, deadline: 60 }, train] : [];
const result = await client[method](...parameters).catch(({ code }) => ({ thrown: code }));
console.log(JSON.stringify(result));
