// A rookfl device client on fetch and Web Crypto. It implements docs/protocol.md.

import { Download, computeSpeed, formatHex } from "./download.mjs";
import { ENCODINGS, decodeModel, encodeUpdate } from "./encodings.mjs";
import { Prefetcher } from "./prefetch.mjs";
import { checkReleaseSignature } from "./releases.mjs";
import { DeviceRefusal, checkSafety } from "./secure/descriptor.mjs";
import { encodeSlice } from "./secure/slices.mjs";
import { createSlotState, waitForSlot } from "./slots.mjs";
import {
  RequestError,
  Transport,
  checkStatus,
  getMonotonicSeconds,
  readHeldReply,
  sleepSeconds,
} from "./transport.mjs";
import { overrideSettings, planFullWork, planWork } from "./work_plan.mjs";

// fetch reports no upload progress. A slow upload is interrupted after this time, and resumes.
const UPLOAD_TIMEOUT_SECONDS = 30;
// How long after the round's deadline an unknown outcome is still queried.
const STATUS_GRACE_SECONDS = 60;
const HOLD_SECONDS = 50;
const CONTROL_PREFIX = "rookfl.control/";
const SCORES_UPDATE_ID = "0".repeat(32);
// These refusals end one round. Any other one would recur in the next round, so it is thrown.
const ROUND_ERROR_CODES = [
  "stale_base",
  "round_abandoned",
  "already_submitted",
  "update_aborted",
  "not_found",
  "outlier_update",
  "invalid_ticket",
  "outcome_expired",
];
// After a refusal with one of these, no earlier request with the update ID is counted.
const CONCLUSIVE_STATUSES = [409, 422];
const CHECK_IN_STATUSES = ["rejected", "pending", "invited", "assigned"];
const UPDATE_STATUSES = ["accepted", "aborted", "missing"];
const MAX_MODEL_READ_COUNT = 3;

function checkMinimum(name, value, minimum) {
  if (value >= minimum) return;
  const message = `the reply has ${name} ${value}; expected at least ${minimum}`;
  throw new RequestError({ code: "version_behind", message, retryable: true });
}

/** Returns `status` if it is the receipt of `updateId`, and otherwise throws the refusal. */
function matchReceipt(status, updateId) {
  if (status.status === "accepted" && status.update_id === updateId) return status;
  const refusal =
    status.status === "accepted"
      ? { code: "already_submitted", message: `the round counts update ${status.update_id}` }
      : (status.refusal ?? { code: "update_aborted", message: "the assignment was aborted" });
  throw new RequestError({ ...refusal, retryable: false }, 0, 409);
}

function drawRetryTime({ min_seconds: min, max_seconds: max }) {
  return getMonotonicSeconds() + min + Math.random() * (max - min);
}

/** Returns the tensors that a device trains. A job's control variates are not among them. */
function removeControls(model) {
  return new Map([...model].filter(([name]) => !name.startsWith(CONTROL_PREFIX)));
}

/** Returns `trained` minus `base`, with dtype F32 for every tensor that is not frozen. */
export function computeDelta(base, trained, frozenNames) {
  const delta = new Map();
  for (const [name, { shape, values: baseValues }] of base) {
    if (frozenNames.has(name)) continue;
    const trainedValues = name.startsWith(CONTROL_PREFIX) ? baseValues : trained.get(name)?.values;
    if (trainedValues?.length !== baseValues.length) {
      throw new TypeError(
        `trained tensor "${name}" has ${trainedValues?.length ?? "no"} values; ` +
          `expected ${baseValues.length}`,
      );
    }
    const values = new Float32Array(baseValues.length);
    // 64-bit integers are BigInts: subtract first, so that a large counter keeps a small delta.
    for (let index = 0; index < values.length; index++) {
      values[index] = Number(trainedValues[index] - baseValues[index]);
    }
    delta.set(name, { dtype: "F32", shape, values });
  }
  return delta;
}

/** Returns the metrics that the job collects. No other value may leave the device. */
function selectMetrics(metrics, assignment) {
  const reportedMetrics = Object.entries(metrics ?? {}).filter(
    ([name, value]) =>
      assignment.metrics.includes(name) &&
      // JSON has null for a non-finite value, which the job then counts as invalid.
      (Number.isFinite(value) || (typeof value === "number" && assignment.metric_ranges?.[name])),
  );
  return Object.fromEntries(reportedMetrics);
}

