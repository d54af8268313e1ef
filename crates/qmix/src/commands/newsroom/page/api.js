// Requests to `qmix newsroom serve`.

import { fetchVerified } from "./request.js";

/** Identifies the process whose tips the page shows. Any other process refuses its requests. */
let session = "";

/** Returns whether `newSession` differs from the previous one. */
export function switchSession(newSession) {
  const isChanged = session !== newSession;
  session = newSession;
  return isChanged;
}

export function buildUrl(path, query = {}) {
  return `api/${path}?${new URLSearchParams({ ...query, session })}`;
}

/** Throws unless the response is successful. The error's `cause` is then the HTTP status. */
export async function requestApi(path, { query, body, ...options } = {}) {
  const headers = { "content-type": "application/json" };
  const response = await fetchVerified(buildUrl(path, query), { ...options, headers, body: JSON.stringify(body) });
  if (!response.ok) throw new Error(await response.text(), { cause: response.status });
  return response;
}
