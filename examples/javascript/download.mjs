// The resumable download of one model file or of its difference, which also measures the link.

import { decryptBytes } from "./cdn.mjs";
import { applyDifference } from "./differences.mjs";
import { RequestError, getMonotonicSeconds } from "./transport.mjs";

// Jitter in the latency must not make a short transfer look instant.
const MIN_TRANSFER_FRACTION = 1 / 8;

export function formatHex(bytes) {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

export function estimateTransferSeconds(elapsedSeconds, latencySeconds) {
  return Math.max(elapsedSeconds - latencySeconds, MIN_TRANSFER_FRACTION * elapsedSeconds);
}

/** Returns a speed within the bounds of a ready report. */
export function computeSpeed(count, seconds) {
  return Math.min(Math.max(count / seconds, 1e-3), 1e12);
}

async function computeDigest(bytes) {
  return formatHex(new Uint8Array(await crypto.subtle.digest("SHA-256", bytes)));
}

export class Download {
  #transport;
  // `file` or its difference, and the bytes of that.
  #source;
  #bytes;
  #baseBytes;
  #fileBytes;
  #offset = 0;
  #measuredSize = 0;
  #measuredSeconds = 0;
  latencySeconds = Infinity;

  /** `base` is `{digest, bytes}` of the last complete file, if any. */
  constructor(transport, file, base) {
    this.#transport = transport;
    this.file = file;
    const baseDigest = file.difference?.base_digest;
    const hasBase = baseDigest === null || (baseDigest && baseDigest === base?.digest);
    this.#baseBytes = hasBase && baseDigest ? base.bytes : null;
    this.#selectSource(hasBase ? file.difference : file);
  }

  /** Takes the URLs of `file`, which has the same digest and may come from another aggregator. */
  replaceFile(file) {
    this.file = file;
    const sources = [file, file.difference];
    this.#source = sources.find((item) => item?.digest === this.#source.digest) ?? this.#source;
  }

  get remainingSize() {
    return this.#source.size - this.#offset;
  }

  get bytesPerSecond() {
    return this.#measuredSize ? computeSpeed(this.#measuredSize, this.#measuredSeconds) : undefined;
  }

  /** Returns the verified bytes. */
  async fetchFile(deadline) {
    this.#fileBytes ??= await this.#runWithFallback(async () => {
      await this.#fetchSource(deadline);
      if (this.#source.digest === this.file.digest) return this.#bytes;
      const { size, digest } = this.file;
      const bytes = await applyDifference(this.#bytes, this.#baseBytes, size);
      if ((await computeDigest(bytes)) === digest) return bytes;
      throw new RangeError(`the difference does not give the digest ${digest}`);
    });
    return this.#fileBytes;
  }

  /** Fetches the next `size` bytes, or the last ones again. */
  fetchRange(size, deadline) {
    return this.#runWithFallback(() => {
      // The range is unverified, so it must not overwrite `#fileBytes`.
      if (this.#bytes === this.#fileBytes) this.#bytes = this.#bytes.slice();
      this.#offset = Math.max(0, Math.min(this.#offset, this.#source.size - size));
      const endOffset = Math.min(this.#offset + size, this.#source.size);
      return this.#fetchBytes(endOffset, deadline, () => {});
    });
  }

  /** Repeats `action` on the whole file if the difference is refused or wrong. */
  async #runWithFallback(action) {
    try {
      return await action();
    } catch (error) {
      if (error.retryable || this.#source.digest === this.file.digest) throw error;
      this.#selectSource(this.file);
      return action();
    }
  }

  #selectSource(source) {
    [this.#source, this.#bytes, this.#offset] = [source, new Uint8Array(source.size), 0];
  }

  #fetchSource(deadline) {
    const { size, digest } = this.#source;
    return this.#fetchBytes(size, deadline, async () => {
      const actualDigest = await computeDigest(this.#bytes);
      if (actualDigest === digest) return;
      this.#offset = 0;
      const message = `the download has digest ${actualDigest}; expected ${digest}`;
      throw new RequestError({ code: "wrong_digest", message, retryable: true });
    });
  }

  /** Tries the CDN, and then the aggregators. `checkBytes` throws if the bytes are wrong. */
  async #fetchBytes(endOffset, deadline, checkBytes) {
    const sendRequest = (sender, url, key) => {
      const range = `bytes=${this.#offset}-${endOffset < this.#source.size ? endOffset - 1 : ""}`;
      const startTime = getMonotonicSeconds();
      return sender.sendRequest(url, {
        headers: range === "bytes=0-" ? {} : { Range: range },
        readBody: async (response, resetTimeout) => {
          await this.#appendBytes(response, resetTimeout, startTime, key);
          await checkBytes();
          return true;
        },
      });
    };
    const { cdn, url: firstUrl } = this.#source;
    const isMissing = () => this.#offset < endOffset;
    if (cdn && isMissing() && (await sendRequest(this.#transport.cdn, cdn.url, cdn.key))) return;
    await this.#transport.retryRequest(firstUrl, deadline, (url) =>
      isMissing() ? sendRequest(this.#transport, url) : checkBytes(),
    );
  }

  /** The bytes are decrypted with `key`, so an aggregator can continue a CDN's download. */
  async #appendBytes(response, resetTimeout, startTime, key) {
    const latencySeconds = getMonotonicSeconds() - startTime;
    this.latencySeconds = Math.min(this.latencySeconds, latencySeconds);
    // A proxy may ignore Range and send the whole file.
    if (response.status !== 206) this.#offset = 0;
    const [reader, firstOffset] = [response.body.getReader(), this.#offset];
    try {
      for (let chunk; !(chunk = await reader.read()).done; resetTimeout(chunk.value.length)) {
        this.#bytes.set(chunk.value, this.#offset);
        this.#offset += chunk.value.length;
        this.#measuredSize += chunk.value.length;
      }
    } finally {
      const elapsedSeconds = getMonotonicSeconds() - startTime;
      this.#measuredSeconds += estimateTransferSeconds(elapsedSeconds, latencySeconds);
      const received = this.#bytes.subarray(firstOffset, this.#offset);
      if (key) await decryptBytes(key, firstOffset, received);
    }
  }
}
