// While qmix is stopped, another local user can listen on its port. So a page sends its token, or
// a tip, only to a process that has just proved that it has the token.

const HMAC = { name: "HMAC", hash: "SHA-256" };
const encoder = new TextEncoder();

/** Throws unless the process on the page's port has the token. A wrong proof has the `cause` 403. */
export async function verifyServer(signal) {
  const challenge = crypto.randomUUID();
  const options = { headers: { "qmix-challenge": challenge }, referrerPolicy: "no-referrer", cache: "no-store" };
  const proof = await (await fetch("/", { ...options, signal })).arrayBuffer();
  const key = await crypto.subtle.importKey("raw", encoder.encode(location.pathname), HMAC, false, ["verify"]);
  if (!(await crypto.subtle.verify(HMAC, key, proof, encoder.encode(challenge)))) {
    throw new Error("another program uses this page's port now", { cause: 403 });
  }
}

/** Like `fetch`, after `verifyServer`. */
export async function fetchVerified(url, options) {
  await verifyServer(options.signal);
  return fetch(url, options);
}
