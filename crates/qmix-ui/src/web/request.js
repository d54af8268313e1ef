// While qmix is stopped, another local user can listen on its port. So a page sends its token, or
// a tip, only to a process that has just proved that it has the page's key. See address.rs.

/** The server replaces the array by the bytes of the key. It must never reach a URL or storage. */
const KEY_BYTES = new Uint8Array([/* PAGE_KEY */]);

/**
 * Throws unless the process on the page's port has the key. A wrong proof has the `cause` 403.
 * After a restart, moves the page to the new token, which relative URLs then include.
 * @param {AbortSignal | null} [signal]
 */
export async function verifyServer(signal) {
  const challenge = crypto.randomUUID();
  const headers = { "qmix-challenge": challenge };
  const response = await fetch("/", { headers, referrerPolicy: "no-referrer", cache: "no-store", signal });
  const path = await decryptPath(await response.arrayBuffer(), challenge);
  if (path === location.pathname) return;
  // A service worker that the port's last holder installed through another tab would see the token.
  if (path === null || (await navigator.serviceWorker?.getRegistrations())?.length) {
    throw new Error("another program uses this page's port now", { cause: 403 });
  }
  history.replaceState(null, "", path);
}

/**
 * Returns `/TOKEN/`, or null if `answer` is not the server's answer to `challenge`.
 * @param {ArrayBuffer} answer
 * @param {string} challenge
 */
async function decryptPath(answer, challenge) {
  const key = await crypto.subtle.importKey("raw", KEY_BYTES, "AES-GCM", false, ["decrypt"]);
  const algorithm = { name: "AES-GCM", iv: answer.slice(0, 12), additionalData: new TextEncoder().encode(challenge) };
  try {
    return new TextDecoder().decode(await crypto.subtle.decrypt(algorithm, key, answer.slice(12)));
  } catch {
    return null;
  }
}

/**
 * Like `fetch`, after `verifyServer`.
 * @param {string} url Relative to the page.
 * @param {RequestInit} options
 */
export async function fetchVerified(url, options) {
  await verifyServer(options.signal);
  return fetch(url, options);
}
