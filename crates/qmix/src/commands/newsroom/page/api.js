// Requests to `qmix newsroom serve`.

import { fetchVerified } from "./request.js";

/**
 * @typedef {object} Tip See `describe_tip` in tip_api.rs.
 * @property {number} sequence
 * @property {number} first_sequence
 * @property {string} tip_id
 * @property {string} text
 * @property {number} missing_part_count
 */

/**
 * @typedef {object} Thread See `get_thread` in thread_api.rs.
 * @property {number} thread_id
 * @property {string} digest
 * @property {number} sequence The tip by which it was requested.
 * @property {number} last_reply_id
 * @property {number} max_reply_bytes
 * @property {boolean} [is_deleted] Set by the page.
 * @property {boolean} is_key_replaced
 * @property {number} tip_count
 * @property {Tip[]} tips
 * @property {{ reply_id: number, after_sequence: number, state: string }[]} replies
 * @property {number} max_readable_reply_count
 */

/** Identifies the process whose tips the page shows. Any other process refuses its requests. */
let session = "";

export function getSession() {
  return session;
}

export function switchSession(newSession) {
  session = newSession;
}

export function buildUrl(path, query = {}) {
  return `api/${path}?${new URLSearchParams({ ...query, session: query.session ?? session })}`;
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

/**
 * @param {{ thread_id: number, digest: string }} thread
 * @returns {Promise<number | null>} The sequence of one of its tips, unless all have been deleted.
 */
export async function findThreadTip({ thread_id, digest }) {
  return (await requestApi(`thread-tips/${thread_id}`, { query: { digest } })).json();
}
