// Calls one method of the JavaScript client against scripted replies, and prints the result.

import { DeviceClient } from "../../examples/javascript/client.mjs";

const { method, replies, assignment, state, content, isDeclined } = JSON.parse(process.argv[2]);

globalThis.fetch = async (request) => {
  if (request.url.endsWith("/model")) return new Response(Buffer.from(content, "hex"));
  const reply = replies.length > 1 ? replies.shift() : replies[0];
  if (reply === null) throw new Error("injected connection loss");
  return Response.json(reply[1], { status: reply[0] });
};

const client = new DeviceClient({ entryUrls: ["http://a"], jobId: "job", token: "token", state });
const train = (model) => (isDeclined ? null : { model, exampleCount: 1 });
const parameters = method === "runRound" ? [{ ...assignment, deadline: 60 }, train] : [];
const result = await client[method](...parameters).catch(({ code }) => ({ thrown: code }));
console.log(JSON.stringify(result));
