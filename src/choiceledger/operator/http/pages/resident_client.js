// Signs a resident's requests and sends them to the operators. Only the public key and signatures
// leave the browser: the seed is in the URL's fragment, which browsers do not send.

export const REQUEST_TIMEOUT_MS = 9000;
const HEDGE_DELAY_MS = 700;
const RETRY_DELAY_MS = 500;
// An operator of an earlier release answers not_found on the newer routes.
const NO_EFFECT_CODES = ["refused", "rate_limited", "not_found"];
const UNKNOWN_EFFECT_CODES = ["unconfirmed", "internal"];
// WebCrypto imports an Ed25519 seed only inside this PKCS #8 structure (RFC 8410).
const PKCS8_PREFIX = [48, 46, 2, 1, 0, 48, 5, 6, 3, 43, 101, 112, 4, 34, 4, 32];

export class RequestError extends Error {
  constructor(code, message = code) {
    super(message);
    this.code = code;
  }
}

// Mail programs percent-encode the "#" of a link, wrap it, and include the text that follows it.
export const extractSeed = (link) =>
  link.match(/(?:#|%(?:25)*23)((?:\s*[\w-]){43})(?![\w-])/)?.[1].replace(/\s/g, "");

const encodeBase64 = (bytes) => btoa(Array.from(bytes, (b) => String.fromCharCode(b)).join(""));

const decodeBase64Url = (text) =>
  Uint8Array.from(atob(text.replaceAll("-", "+").replaceAll("_", "/")), (c) => c.charCodeAt(0));

const waitMs = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));

// Returns a version 7 UUID (RFC 9562), from which the record takes the time of a change.
function createRequestId(timeMs) {
  const time = timeMs.toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${crypto.randomUUID().slice(15)}`;
}

export class ResidentClient {
  #key;
  #publicKey;
  #ledgerId;
  #origins;
  #clockOffsetMs = 0;
  #clockRequest = null;

  static async create(encodedSeed, ledgerId, origins) {
    const pkcs8 = Uint8Array.of(...PKCS8_PREFIX, ...decodeBase64Url(encodedSeed));
    const client = new ResidentClient();
    client.#key = await crypto.subtle.importKey("pkcs8", pkcs8, "Ed25519", true, ["sign"]);
    const { x } = await crypto.subtle.exportKey("jwk", client.#key);
    client.#publicKey = encodeBase64(decodeBase64Url(x));
    client.#ledgerId = ledgerId;
    client.#origins = new Set(origins);
    return client;
  }

  get publicKey() {
    return this.#publicKey;
  }

  // The ledger's clock, once any read has succeeded. A phone's own may be wrong.
  getTimeMs() {
    return Date.now() + this.#clockOffsetMs;
  }

  // Without jobRange, the record covers every job.
  readRecord(jobRange = {}) {
    return this.#sendRead(`record?${new URLSearchParams(jobRange)}`);
  }

  readChoices() {
    return this.#sendRead("choices");
  }

  readReceipt(commitIndex) {
    return this.#sendRead(`receipt?commit_index=${commitIndex}`);
  }

  async revokeConsent() {
    await Promise.race([this.#synchronizeClock().catch(() => {}), waitMs(HEDGE_DELAY_MS)]);
    const request_id = createRequestId(this.getTimeMs());
    return this.#sendSigned("revoke", { action: "revoke", request_id });
  }

  grantConsent(rule, replacesVersion) {
    return this.#sendSigned("grant", {
      action: "grant",
      request_id: createRequestId(this.getTimeMs()),
      ledger_id: this.#ledgerId,
      replaces_version: replacesVersion,
      rule,
    });
  }

  // The time in the page itself is unusable, because the page may be a stored copy.
  async #synchronizeClock() {
    this.#clockRequest ??= this.#sendRequest("directory", {}).then(({ time_ms }) => {
      this.#clockOffsetMs = time_ms - Date.now();
    });
    try {
      await this.#clockRequest;
    } catch (error) {
      this.#clockRequest = null;
      throw error;
    }
  }

  async #sendRead(route, canRetry = true) {
    await this.#synchronizeClock();
    try {
      return await this.#sendSigned(route, { action: "read", time_ms: this.getTimeMs() });
    } catch (error) {
      if (error.code !== "forbidden" || !canRetry) throw error;
      // Either clock has been set since the offset was measured.
      this.#clockRequest = null;
      return this.#sendRead(route, false);
    }
  }

  // Every operator gets the same bytes, so the request takes effect once.
  async #sendSigned(route, request) {
    const message = new TextEncoder().encode(JSON.stringify(request));
    const signature = await crypto.subtle.sign("Ed25519", this.#key, message);
    // A string body is text/plain, which needs no CORS preflight.
    const body = JSON.stringify({
      public_key: this.#publicKey,
      message: encodeBase64(message),
      signature: encodeBase64(new Uint8Array(signature)),
    });
    return this.#sendRequest(route, { method: "POST", body });
  }

  async #sendRequest(route, options) {
    const { origin, reply } = await tryOperators(this.#origins, `/v1/resident/${route}`, options);
    this.#origins = new Set([origin, ...this.#origins]);
    if (reply.error) throw new RequestError(reply.error.code, reply.error.message);
    return reply;
  }
}

// Tries the next operator as soon as one fails or is slow. The first conclusive reply wins.
async function tryOperators(origins, path, options) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  let result = null;
  let mayHaveEffect = false;
  let hasReply = false;

  // An operator drops connections when many come from one address, so a failed one is repeated.
  async function tryOperator(origin, startNext) {
    while (!result && !signal.aborted) {
      const reply = await fetch(origin + path, { ...options, signal })
        .then((response) => response.json())
        .catch(() => null);
      const code = reply ? reply.error?.code : "unconfirmed"; // fetch hides whether it was delivered.
      hasReply ||= reply !== null;
      mayHaveEffect ||= UNKNOWN_EFFECT_CODES.includes(code);
      if (![...NO_EFFECT_CODES, ...UNKNOWN_EFFECT_CODES].includes(code)) result ??= { origin, reply };
      startNext();
      if (reply) break;
      await waitMs(RETRY_DELAY_MS);
    }
    if (!result) throw new RequestError("refused");
  }

  const timeout = new Promise((resolve) => signal.addEventListener("abort", resolve));
  const attempts = [];
  for (const origin of origins) {
    const failure = new Promise((resolve) => attempts.push(tryOperator(origin, resolve)));
    await Promise.race([Promise.any(attempts), failure, waitMs(HEDGE_DELAY_MS)]).catch(() => {});
    if (result || signal.aborted) break;
  }
  await Promise.race([Promise.any(attempts), timeout]).catch(() => {});
  if (result) return result;
  // If any operator replied, the fault is not in the resident's connection.
  const code = mayHaveEffect || signal.aborted ? "unconfirmed" : "refused";
  throw Object.assign(new RequestError(code), { isServiceDown: hasReply });
}
