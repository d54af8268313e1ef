// The tab's handle of the worker that sends. Nothing here computes, so typing never waits.

import { callThroughPort } from "./messages.js";

const NO_WEBASSEMBLY_TEXT = "This page needs WebAssembly to encrypt your tip, and your browser has turned it off. Nothing has been sent. " +
  "In Tor Browser, set the security level to “Standard” and reload, or keep your level and use the tip line’s downloadable program.";
const TAKEOVER_TEXT = "Another tab has taken over, or the browser’s data was deleted, so this tab sends nothing. Click here to continue in this tab.";

/** The source is not running, so it has not seen the request. */
export class NotRunningError extends Error {}

const isOnionUrl = (url) => new URL(url).hostname.endsWith(".onion");

/** A browser without Tor would ask its DNS server for an onion address, so that needs an onion page, or no alternative. */
function selectBridges() {
  const urls = QMIX_ASSETS.bridge_urls;
  const matchingUrls = urls.filter((url) => isOnionUrl(url) === location.hostname.endsWith(".onion"));
  return matchingUrls.length > 0 ? matchingUrls : urls;
}

/** @type {string | undefined} */
let workerUrl;

function createWorker() {
  if (!workerUrl) {
    const url = URL.createObjectURL(new Blob([QMIX_WORKER_SCRIPT], { type: "text/javascript" }));
    workerUrl = globalThis.trustedTypes?.createPolicy("qmix", { createScriptURL: () => url }).createScriptURL(url) ?? url;
  }
  return new Worker(/** @type {string} */ (workerUrl));
}

export class BrowserSource {
  /** @type {string | null} Why the source is not running, as sentences for its user. It is null while it starts. */
  stopReason = "The source has not started.";
  /** @type {Worker | undefined} */
  #worker;
  /** @type {Promise<unknown>} Settles once the source runs or has stopped. */
  #startup = Promise.resolve();
  /** @type {Set<(error: Error) => void>} Each rejects one running call. */
  #rejecters = new Set();
  #tabs = new BroadcastChannel(`qmix-${QMIX_ASSETS.authorities.network}`);

  constructor() {
    // This only spares the tab a failed write. See storage.js.
    this.#tabs.onmessage = () => this.stopReason === null && this.stop(TAKEOVER_TEXT);
  }

  /** Takes over the browser's unsaved tips, unless the source is running. */
  start() {
    if (this.stopReason === null) return;
    if (typeof WebAssembly === "undefined") return this.stop(NO_WEBASSEMBLY_TEXT);
    this.stopReason = null;
    const worker = this.#worker = createWorker();
    const handleFailure = (error) => worker === this.#worker &&
      this.stop(`This page has stopped, and sends nothing. Allow it to store data, or try another browser.\n\nTechnical details: ${error.message}`);
    worker.onerror = handleFailure;
    worker.onmessage = ({ data, ports }) => (data.type === "compute" ? createWorker().postMessage(data, [...ports]) : this.stop(TAKEOVER_TEXT));
    this.#tabs.postMessage(null);
    const bridgeUrls = selectBridges();
    this.#startup = this.#callWorker({ type: "open", assets: QMIX_ASSETS, bridgeUrls, isOnion: bridgeUrls.every(isOnionUrl) }).catch(handleFailure);
  }

  /** Has the effect of a crash: unsaved tips stay in the browser. @param {string} reason */
  stop(reason) {
    this.#worker?.terminate();
    [this.#worker, this.stopReason] = [undefined, reason];
    for (const reject of this.#rejecters) reject(new Error(reason));
  }

  /**
   * Sends a request to the router of `qmix-source-api`. After an error other than `NotRunningError`, its outcome is unknown.
   * @param {string} method @param {string} path @param {unknown} [body]
   */
  async sendRequest(method, path, body) {
    await this.#startup;
    if (this.stopReason !== null) throw new NotRunningError(this.stopReason);
    const { status, headers, body: text } = await this.#callWorker({ type: "request", method, path: `/api/${path}`, body: JSON.stringify(body) ?? "" });
    return new Response(text || null, { status, headers });
  }

  /** @param {object} message @returns {Promise<any>} */
  #callWorker(message) {
    return new Promise((resolve, reject) => {
      this.#rejecters.add(reject);
      callThroughPort(/** @type {Worker} */ (this.#worker), message).then(resolve, reject).finally(() => this.#rejecters.delete(reject));
    });
  }
}
