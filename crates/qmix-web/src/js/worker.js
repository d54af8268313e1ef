// A worker that runs either the source, or one long computation for it.

import initializeCore, { runComputation, Source } from "qmix-core";
import { answerCall, callThroughPort } from "./messages.js";
import { Storage } from "./storage.js";

/** @type {Source} */
let source;

/** @param {string} text Gzip in Base64. */
function decompress(text) {
  const characters = atob(text);
  const bytes = new Uint8Array(characters.length);
  for (let index = 0; index < bytes.length; index++) bytes[index] = characters.charCodeAt(index);
  return new Response(new Blob([bytes]).stream().pipeThrough(new DecompressionStream("gzip"))).arrayBuffer();
}

const HANDLERS = {
  async open({ assets, bridgeUrls, isOnion }) {
    const module = await WebAssembly.compile(await decompress(assets.core));
    await initializeCore({ module_or_path: module });
    Object.assign(globalThis, { computeInWorker: (input) => callThroughPort(self, { type: "compute", module, input }) });
    const storage = new Storage(`qmix-${assets.authorities.network}`, () => self.postMessage({ type: "takeover" }));
    const directory = new Uint8Array(await decompress(assets.directory));
    source = await Source.open(JSON.stringify(assets.authorities), directory, bridgeUrls, isOnion, storage);
  },
  request: async ({ method, path, body }) => JSON.parse(await source.handleRequest(method, path, body)),
  async compute({ module, input }) {
    await initializeCore({ module_or_path: module });
    return runComputation(input);
  },
};

self.onmessage = async ({ data, ports }) => {
  await answerCall(ports[0], () => HANDLERS[data.type](data));
  // That frees the memory of the passphrase's hash.
  if (data.type === "compute") self.close();
};
// The tab learns of a panic only through an error event.
self.onunhandledrejection = ({ reason }) => reportError(reason);
