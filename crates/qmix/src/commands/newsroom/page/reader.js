// The pane that shows one tip.

import { requestApi } from "./api.js";
import { formatCount, getElement } from "./dom.js";
import { formatHour, formatTitle, setHighlightedText } from "./text.js";
import { clearThread, refreshThread } from "./thread.js";

/** @type {import("./api.js").Tip | null} */
export let openTip = null;

/** Shows `tip`, or empties the reader for null. */
export function showTip(tip) {
  openTip = tip;
  document.body.classList.toggle("is-reading", Boolean(tip));
  getElement("reader").hidden = !tip;
  getElement("no-selection").hidden = Boolean(tip);
  getElement("reader-text").replaceChildren();
  clearThread();
  if (!tip) return;
  setHighlightedText(getElement("reader-text"), tip);
  getElement("reader-title").textContent = formatTitle(tip);
  getElement("open-message-title").textContent = formatTitle(tip);
  getElement("damage-notice").hidden = !tip.is_damaged;
  getElement("reader-time").textContent = `Received ${formatHour(tip.received_at, "long")}`;
  getElement("reader-details").textContent = `ID ${tip.tip_id} · ${formatCount(tip.byte_count, "byte")}`;
  getElement("messages").scrollTop = 0;
  getElement("reader-title").focus();
}

/** Updates the thread and marks the matches of `text`. Closes and returns a tip that no longer exists. */
export async function refreshReader(text) {
  const requestedTip = openTip;
  if (!requestedTip) return null;
  const tip = await (await requestApi(`tips/${requestedTip.sequence}`, { query: { text } })).json();
  if (openTip !== requestedTip) return null;
  if (!tip) {
    showTip(null);
    return requestedTip;
  }
  setHighlightedText(getElement("reader-text"), tip);
  await refreshThread(tip.sequence, text);
  return null;
}
