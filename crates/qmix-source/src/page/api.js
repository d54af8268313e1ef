// Requests to the router of `qmix-source-api`.

import { prepareRequest, PROGRAM } from "./edition.js";

/** The program has refused the request, with the HTTP status in `cause`. */
export class RefusalError extends Error {
  /** @type {string | null} The entry of the listed tip that a refused one repeats, or "" for a tip of another process. */
  originalName = null;
}

/** The request has not left the tab. */
export class NotSentError extends Error {}

/** After an error that is neither a `RefusalError` nor a `NotSentError`, the request's outcome is unknown. */
export async function requestApi(method, path, body) {
  const sendRequest = await prepareRequest(method, path, body).catch((cause) => {
    throw new NotSentError("the program is not running", { cause });
  });
  const response = await sendRequest();
  if (!response.ok) {
    const error = new RefusalError(await response.text(), { cause: response.status });
    error.originalName = response.headers.get("qmix-repeated-tip");
    throw error;
  }
  return response.status === 204 ? null : response.json();
}

/** @param {unknown} error */
export const isOutcomeKnown = (error) => error instanceof RefusalError || error instanceof NotSentError;

/** Returns the end of a sentence that explains an error of `requestApi`. */
export function describeError(error) {
  return isOutcomeKnown(error) ? error.message.replace(/[^?]$/, "$&.") : `${PROGRAM} did not answer.`;
}
