// A device's key, the key holders that it trusts, and the reports that it may create.

import { KEY_SIZE, importPrivateKey, parseBase64 } from "./cryptography.mjs";
import { HOLDER_COUNT, checkSafety, verifyDescriptor } from "./descriptor.mjs";
import { createReport } from "./report.mjs";

const WORK_PLAN_KEYS = ["max_step_count", "batch_size"];

/** If the other devices were told to send zeros, the sum would be this device's values. */
function checkSettings(assignment, plan) {
  const tables = [assignment, plan].map(({ training }) => new Map(Object.entries(training ?? {})));
  const isCount = (value) => value === undefined || (typeof value === "number" && value >= 1);
  for (const key of tables.flatMap((table) => [...table.keys()])) {
    const values = tables.map((table) => table.get(key));
    checkSafety(
      values[0] === values[1] || (WORK_PLAN_KEYS.includes(key) && values.every(isCount)),
      `the training setting "${key}" differs from the descriptor's`,
    );
  }
  const [assigned, planned] = [assignment, plan].map(({ frozen_tensors: names }) =>
    JSON.stringify([...(names ?? [])].sort()),
  );
  checkSafety(assigned === planned, "frozen_tensors differs from the descriptor's");
}

/** Two released sums of one base could differ by one device, so it must be in at most one. */
function addAttempt(history, { attempt, attempt_keys: keys }) {
  const { job_id: jobId, round_id: _, ...base } = attempt;
  const counts = Object.fromEntries(keys.map((key) => [key.holder_index, key.endorsement_count]));
  const last = history[jobId];
  if (base.base_version <= last?.base_version) {
    checkSafety(
      base.base_version === last.base_version && base.base_digest === last.base_digest,
      `the device has reported on version ${last.base_version}; ` +
        `the assignment has an earlier or different base, version ${base.base_version}`,
    );
    checkSafety(
      Object.entries(last.endorsement_counts).every(
        ([index, count]) => (counts[index] ??= count) === count,
      ),
      `the device's report on version ${last.base_version} may be in a released sum`,
    );
  }
  return { ...history, [jobId]: { ...base, endorsement_counts: counts } };
}

export class SecureDevice {
  #privateKey;
  #pinnedKeys;
  #history;
  #saveHistory;

  /**
   * `privateKey` is 32 random bytes that the app keeps. `holderKeys` has each key holder's public
   * key in hexadecimal, or an array of them. The device then refuses every other assignment, also a
   * plain one. With null it accepts plain jobs, and the key holders that the servers name.
   * `saveHistory(history)` stores its argument durably, to be passed as `history` after a restart.
   */
  constructor({ privateKey, holderKeys, history = {}, saveHistory }) {
    const isKey = (key) => /^[0-9a-f]{64}$/i.test(key);
    if (
      holderKeys !== null &&
      !(holderKeys?.length === HOLDER_COUNT && holderKeys.flat().every(isKey))
    ) {
      throw new TypeError(
        `holderKeys is ${holderKeys}; expected null or ${HOLDER_COUNT} hexadecimal keys`,
      );
    }
    if (privateKey?.byteLength !== KEY_SIZE)
      throw new TypeError(`privateKey must have ${KEY_SIZE} bytes`);
    if (typeof saveHistory !== "function") throw new TypeError("saveHistory must be a function");
    this.#privateKey = importPrivateKey(privateKey);
    this.#pinnedKeys =
      holderKeys && holderKeys.map((keys) => [keys].flat().map((key) => key.toLowerCase()));
    this.#history = history;
    this.#saveHistory = saveHistory;
  }

  /** Returns the raw Ed25519 key that the backend puts into the `cnf` claim of the token. */
  async getPublicKey() {
    return parseBase64((await crypto.subtle.exportKey("jwk", await this.#privateKey)).x);
  }

  /** Returns `assignment.secure` with a verified descriptor, or null for an accepted plain one. */
  async checkAssignment({ secure, model, ...assignment }) {
    if (!secure) {
      const message = `holderKeys is set, and job "${assignment.job_id}" has no secure aggregation`;
      checkSafety(this.#pinnedKeys === null, message);
      return null;
    }
    checkSafety(!assignment.evaluated_models?.length, "secure aggregation has no evaluations");
    checkSafety(!secure.is_summed, "the device is in an earlier sum of the same model");
    const { attempt, slice_count: sliceCount } = secure.descriptor;
    checkSafety(
      attempt.job_id === assignment.job_id &&
        attempt.round_id === assignment.round_id &&
        attempt.base_version === model.version &&
        attempt.base_digest === model.digest,
      "the descriptor's job, round or base is not the assignment's",
    );
    checkSafety(
      Number.isInteger(secure.slice_index) &&
        secure.slice_index >= 0 &&
        secure.slice_index < sliceCount,
      `slice_index is ${secure.slice_index}; slice_count is ${sliceCount}`,
    );
    const descriptor = await verifyDescriptor(secure.descriptor, this.#pinnedKeys);
    checkSettings(assignment, JSON.parse(descriptor.plan));
    addAttempt(this.#history, descriptor);
    return { ...secure, descriptor };
  }

  /** Returns `{body, updateId}`. `secure` is the result of `checkAssignment`. */
  async maskUpdate(secure, update, token) {
    this.#history = addAttempt(this.#history, secure.descriptor);
    await this.#saveHistory(this.#history);
    return createReport(secure, update, token, await this.#privateKey);
  }
}
