// Requests to `qmix source serve`.

import { fetchVerified } from "./request.js";

/** A suspended program accepts connections and never answers. The polls report that, and other requests wait. */
const GET_TIMEOUT_MS = 3000;

/** The program has refused the request, with the HTTP status in `cause`. After any other error, its outcome is unknown. */
export class RefusalError extends Error {
  /** @type {number | null} The number of the listed tip that a refused one repeats, or 0 for a tip of another process. */
  repeatedTipNumber = null;
}

export async function requestApi(method, path, body) {
  const options = { method, headers: { "content-type": "application/json" }, body: JSON.stringify(body) };
  const signal = method === "GET" ? AbortSignal.timeout(GET_TIMEOUT_MS) : null;
  const response = await fetchVerified(`api/${path}`, { ...options, signal });
  if (!response.ok) {
    const error = new RefusalError(await response.text(), { cause: response.status });
    if (response.headers.has("qmix-repeated-tip")) error.repeatedTipNumber = Number(response.headers.get("qmix-repeated-tip"));
    throw error;
  }
  return response.status === 204 ? null : response.json();
}

/** Returns the end of a sentence that explains an error of `requestApi`. */
export function describeError(error) {
  return error instanceof RefusalError ? error.message.replace(/[^?]$/, "$&.") : "the program did not answer.";
}
