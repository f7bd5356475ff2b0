// HTTP for a device: authentication, timeouts, error replies, backoff and entry URL failover.

import { Cdn } from "./cdn.mjs";

const IDLE_TIMEOUT_SECONDS = 12;
const MIN_TIMEOUT_SECONDS = 2;
const MAX_BACKOFF_SECONDS = 5;
const MIN_OVERLOAD_BACKOFF_SECONDS = 5;
const MAX_OVERLOAD_BACKOFF_SECONDS = 300;
const REFUSED_BACKOFF_SECONDS = 120;
const MAX_AWAITED_BACKOFF_SECONDS = 10;
/** A round may wait this long for a device. After it, a check-in is a first contact again. */
const AWAITED_SECONDS = 60;
const MAX_RETRY_AFTER_SECONDS = 3600;
const OVERLOAD_CODES = ["timeout", "overloaded"];

/** An error reply, or a failure without one. If `retryable`, the request may have taken effect. */
export class RequestError extends Error {
  constructor(
    { code, message, retryable, url, check_in_seconds: checkInSeconds },
    retryAfterSeconds = 0,
    status = 0,
  ) {
    super(`${code}: ${message}`);
    Object.assign(this, { code, retryable, url, retryAfterSeconds, checkInSeconds, status });
  }
}

export const getMonotonicSeconds = () => performance.now() / 1000;

export function sleepSeconds(seconds) {
  return new Promise((resolve) => setTimeout(resolve, Math.max(0, seconds) * 1000));
}

async function readError(response) {
  const { headers, status } = response;
  const delaySeconds = Math.min(Number(headers.get("Retry-After")) || 0, MAX_RETRY_AFTER_SECONDS);
  const reply = await response.json().catch(() => null);
  if (typeof reply?.retryable === "boolean") return new RequestError(reply, delaySeconds, status);
  // Only an aggregator's refusal is final. Another entry URL may have a working proxy.
  const message = `status ${status} without an error body`;
  return new RequestError({ code: "http_error", message, retryable: true }, delaySeconds, status);
}

/** Reads a reply that white space may precede. An error after the head has only its body. */
export async function readHeldReply(response, resetTimeout) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  for (let chunk; !(chunk = await reader.read()).done; resetTimeout()) text += chunk.value;
  const reply = JSON.parse(text);
  if (typeof reply?.retryable === "boolean") throw new RequestError(reply);
  return reply;
}

/** A proxy can answer with status 200 and JSON of its own. */
export function checkStatus(reply, statuses) {
  if (statuses.includes(reply?.status)) return reply;
  const message = `the reply has the status ${reply?.status}; expected one of ${statuses}`;
  throw new RequestError({ code: "http_error", message, retryable: true });
}

function classifyFailure(url, error, isAborted, elapsedSeconds) {
  if (isAborted) return "timeout";
  if (elapsedSeconds < MIN_TIMEOUT_SECONDS) return "connection_failed";
  // Node gives this cause for a closed handshake. A browser gives none.
  return url.startsWith("https:") && error.cause?.code === "ECONNRESET" ? "overloaded" : "timeout";
}

export class Transport {
  #entryIndex = 0;
  /** The origin to which a check-in was redirected. It replaces the entry URLs until it fails. */
  preferredOrigin = null;
  #replyTime = -Infinity;
  #isSelected = false;
  cdn = new Cdn();

  constructor(entryUrls, token) {
    // Neighbors in the app's list often share a site, and so fail together.
    const ranks = new Map(entryUrls.map((url) => [url, Math.random()]));
    this.entryUrls = [...entryUrls].sort((a, b) => ranks.get(a) - ranks.get(b));
    this.token = token.trim();
  }

  /** Call for each reply to a check-in. `isSelected` is false for a rejection. */
  recordReply(isSelected) {
    this.#replyTime = getMonotonicSeconds();
    this.#isSelected = isSelected;
  }

