// The signature of a release (docs/protocol.md, "Released version").

import { isSignatureValid, joinBytes, parseHex } from "./secure/cryptography.mjs";
import { RequestError } from "./transport.mjs";

/** Does nothing without `keys`. A reply without files needs no signature. */
export async function checkReleaseSignature(reply, keys) {
  const { model, artifacts = {}, signature } = reply;
  const names = Object.keys(artifacts).sort();
  if (!keys.length || !(model || names.length)) return;
  if (model && /^[0-9a-f]{128}$/.test(signature)) {
    const describeFile = (file) => `${file.digest} ${file.size}`;
    const lines = ["rookfl.release", reply.job_id, model.version, describeFile(model), names.length];
    lines.push(...names.map((name) => `${name} ${describeFile(artifacts[name])}`));
    const manifest = joinBytes(`${lines.join("\n")}\n`);
    for (const key of keys) {
      if (await isSignatureValid(parseHex(key), parseHex(signature), manifest)) return;
    }
  }
  const message = `release ${reply.job_release} has no signature by one of releaseKeys`;
  throw new RequestError({ code: "invalid_signature", message, retryable: true });
}
