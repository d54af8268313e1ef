// The pane that shows one tip.

import { requestApi } from "./api.js";
import { formatCount, getElement, setOptionalText } from "./dom.js";
import { formatHour, formatTitle, setHighlightedText } from "./text.js";
import { clearThread, refreshRemainingThread, refreshThread } from "./thread.js";

/** @type {import("./api.js").Tip | null} */
export let openTip = null;

/** Shows `tip`, or empties the reader for null. */
export function showTip(tip) {
  openTip = tip;
  document.body.classList.toggle("is-reading", Boolean(tip));
  getElement("reader").hidden = !tip;
  getElement("no-selection").hidden = Boolean(tip);
  resetTipElements("");
  clearThread();
  if (!tip) return;
  renderTip(tip);
  getElement("messages").scrollTop = 0;
  getElement("reader-title").focus();
}

/** @param {string} notice If it is not empty, it replaces the tip and its actions. */
function resetTipElements(notice) {
  getElement("reader-text").replaceChildren();
  setOptionalText("reader-notice", notice);
  for (const id of ["open-message", "mark-unread", "delete", "reader-details"]) getElement(id).hidden = Boolean(notice);
}

export function isReaderOpen() {
  return !getElement("reader").hidden;
}

/**
 * Replaces the open tip, if any, by `notice`. The reply form stays, with its text and the focus.
 * @param {string} notice
 */
export function removeOpenTip(notice) {
  if (!openTip) return;
  openTip = null;
  if (document.activeElement?.matches("#mark-unread, #delete")) getElement("reader-title").focus();
  resetTipElements(notice);
  getElement("damage-notice").hidden = true;
}

function renderTip(tip) {
  setHighlightedText(getElement("reader-text"), tip);
  getElement("reader-title").textContent = formatTitle(tip);
  getElement("open-message-title").textContent = formatTitle(tip);
  getElement("damage-notice").hidden = !tip.is_damaged;
  getElement("reader-time").textContent = `Received ${formatHour(tip.received_at, "long")}`;
  getElement("reader-details").textContent = `ID ${tip.tip_id} · ${formatCount(tip.byte_count, "byte")}`;
}

/**
 * Updates the thread and marks the matches of `text`. Removes a tip that no longer exists. A long tip
 * that has got another part changes in place, and the result is then true.
 */
export async function refreshReader(text) {
  const requestedTip = openTip;
  if (!requestedTip) {
    await refreshRemainingThread(text);
    return false;
  }
  const path = requestedTip.missing_part_count ? `long-tips/${requestedTip.first_sequence}` : `tips/${requestedTip.sequence}`;
  const tip = await (await requestApi(path, { query: { text } })).json();
  if (openTip !== requestedTip) return false;
  if (!tip) {
    removeOpenTip("This tip has been deleted since you opened it, possibly in another tab.");
    return refreshReader(text);
  }
  const hasNewPart = tip.sequence !== requestedTip.sequence;
  if (hasNewPart) {
    renderTip((openTip = tip));
    setOptionalText("reader-notice", "Another part of this tip has arrived since you opened it.");
  } else {
    setHighlightedText(getElement("reader-text"), tip);
  }
  await refreshThread(tip.sequence, text);
  return hasNewPart;
}
