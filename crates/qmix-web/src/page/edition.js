// The browser's edition of the module with this name in qmix-source, which documents the exports.

import { BrowserSource, NotRunningError } from "../js/source.js";

export const [PROGRAM, PROGRAM_CAPITALIZED] = ["this page", "This page"];

const source = new BrowserSource();
source.start();
// The tab that the user turns to takes over.
for (const type of ["focus", "pointerdown"]) addEventListener(type, () => source.start());

/** @type {typeof import("../../../qmix-source/src/page/edition.js").prepareRequest} */
export const prepareRequest = async (method, path, body) => () => source.sendRequest(method, path, body).catch((error) => {
  if (error instanceof NotRunningError) return new Response(error.message, { status: 503 });
  throw error;
});

/** @param {string | null} proxy */
export const describeRoute = (proxy) => (proxy
  ? { badge: "Through Tor", text: "This tip leaves only through Tor." }
  : {
    badge: "Through your browser",
    text: "Unless you use Tor Browser, your network and the tip line’s servers can see that you have this page open.",
  });
