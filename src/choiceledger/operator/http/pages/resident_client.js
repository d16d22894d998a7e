// Signs a resident's requests and sends them to the operators. Only the public key and signatures
// leave the browser: the seed is in the URL's fragment, which browsers do not send.

const REQUEST_TIMEOUT_MS = 9000;
const HEDGE_DELAY_MS = 700;
const NO_EFFECT_CODES = ["refused", "rate_limited"];
const UNKNOWN_EFFECT_CODES = ["unconfirmed", "internal"];
// WebCrypto imports an Ed25519 seed only inside this PKCS #8 structure (RFC 8410).
const PKCS8_PREFIX = [48, 46, 2, 1, 0, 48, 5, 6, 3, 43, 101, 112, 4, 34, 4, 32];

export class RequestError extends Error {
  constructor(code, message = code) {
    super(message);
    this.code = code;
  }
}

const encodeBase64 = (bytes) => btoa(Array.from(bytes, (b) => String.fromCharCode(b)).join(""));

const decodeBase64Url = (text) =>
  Uint8Array.from(atob(text.replaceAll("-", "+").replaceAll("_", "/")), (c) => c.charCodeAt(0));

export class ResidentClient {
  #key;
  #publicKey;
  #ledgerId;
  #origins;
  #clockOffsetMs;

  static async create(encodedSeed, directory) {
    if (!/^[\w-]{43}$/.test(encodedSeed)) throw new RequestError("invalid_link");
    const pkcs8 = Uint8Array.of(...PKCS8_PREFIX, ...decodeBase64Url(encodedSeed));
    const client = new ResidentClient();
    try {
      client.#key = await crypto.subtle.importKey("pkcs8", pkcs8, "Ed25519", true, ["sign"]);
    } catch {
      throw new RequestError("unsupported_browser");
    }
    const { x } = await crypto.subtle.exportKey("jwk", client.#key);
    client.#publicKey = encodeBase64(decodeBase64Url(x));
    client.#ledgerId = directory.ledger_id;
    client.#origins = [...new Set([location.origin, ...listOrigins(directory)])];
    client.#clockOffsetMs = directory.time_ms - Date.now();
    return client;
  }

  readRecord() {
    const time_ms = Date.now() + this.#clockOffsetMs;
    return this.#sendRequest("record", { action: "read", time_ms });
  }

  revokeConsent() {
    return this.#sendRequest("revoke", { action: "revoke", request_id: crypto.randomUUID() });
  }

  grantConsent(rule, replacesVersion) {
    return this.#sendRequest("grant", {
      action: "grant",
      request_id: crypto.randomUUID(),
      ledger_id: this.#ledgerId,
      replaces_version: replacesVersion,
      rule,
    });
  }

  // Resolves to a receipt. Every operator gets the same bytes, so the request takes effect once.
  async #sendRequest(routeName, request) {
    const message = new TextEncoder().encode(JSON.stringify(request));
    const signature = await crypto.subtle.sign("Ed25519", this.#key, message);
    const body = JSON.stringify({
      public_key: this.#publicKey,
      message: encodeBase64(message),
      signature: encodeBase64(new Uint8Array(signature)),
    });
    const { origin, reply } = await tryOperators(this.#origins, `/v1/resident/${routeName}`, body);
    this.#origins = [...new Set([origin, ...this.#origins])];
    if (reply.error) throw new RequestError(reply.error.code, reply.error.message);
    return reply;
  }
}

export const listOrigins = (directory) =>
  directory.addresses.map((address) => new URL(`https://${address}`).origin);

// Tries the next operator as soon as one fails or is slow. The first conclusive reply wins.
async function tryOperators(origins, path, body) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const attempts = [];
  let result = null;
  for (const origin of origins) {
    const attempt = postRequest(origin + path, body, signal).then((reply) => {
      const code = reply.error?.code;
      if ([...NO_EFFECT_CODES, ...UNKNOWN_EFFECT_CODES].includes(code)) throw new RequestError(code);
      return (result ??= { origin, reply });
    });
    attempts.push(attempt);
    const delay = new Promise((resolve) => setTimeout(resolve, HEDGE_DELAY_MS));
    await Promise.race([Promise.any(attempts), attempt, delay]).catch(() => {});
    if (result || signal.aborted) break;
  }
  try {
    return await Promise.any(attempts);
  } catch ({ errors }) {
    // fetch does not say whether a failed request was delivered, so a failure may have had effect.
    const isRefused = errors.every((error) => NO_EFFECT_CODES.includes(error.code));
    throw new RequestError(isRefused ? "refused" : "unconfirmed");
  }
}

async function postRequest(url, body, signal) {
  // A string body is text/plain, which needs no CORS preflight.
  const response = await fetch(url, { method: "POST", body, signal });
  return response.json();
}
