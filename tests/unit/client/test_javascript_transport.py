"""Redirects and failover in the transport of the JavaScript example."""

import json
import subprocess

from testkit.known_bugs import ROOT_DIRECTORY
from tests.programs import require_program

REDIRECT_PROGRAM = """
import { once } from "node:events";
import { createServer } from "node:http";
import { Transport } from "./transport.mjs";
const tickets = { proxy: [], target: [] };
async function startServer(name, status, headers) {
  const server = createServer((request, response) => {
    tickets[name].push(request.headers["rookfl-ticket"]);
    response.writeHead(status, { ...headers, Connection: "close" }).end("{}");
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${server.address().port}`;
}
const url = await startServer("proxy", 307, { Location: await startServer("target", 200) });
const options = { headers: { "Rookfl-Ticket": "ticket" } };
await new Transport([url], "token").sendRequest(url, options).catch(() => {});
console.log(JSON.stringify(tickets));
"""
FAILOVER_PROGRAM = """
import { RequestError, Transport } from "./transport.mjs";
const transport = new Transport(["http://a", "http://b"], "token");
const silentUrl = transport.entryUrls[1];
const origins = [];
await transport.retryRequest(`${silentUrl}/check-in`, Infinity, (url) => {
  if (origins.push(new URL(url).origin) === 1)
    throw new RequestError({ code: "timeout", message: "no reply", retryable: true });
});
console.log(JSON.stringify(origins));
"""


def run_javascript(source):
    command = [require_program("node"), "--input-type=module", "--eval", source]
    return json.loads(subprocess.check_output(command, cwd=ROOT_DIRECTORY / "examples/javascript"))


def test_ticket_is_not_sent_to_the_target_of_a_redirect():
    tickets = run_javascript(REDIRECT_PROGRAM)
    assert tickets["proxy"] == ["ticket"]
    assert tickets["target"] == []


def test_failover_after_a_timeout_selects_another_origin():
    first_origin, second_origin = run_javascript(FAILOVER_PROGRAM)
    assert second_origin != first_origin
