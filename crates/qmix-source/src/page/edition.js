// What differs between the local program's page and the one for browsers. That one is built from the same files, but
// has its own edition.js and closing.js, in crates/qmix-web/src/page.

import { verifyServer } from "./request.js";

/** The name of whatever sends the packets. */
export const [PROGRAM, PROGRAM_CAPITALIZED] = ["the program", "The program"];

/** A suspended program accepts connections and never answers. The polls report that, and other requests wait. */
const GET_TIMEOUT_MS = 3000;

/**
 * Returns a function that sends the request. It throws if the request cannot leave the tab.
 * @param {string} method @param {string} path @param {unknown} body
 */
export async function prepareRequest(method, path, body) {
  const signal = method === "GET" ? AbortSignal.timeout(GET_TIMEOUT_MS) : null;
  await verifyServer(signal);
  return () => fetch(`api/${path}`, { method, headers: { "content-type": "application/json" }, body: JSON.stringify(body), signal });
}

/** @param {string | null} proxy */
export const describeRoute = (proxy) => (proxy
  ? { badge: "Through Tor or a proxy", text: `This tip leaves only through Tor or another proxy, now at ${proxy}.` }
  : { badge: "Direct connection", text: "This tip leaves without Tor, so your network and the relays can see that you run this program." });