export class DeviceClient {
  #transport;
  #jobId;
  #jobPath;
  #profile;
  #appVersion;
  #prefetcher;
  #linkSpeeds;
  #followsPlan;
  #secureDevice;
  #releaseKeys;
  // False from a timeout until the wait ends, because a proxy may buffer held responses.
  #allowsHold = true;

  /** Save `client.state` for each job, and pass it as `state` after the app restarts. */
  constructor({ entryUrls, jobId, token, state, secureDevice, ...profile }) {
    const { locale, linkClass, attributes, encodings = [...ENCODINGS, "difference"] } = profile;
    this.#transport = new Transport(entryUrls, token);
    this.#jobId = jobId;
    this.#jobPath = `/v1/jobs/${encodeURIComponent(jobId)}`;
    this.#profile = { locale, link_class: linkClass, can_evaluate: true, attributes, encodings };
    if (secureDevice) this.#profile.encodings = [...encodings, "masked", "masked_exact"];
    this.#secureDevice = secureDevice;
    this.#releaseKeys = profile.releaseKeys ?? [];
    this.#profile.can_prefetch = profile.canPrefetch ?? true;
    this.#profile.other_job_ids = profile.otherJobIds ?? [];
    this.#appVersion = profile.appVersion ?? "";
    this.#prefetcher = new Prefetcher(this.#transport);
    this.#followsPlan = profile.followsPlan ?? false;
    // The app may change both at any time. The defaults come from the last round.
    this.exampleCount = profile.exampleCount;
    this.examplesPerSecond = profile.examplesPerSecond;
    // Only the app sees its idle periods (docs/protocol.md, "The ready report").
    this.interruptionRate = profile.interruptionRate;
    this.state = { highest_version: 0, highest_release: 0, completed_round_id: 0, ...state };
    this.state.routed_round_ids ??= {};
  }

  /**
   * Yields the outcome of each round that selects this device, until the job finishes.
   *
   * `train(model, assignment)` returns `{model, exampleCount, metrics}`, or null to abort.
   * With `otherJobIds`, `assignment.entry_job_id` tells which of the named jobs it is for.
   * With `followsPlan`, `assignment.training` is fitted to the round's time budget.
   * If `assignment.evaluated_models` has items, it gets each one, and only its metrics are sent.
   * An outcome is the receipt, or has the status "aborted", "failed" or "unknown" (README.md).
   */
  async *runRounds(train) {
    for (let assignment; (assignment = await this.waitForAssignment());) {
      const retryTime = drawRetryTime(assignment.retry);
      yield await this.runRound(assignment, train);
      if (!this.state.slots) await sleepSeconds(retryTime - getMonotonicSeconds());
    }
  }

