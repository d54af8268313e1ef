// The dialog that says what a deletion destroys. The program destroys nothing else: see deletion_api.rs.

import { getSession, requestApi } from "./api.js";
import { formatCount, getElement, setOptionalText } from "./dom.js";
import { deselectAndDelete } from "./list.js";
import { openTip } from "./reader.js";
import { focusNearestRow } from "./rows.js";
import { storeSelection } from "./selection.js";
import { hasAppeared } from "./shown_tips.js";

/**
 * @typedef {object} Effects See `get_effects` in deletion_api.rs.
 * @property {number[]} unread_sequences
 * @property {number} reply_count
 * @property {number} pending_reply_count
 * @property {number} reply_selection_id
 */

const DOUBLE_CLICK_MS = 800;
const DOUBLE_CLICK_PIXELS = 5;
const TIP_DELETION_TEXT =
  "Deleted tips are erased from this inbox and do not arrive in it again. You cannot answer a source once all of " +
  "their tips are deleted.";
const REPLY_DELETION_TEXT =
  "The reply is erased from this inbox and is not posted again. If it has been posted already, the source can still read it.";
const KEPT_TIP_TEXT =
  "A tip stays if it has got another part, or its thread a reply that the dialog did not mention. Or it was deleted elsewhere.";

export const deleteDialog = getElement("delete-dialog", HTMLDialogElement);

/** @type {() => Promise<void>} The action that the open dialog confirms. */
let pendingDeletion;
/** @type {MouseEvent | null} The previous click, if it was in the dialog. */
let dialogClick = null;

/** @param {string} description @param {string} explanation @param {string} warning @param {() => Promise<void>} deletion */
function showDialog(description, explanation, warning, deletion) {
  pendingDeletion = deletion;
  getElement("delete-title").textContent = `Delete ${description}?`;
  getElement("delete-explanation").textContent = explanation;
  setOptionalText("delete-warning", warning);
  getElement("remaining-copies").hidden = explanation !== TIP_DELETION_TEXT;
  deleteDialog.showModal();
}

/** @param {Effects} effects */
function describeEffects({ unread_sequences, reply_count, pending_reply_count }) {
  const unseenCount = unread_sequences.filter((sequence) => !hasAppeared(sequence) && sequence !== openTip?.sequence).length;
  const pendingText = pending_reply_count ? `, including ${pending_reply_count.toLocaleString("en")} not yet published` : "";
  const sentences = [
    unseenCount && `This includes ${formatCount(unseenCount, "unread tip")} that this tab has never shown you.`,
    reply_count && `This also erases ${reply_count.toLocaleString("en")} of your replies${pendingText}.`,
  ];
  return sentences.filter(Boolean).join(" ");
}

/**
 * Asks whether to delete `sequences`, and calls `onDeleted` once all of them are.
 * @param {string} description @param {number[]} sequences @param {() => void | Promise<void>} onDeleted
 */
export async function confirmTipDeletion(description, sequences, onDeleted) {
  // Another process gives the identifiers of these selections to others.
  const selection = { session: getSession(), ...(await storeSelection(sequences)) };
  /** @type {Effects} */
  const effects = await (await requestApi("deletion-effects", { query: selection })).json();
  const query = { ...selection, reply_selection_id: effects.reply_selection_id };
  const path = sequences.length === 1 ? `tips/${sequences[0]}` : "tips";
  showDialog(description, TIP_DELETION_TEXT, describeEffects(effects), async () => {
    // The button disappears with the selection.
    if (document.activeElement === getElement("delete-selected")) focusNearestRow();
    const response = await deselectAndDelete(sequences, () => requestApi(path, { method: "DELETE", query }));
    const keptCount = sequences.length - Number(response.headers.get("x-deleted-count"));
    if (keptCount) throw new Error(`${formatCount(keptCount, "tip")} could not be deleted. ${KEPT_TIP_TEXT}`);
    await onDeleted();
  });
}

/** @param {{ reply_id: number }} reply */
export function confirmReplyDeletion({ reply_id }) {
  showDialog("this reply", REPLY_DELETION_TEXT, "", async () => {
    getElement("messages").focus();
    await requestApi(`replies/${reply_id}`, { method: "DELETE" });
  });
}

export async function runPendingDeletion() {
  deleteDialog.close();
  await pendingDeletion();
}

/** The second click of a double click on a button of the dialog hits whatever the dialog covered. */
function ignoreClickBelowDialog(event) {
  const previous = dialogClick;
  dialogClick = event.detail && deleteDialog.contains(event.target) ? event : null;
  if (!previous || !event.detail || deleteDialog.open) return;
  // Firefox counts the clicks on each element separately, so `detail` does not identify the second one.
  const distance = Math.hypot(event.clientX - previous.clientX, event.clientY - previous.clientY);
  if (event.detail > 1 || (event.timeStamp - previous.timeStamp < DOUBLE_CLICK_MS && distance < DOUBLE_CLICK_PIXELS)) {
    event.preventDefault();
    event.stopPropagation();
  }
}

document.addEventListener("click", ignoreClickBelowDialog, { capture: true });
