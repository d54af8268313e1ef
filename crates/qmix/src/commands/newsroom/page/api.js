// Requests to `qmix newsroom serve`.

import { fetchVerified } from "./request.js";

/**
 * @typedef {object} Tip See `describe_tip` in tip_api.rs.
 * @property {number} sequence
 * @property {string} tip_id
 * @property {number} missing_part_count
 */

/**
 * @typedef {object} Thread See `get_thread` in thread_api.rs.
 * @property {string} digest
 * @property {boolean} is_key_replaced
 * @property {number} tip_count
 * @property {Tip[]} tips
 * @property {{ reply_id: number, state: string }[]} replies
 * @property {number} reply_quota
 */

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

/**
 * Throws unless the response is successful. The error's `cause` is then the HTTP status.
 * @param {string} path
 * @param {{ method?: string, query?: object, body?: object, signal?: AbortSignal }} [request]
 */
export async function requestApi(path, { query, body, ...options } = {}) {
  const headers = { "content-type": "application/json" };
  const response = await fetchVerified(buildUrl(path, query), { ...options, headers, body: JSON.stringify(body) });
  if (!response.ok) throw new Error(await response.text(), { cause: response.status });
  return response;
}