  /**
   * Returns an assignment with an added `deadline`, or null if the job has finished.
   * The app should then call again after `checkInSeconds`, because an evaluation may need it.
   */
  async waitForAssignment() {
    for (;;) {
      const jobIds = [this.#jobId, ...this.#profile.other_job_ids];
      const origin = await waitForSlot(this.state.slots, jobIds, this.#transport);
      const { highest_version, completed_round_id, routed_round_ids } = this.state;
      const message = {
        ...this.#profile,
        app_version: this.#appVersion,
        ...{ highest_version, completed_round_id, routed_round_ids },
        ...this.#prefetcher.getCheckInFields((invitation) => this.#getTrainingReport(invitation)),
      };
      let reply;
      try {
        reply = await this.#sendCheckIn(origin, message);
      } catch (error) {
        if (error.code !== "job_finished") throw error;
        this.checkInSeconds = error.checkInSeconds;
        return null;
      }
      if (["assigned", "rejected"].includes(reply.status)) {
        this.state.slots = createSlotState(reply, jobIds, this.#transport.entryUrls);
        this.#allowsHold = true;
      }
      if (reply.status === "assigned") {
        this.#linkSpeeds = this.#prefetcher.endInvitation();
        return { ...reply, deadline: getMonotonicSeconds() + reply.remaining_seconds };
      }
      if (reply.status === "invited" && (await this.#prefetcher.followInvitation(reply))) continue;
      if (reply.status === "rejected") this.#prefetcher.endInvitation();
      if (reply.retry && !reply.slots?.length)
        await sleepSeconds(drawRetryTime(reply.retry) - getMonotonicSeconds());
    }
  }

  async runRound(assignment, train) {
    // Gets the `updateId` once the upload starts, and whether it `mayBeCounted`.
    const upload = {};
    try {
      const secure = await this.#secureDevice?.checkAssignment(assignment);
      checkSafety(
        secure || !assignment.secure,
        "the job uses secure aggregation, and secureDevice is not set",
      );
      if (assignment.evaluated_models?.length)
        return await this.#scoreModels(assignment, train, upload);
      const file = assignment.quantized_model ?? assignment.model;
      const download = this.#prefetcher.takeDownload(file);
      const bytes = await download.fetchFile(assignment.deadline);
      const plan = this.#planWork(assignment, download);
      // `train` gets its own copy, which it may modify in place.
      const result = await this.#trainWithinBudget(train, decodeModel(bytes), assignment, plan);
      if (!result || result.exampleCount === 0) return await this.#declineAssignment(assignment);
      const frozenNames = new Set(assignment.frozen_tensors);
      const base = decodeModel(bytes);
      const delta = computeDelta(base, result.model, frozenNames);
      if (secure) {
        const update = await encodeSlice(secure, base, delta, result);
        return await this.#uploadReport(assignment, secure, update, result.exampleCount, upload);
      }
      const { upload_encoding: encoding, exact_tensors: exactNames } = assignment;
      const body = encodeUpdate(delta, encoding, exactNames, plan.rowFraction);
      return await this.#uploadUpdate(assignment, body, result, upload);
    } catch (error) {
      // Without the abort, the round would wait for this device until its deadline.
      const reply = await this.#abortAssignment(assignment, error?.abortCause).catch(() => null);
      if (reply?.status === "accepted" && reply.update_id === upload.updateId) return reply;
      if (error instanceof DeviceRefusal)
        return { status: "failed", code: error.code, message: error.message };
      if (!(error instanceof RequestError)) throw error;
      if (!error.retryable && !ROUND_ERROR_CODES.includes(error.code)) throw error;
      const isRefused = !error.retryable && CONCLUSIVE_STATUSES.includes(error.status);
      const isUnknown = upload.mayBeCounted && !reply && !isRefused;
      return { status: isUnknown ? "unknown" : "failed", code: error.code };
    } finally {
      if (assignment.job_id === this.#jobId) this.state.completed_round_id = assignment.round_id;
      else this.#recordRoutedRound(assignment);
    }
  }

  /** Returns `{version, model}` for the job's latest version, in full precision. */
  async fetchLatestModel(timeoutSeconds = 300) {
    const deadline = getMonotonicSeconds() + timeoutSeconds;
    for (let readCount = 1; ; readCount++) {
      const path = `${this.#jobPath}/latest?highest_version=${this.state.highest_version}`;
      const file = await this.#retryJsonRequest(path, deadline, {}, (reply) =>
        this.#recordVersion(reply?.version),
      );
      try {
        const model = await this.downloadModel(file, deadline - getMonotonicSeconds());
        return { version: file.version, model };
      } catch (error) {
        // Later versions can replace the file during its download.
        if (error.code !== "not_found" || readCount === MAX_MODEL_READ_COUNT) throw error;
      }
    }
  }

  /** Returns `{release, model, artifacts}`. With `releaseKeys`, it checks their signature. */
  async getRelease(timeoutSeconds = 300) {
    const { locale, attributes } = this.#profile;
    const parameters = [
      ["highest_release", this.state.highest_release],
      ["locale", locale],
      ["app_version", this.#appVersion],
      ...Object.entries(attributes ?? {}).map(([name, value]) => [`attribute.${name}`, value]),
    ];
    const query = new URLSearchParams(parameters.filter(([, value]) => value != null));
    const path = `${this.#jobPath}/released?${query}`;
    const deadline = getMonotonicSeconds() + timeoutSeconds;
    return this.#retryJsonRequest(path, deadline, {}, async (reply) => {
      await checkReleaseSignature(reply ?? {}, this.#releaseKeys);
      checkMinimum("release", reply?.release, this.state.highest_release);
      this.state.highest_release = reply.release;
    });
  }

  /** Returns the verified bytes of a model or of a release's artifact. */
  downloadFile(file, timeoutSeconds = 300) {
    return new Download(this.#transport, file).fetchFile(getMonotonicSeconds() + timeoutSeconds);
  }

  /** Returns the tensors of a released or published model. */
  async downloadModel(file, timeoutSeconds = 300) {
    return removeControls(decodeModel(await this.downloadFile(file, timeoutSeconds)));
  }

  /** Keeps each named job's own round and its last routed round in `routed_round_ids`. */
  #recordRoutedRound({ job_id: jobId, round_id: roundId, entry_job_id: entryJobId }) {
    const namedIds = [this.#jobId, ...this.#profile.other_job_ids];
    const roundIds = { ...this.state.routed_round_ids, [jobId]: roundId };
    // By key of `routed_round_ids`: the named job through which that round was assigned.
    const entryIds = { ...this.state.entry_job_ids, [jobId]: entryJobId ?? this.#jobId };
    const replacedEntryId = entryIds[jobId] === jobId ? null : entryIds[jobId];
    let entries = Object.keys(roundIds)
      .map((key) => [key, entryIds[key] ?? key])
      .filter(([key, entryId]) => key === jobId || key === entryId || entryId !== replacedEntryId);
    if (entries.length >= 2 * namedIds.length)
      entries = entries.filter(([, entryId]) => namedIds.includes(entryId));
    this.state.entry_job_ids = Object.fromEntries(entries);
    this.state.routed_round_ids = Object.fromEntries(entries.map(([key]) => [key, roundIds[key]]));
  }

  #isOtherJob({ entry_job_id: jobId }) {
    return (jobId ?? this.#jobId) !== this.#jobId;
  }

  /** `work` is an invitation or an assignment. */
  #getTrainingReport(work) {
    const { last_training: last, other_last_training: others } = this.state;
    const known = this.#isOtherJob(work) ? {} : this;
    const measured = this.#isOtherJob(work) ? others?.[work.entry_job_id] : last;
    const speed = known.examplesPerSecond ?? measured?.examples_per_second;
    return {
      examples_per_second: speed,
      example_count: known.exampleCount ?? measured?.example_count,
      follows_plan: this.#followsPlan && speed != null,
      interruption_rate: work.asksExampleCount ? this.interruptionRate : undefined,
    };
  }

  #planWork(assignment, download) {
    const { budget_seconds: budgetSeconds, remaining_seconds, deadline } = assignment;
    const elapsedSeconds = remaining_seconds - (deadline - getMonotonicSeconds());
    const speeds = this.#linkSpeeds ?? { download_bytes_per_second: download.bytesPerSecond };
    return planWork(
      budgetSeconds == null ? null : budgetSeconds - elapsedSeconds,
      { ...speeds, ...(this.#followsPlan && this.#getTrainingReport(assignment)) },
      0,
      assignment.upload_size,
      assignment.training,
      assignment.row_fractions,
    );
  }

  async #trainWithinBudget(train, model, assignment, plan) {
    const startTime = getMonotonicSeconds();
    const training = overrideSettings(assignment.training, plan);
    const result = await train(removeControls(model), { ...assignment, training });
    if (Number.isSafeInteger(result?.exampleCount) && result.exampleCount > 0) {
      const trainedCount = planFullWork(result.exampleCount, training).exampleCount;
      const measured = {
        examples_per_second: computeSpeed(trainedCount, getMonotonicSeconds() - startTime),
        example_count: result.exampleCount,
      };
      if (!this.#isOtherJob(assignment)) this.state.last_training = measured;
      else (this.state.other_last_training ??= {})[assignment.entry_job_id] = measured;
    }
    return result;
  }

  async #scoreModels(assignment, train, upload) {
    const metrics = [];
    let exampleCount = 0;
    for (const file of assignment.evaluated_models) {
      const download = this.#prefetcher.takeDownload(file);
      const model = decodeModel(await download.fetchFile(assignment.deadline));
      let result = { exampleCount: 1 };
      try {
        result = await train(removeControls(model), assignment);
      } catch (error) {
        // The operator must learn of a model that does not load, and training must go on.
        console.error("cannot evaluate a model:", error);
      }
      metrics.push(result?.exampleCount ? selectMetrics(result.metrics, assignment) : {});
      exampleCount = Math.max(exampleCount, result?.exampleCount ?? 0);
    }
    // An abort after one declined model would hide that the device can use only the other.
    if (!exampleCount) return this.#declineAssignment(assignment);
    const body = new TextEncoder().encode(JSON.stringify({ metrics }));
    return this.#uploadUpdate(assignment, body, { exampleCount }, upload, SCORES_UPDATE_ID);
  }

  #recordVersion(version) {
    checkMinimum("version", version, this.state.highest_version);
    this.state.highest_version = version;
  }

  #sendCheckIn(origin, message) {
    const transport = this.#transport;
    const entryUrl = transport.getEntryUrl(`${origin}${this.#jobPath}/check-in`);
    const headers = { "Content-Type": "application/json" };
    const readBody = (response, resetTimeout) => {
      // Until its body ends, a held response stands for `pending`.
      transport.recordReply(true);
      return readHeldReply(response, resetTimeout);
    };
    return transport.retryRequest(entryUrl, Infinity, async (url) => {
      const body = JSON.stringify({ ...message, hold_seconds: this.#allowsHold ? HOLD_SECONDS : 0 });
      const request = { method: "POST", headers, body, readBody };
      const reply = await transport.sendRequest(url, request).catch((error) => {
        if (error.code === "timeout") this.#allowsHold = false;
        throw error;
      });
      checkStatus(reply, CHECK_IN_STATUSES);
      if (reply.status === "assigned" && reply.job_id === this.#jobId)
        this.#recordVersion(reply.model.version);
      transport.preferredOrigin = reply.status === "rejected" ? null : new URL(url).origin;
      transport.recordReply(reply.status !== "rejected");
      return reply;
    });
  }

  /** A retryable error of `checkReply(reply)` repeats the request. */
  #retryJsonRequest(pathOrUrl, deadline, request, checkReply) {
    const transport = this.#transport;
    return transport.retryRequest(transport.getEntryUrl(pathOrUrl), deadline, async (url) => {
      const reply = await transport.sendRequest(url, request);
      await checkReply(reply);
      return reply;
    });
  }

  async #uploadReport(assignment, secure, update, exampleCount, upload) {
    const { body, updateId } = await this.#secureDevice.maskUpdate(
      secure,
      update,
      this.#transport.token,
    );
    return this.#uploadUpdate(assignment, body, { exampleCount }, upload, updateId);
  }

  #uploadUpdate(assignment, body, { exampleCount, metrics }, upload, updateId) {
    updateId ??= formatHex(crypto.getRandomValues(new Uint8Array(16)));
    const ticketHeaders = { "Rookfl-Ticket": assignment.ticket };
    const headers = {
      ...ticketHeaders,
      "Rookfl-Update-Id": updateId,
      "Rookfl-Base-Version": assignment.model.version,
      "Rookfl-Base-Digest": assignment.model.digest,
      "Rookfl-App-Version": this.#appVersion,
      "Rookfl-Example-Count": exampleCount,
    };
    if (metrics) headers["Rookfl-Metrics"] = JSON.stringify(selectMetrics(metrics, assignment));
    upload.updateId = updateId;
    const deadline = assignment.deadline + STATUS_GRACE_SECONDS;
    return this.#transport.retryRequest(assignment.update_url, deadline, async (url) => {
      let offset = 0;
      if (upload.mayBeCounted) {
        const status = await this.#transport.sendRequest(url, { headers: ticketHeaders });
        checkStatus(status, UPDATE_STATUSES);
        if (status.status !== "missing") return matchReceipt(status, updateId);
        if (status.update_id === updateId) offset = status.received_size;
      }
      upload.mayBeCounted = true;
      const receipt = await this.#transport.sendRequest(url, {
        method: "PUT",
        headers: offset > 0 ? { ...headers, "Rookfl-Upload-Offset": offset } : headers,
        body: body.subarray(offset),
        timeoutSeconds: UPLOAD_TIMEOUT_SECONDS,
      });
      return checkStatus(receipt, ["accepted"]);
    });
  }

  /** The abort's reply may be the receipt of an earlier call, which is not this call's outcome. */
  async #declineAssignment(assignment) {
    await this.#abortAssignment(assignment);
    return { status: "aborted" };
  }

  #abortAssignment({ update_url: url, ticket, deadline }, cause) {
    const request = { method: "DELETE", headers: { "Rookfl-Ticket": ticket } };
    if (cause) request.headers["Rookfl-Abort-Cause"] = cause;
    const checkReply = (reply) => checkStatus(reply, UPDATE_STATUSES);
    return this.#retryJsonRequest(url, deadline, request, checkReply);
  }
}
