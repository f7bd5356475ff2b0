// Requests to a CDN, which gets no token and one attempt (docs/protocol.md, "CDN").

// The rest of a round's time is left for an aggregator.
const TIMEOUT_SECONDS = 3;
const FAILURE_DELAY_SECONDS = 600;
// Of a body, in each `TIMEOUT_SECONDS`. An aggregator continues a slower one.
const MIN_PROGRESS_SIZE = 96 * 1024;
const BLOCK_SIZE = 16;

/** Decrypts `bytes` in place. They start at byte `offset` of the file with the hexadecimal `key`. */
export async function decryptBytes(key, offset, bytes) {
  const keyBytes = Uint8Array.from(key.match(/../g), (digits) => parseInt(digits, 16));
  const cipherKey = await crypto.subtle.importKey("raw", keyBytes, "AES-CTR", false, ["decrypt"]);
  const counter = new Uint8Array(BLOCK_SIZE);
  new DataView(counter.buffer).setBigUint64(8, BigInt(Math.floor(offset / BLOCK_SIZE)));
  const padded = new Uint8Array((offset % BLOCK_SIZE) + bytes.length);
  padded.set(bytes, offset % BLOCK_SIZE);
  const algorithm = { name: "AES-CTR", counter, length: 64 };
  const plaintext = await crypto.subtle.decrypt(algorithm, cipherKey, padded);
  bytes.set(new Uint8Array(plaintext, offset % BLOCK_SIZE));
}

export class Cdn {
  #retryTime = -Infinity;

  /**
   * Sends a GET and returns `readBody(response, resetTimeout)`, or undefined after a failure.
   * `resetTimeout` takes the size of each chunk.
   * An exception of `readBody` is a failure too.
   */
  async sendRequest(url, { headers, readBody }) {
    if (performance.now() < this.#retryTime) return undefined;
    const controller = new AbortController();
    let [timer, progressSize] = [undefined, 0];
    const resetTimeout = (size = MIN_PROGRESS_SIZE) => {
      if ((progressSize += size) < MIN_PROGRESS_SIZE) return;
      progressSize = 0;
      clearTimeout(timer);
      timer = setTimeout(() => controller.abort(), TIMEOUT_SECONDS * 1000);
    };
    try {
      resetTimeout();
      const options = { headers, credentials: "omit", redirect: "error" };
      const response = await fetch(url, { ...options, signal: controller.signal });
      // An error's body and `Retry-After` say nothing about the aggregators.
      if (![200, 206].includes(response.status)) throw new Error(`status ${response.status}`);
      resetTimeout();
      return await readBody(response, resetTimeout);
    } catch {
      controller.abort();
      this.#retryTime = performance.now() + 1000 * FAILURE_DELAY_SECONDS;
      return undefined;
    } finally {
      clearTimeout(timer);
    }
  }
}
