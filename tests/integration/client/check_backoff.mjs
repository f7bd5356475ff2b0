// Prints the bounds of a check-in's first two delays. Usage: node check_backoff.mjs URL LAST_REPLY

import { Transport } from "../../../examples/javascript/transport.mjs";

const [url, lastReply] = process.argv.slice(2);
const transport = new Transport([url], "token");
if (lastReply !== "none") transport.recordReply(lastReply !== "rejected");
const [delays, setRealTimeout] = [[], setTimeout];
let isBetweenAttempts = false;
Math.random = () => 1;
globalThis.setTimeout = (callback, milliseconds) => {
  if (!isBetweenAttempts) return setRealTimeout(callback, milliseconds);
  isBetweenAttempts = false;
  delays.push(milliseconds / 1000);
  return setRealTimeout(callback, 0);
};
await transport.retryRequest(url, Infinity, async () => {
  if (delays.length < 2)
    await transport.sendRequest(url, {}).finally(() => (isBetweenAttempts = true));
});
console.log(JSON.stringify(delays));
