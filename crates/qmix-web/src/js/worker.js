// A worker that runs either the source, or one long computation for it.

import initializeCore, { runComputation, Source } from "qmix-core";
import { answerCall, callThroughPort } from "./messages.js";
import { Storage } from "./storage.js";

/** @type {Source} */
let source;

/** Reverses `compress_to_text` of the qmix command. @param {string} text */
function decompress(text) {
  const characters = new TextEncoder().encode(text);
  const words = new DataView(new ArrayBuffer((characters.length / 5) * 4));
  for (let offset = 0, index = 0; offset < words.byteLength; offset += 4) {
    let word = 0;
    for (const end = index + 5; index < end; index++) {
      const code = characters[index];
      word = word * 85 + code - 40 - Number(code > 60) - Number(code > 92);
    }
    words.setUint32(offset, word);
  }
  const bytes = new Uint8Array(words.buffer, 4, words.getUint32(0));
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