  getEntryUrl(path) {
    const entryUrl = new URL(this.preferredOrigin ?? this.entryUrls[this.#entryIndex]);
    const url = new URL(path, entryUrl);
    // A misconfigured node must not make the client send its token without TLS.
    const isDowngrade = entryUrl.protocol === "https:" && url.protocol !== "https:";
    return (isDowngrade ? new URL(entryUrl.origin + url.pathname + url.search) : url).href;
  }

  /**
   * Sends one request and returns `readBody(response, resetTimeout)`, by default the JSON reply.
   * Every failure is a RequestError.
   */
  async sendRequest(url, options) {
    const { headers, timeoutSeconds = IDLE_TIMEOUT_SECONDS, readBody, ...request } = options;
    const controller = new AbortController();
    const init = { ...request, headers: { ...headers, Authorization: `Bearer ${this.token}` } };
    // Built outside the try block: an invalid header value must not look like a network failure.
    // Servers never redirect, and a proxy's redirect could send the ticket or the update anywhere.
    const httpRequest = new Request(url, { ...init, redirect: "manual" });
    const startTime = getMonotonicSeconds();
    let timer;
    const resetTimeout = () => {
      clearTimeout(timer);
      timer = setTimeout(() => controller.abort(), timeoutSeconds * 1000);
    };
    try {
      resetTimeout();
      const response = await fetch(httpRequest, { signal: controller.signal });
      if (!response.ok) throw await readError(response);
      return await (readBody ? readBody(response, resetTimeout) : response.json());
    } catch (error) {
      if (error instanceof RequestError) throw error;
      const elapsedSeconds = getMonotonicSeconds() - startTime;
      const code = classifyFailure(
        httpRequest.url,
        error,
        controller.signal.aborted,
        elapsedSeconds,
      );
      throw new RequestError({ code, message: (error.cause ?? error).message, retryable: true });
    } finally {
      clearTimeout(timer);
    }
  }

  /** Calls `attempt(url)` until it returns, fails permanently or `deadline` passes. */
  async retryRequest(firstUrl, deadline, attempt) {
    let url = this.getEntryUrl(firstUrl);
    let [timeoutCount, bound] = [0, 0];
    for (let failureCount = 0; ; failureCount++) {
      try {
        return await attempt(url);
      } catch (error) {
        if (!error.retryable || getMonotonicSeconds() + error.retryAfterSeconds > deadline)
          throw error;
        timeoutCount = OVERLOAD_CODES.includes(error.code) ? timeoutCount + 1 : 0;
        // One dead aggregator explains the first timeout. Only a check-in has no deadline.
        const isOverload =
          deadline === Infinity && (timeoutCount >= 2 || error.code === "overloaded");
        bound = isOverload
          ? this.#increaseOverloadBound(bound, error)
          : Math.min(MAX_BACKOFF_SECONDS, 0.1 * 2 ** failureCount);
        // A `url` can name a dead aggregator until its shard has moved, so it too is backed off.
        await sleepSeconds(Math.max(error.retryAfterSeconds, Math.random() * bound));
        url = error.url ? this.getEntryUrl(error.url) : this.#getFailoverUrl(url);
      }
    }
  }

  #increaseOverloadBound(bound, { code }) {
    const isFirstContact = getMonotonicSeconds() >= this.#replyTime + AWAITED_SECONDS;
    const isAwaited = this.#isSelected && !isFirstContact;
    // A full link loses the server's refusal, so a first contact's repeated timeout counts as one.
    const isRefused = code === "overloaded" || isFirstContact;
    const min = isRefused ? REFUSED_BACKOFF_SECONDS : MIN_OVERLOAD_BACKOFF_SECONDS;
    const max = isAwaited ? MAX_AWAITED_BACKOFF_SECONDS : MAX_OVERLOAD_BACKOFF_SECONDS;
    return Math.min(max, Math.max(min, 2 * bound));
  }

  #getFailoverUrl(url) {
    const { origin, pathname, search } = new URL(url);
    this.preferredOrigin = null;
    // `url` may come from a slot or a reply, so the next entry URL can have its origin.
    for (let count = 0; count < this.entryUrls.length; count++) {
      this.#entryIndex = (this.#entryIndex + 1) % this.entryUrls.length;
      if (new URL(this.entryUrls[this.#entryIndex]).origin !== origin) break;
    }
    return this.getEntryUrl(pathname + search);
  }
}
