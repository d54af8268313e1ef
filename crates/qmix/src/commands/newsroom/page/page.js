// The inbox page's actions, and the poll that keeps it current.

import { buildUrl, isCurrentSession, requestApi, switchSession } from "./api.js";
import { formatCount, getElement, setOptionalText } from "./dom.js";
import * as list from "./list.js";
import { openTip, refreshReader, showTip } from "./reader.js";
import { submitReply } from "./reply_form.js";
import { verifyServer } from "./request.js";
import { findRow, rows, updateTabStop } from "./rows.js";
import { selectedSequences, storeSelection } from "./selection.js";
import { dismissNotices, refreshStatus } from "./status.js";
import { findMessage, scrollToLastMessage } from "./thread.js";

const POLL_INTERVAL_MS = 1000;
const SEARCH_DELAY_MS = 200;
const DOUBLE_CLICK_MS = 800;
const DOUBLE_CLICK_PIXELS = 5;
const TIP_DELETION_TEXT =
  "Deleted tips are erased from this inbox and do not arrive in it again. The last tip of a thread takes your replies " +
  "with it, even those that have not been posted.";
const REPLY_DELETION_TEXT =
  "The reply is erased from this inbox and is not posted again. If it has been posted already, the source can still read it.";

const search = getElement("search", HTMLInputElement);
const deleteDialog = getElement("delete-dialog", HTMLDialogElement);

/** The revision of the inbox that the list shows. */
let listedRevision = null;
/** The action that the open dialog confirms. */
let pendingDeletion;
/** @type {MouseEvent | null} The previous click, if it was in the dialog. */
let dialogClick = null;
/** Is set while the user types a search. */
let searchTimer;
/** @type {Promise<void> | null} The unfinished `refreshTips` call of an earlier poll. */
let pendingRefresh = null;

/** Keeps the selection, the open tip and the position if the new process has the same inbox. */
async function enterSession(status) {
  const isSameInbox = await list.hasSameTips(status);
  if (isCurrentSession(status.session)) return;
  switchSession(status.session);
  listedRevision = null;
  if (isSameInbox) return;
  deleteDialog.close();
  showTip(null);
  list.clearList();
  setOptionalText("error-notice", "");
}

async function refreshTips(status) {
  if (!status) return;
  if (!isCurrentSession(status.session)) await enterSession(status);
  getElement("unencrypted-key-warning").hidden = status.has_passphrase;
  if (list.isFilterPending() && !searchTimer) {
    await applyFilter();
    setOptionalText("error-notice", "");
  }
  if (status.revision === listedRevision) return;
  await refreshOpenTip();
  await list.refreshList(status);
  listedRevision = status.revision;
}

async function refreshOpenTip() {
  const hasNewPart = await refreshReader(list.view.filter.text);
  // The request fails if yet another part has arrived, which the next refresh shows.
  if (hasNewPart && openTip) await markRead(openTip).catch(console.warn);
}

async function markRead({ sequence }) {
  await requestApi(`tips/${sequence}`, { method: "PUT", body: { is_read: true } });
}

async function readTip(tip) {
  showTip(tip);
  updateTabStop();
  // On a full disk the read state cannot be stored, and the thread must still appear.
  await markRead(tip).finally(refreshOpenTip);
}

/** Closes the reader and focuses the row in `item`. */
function closeReader(item = rows.get(openTip?.sequence)?.item) {
  showTip(null);
  (findRow(item)?.button ?? search).focus();
  updateTabStop();
}

async function markUnread({ sequence }) {
  closeReader();
  await requestApi(`tips/${sequence}`, { method: "PUT", body: { is_read: false } });
}

function confirmDeletion(description, explanation, deletion) {
  pendingDeletion = deletion;
  getElement("delete-title").textContent = `Delete ${description}?`;
  getElement("delete-explanation").textContent = explanation;
  getElement("remaining-copies").hidden = explanation !== TIP_DELETION_TEXT;
  deleteDialog.showModal();
}

/** Throws unless the `response` to a deletion covers `expectedCount` tips. */
function checkDeletedCount(response, expectedCount) {
  const count = expectedCount - Number(response.headers.get("x-deleted-count"));
  if (count) throw new Error(`${formatCount(count, "tip")} could not be deleted. A tip changes its number when it gets another part, or it was deleted elsewhere.`);
}

function deleteOpenTip({ sequence }) {
  confirmDeletion(`tip ${sequence}`, TIP_DELETION_TEXT, async () => {
    const item = rows.get(sequence)?.item;
    const neighbor = item?.nextElementSibling ?? item?.previousElementSibling ?? null;
    checkDeletedCount(await list.deselectAndDelete([sequence], () => requestApi(`tips/${sequence}`, { method: "DELETE" })), 1);
    if (!openTip || openTip.sequence === sequence) closeReader(neighbor);
  });
}

function deleteSelectedTips() {
  const sequences = [...selectedSequences];
  confirmDeletion(formatCount(sequences.length, "tip"), TIP_DELETION_TEXT, async () => {
    const query = await storeSelection(sequences);
    getElement("select-all").focus();
    checkDeletedCount(await list.deselectAndDelete(sequences, () => requestApi("tips", { method: "DELETE", query })), sequences.length);
  });
}

function deleteReply({ reply_id }) {
  confirmDeletion("this reply", REPLY_DELETION_TEXT, async () => {
    getElement("messages").focus();
    await requestApi(`replies/${reply_id}`, { method: "DELETE" });
  });
}

async function sendReply({ sequence }) {
  if (!(await submitReply(sequence))) return;
  await refreshOpenTip();
  scrollToLastMessage();
}

async function runPendingDeletion() {
  deleteDialog.close();
  await pendingDeletion();
}

async function downloadExport(format) {
  if (list.isFilterPending()) return;
  const query = selectedSequences.size ? await storeSelection([...selectedSequences]) : list.getShownMatches();
  await verifyServer();
  Object.assign(document.createElement("a"), { href: buildUrl(`export/${format}`, query), download: "" }).click();
}

async function applyFilter() {
  await list.applyFilter();
  await refreshOpenTip();
}

function focusFirstRow() {
  findRow(getElement("tips").firstElementChild)?.button.focus();
}

async function runAction(action) {
  try {
    await action();
    setOptionalText("error-notice", "");
    await refreshTips(await refreshStatus());
  } catch (error) {
    setOptionalText("error-notice", `The last action failed: ${/** @type {Error} */ (error).message}`);
  }
}

function handlePageKey(event) {
  if (deleteDialog.open || event.ctrlKey || event.metaKey || event.altKey) return;
  if (event.target === search) {
    if (event.key !== "ArrowDown") return;
    focusFirstRow();
  } else if (event.target.id === "reply-text") {
    if (event.key !== "Escape" || event.isComposing) return;
    getElement("messages").focus();
  } else if (event.key === "/") {
    if (openTip && !search.checkVisibility()) closeReader();
    search.focus();
  } else if (event.key === "Escape" && openTip) {
    closeReader();
  } else if (event.key === "ArrowDown" && event.target === document.body) {
    focusFirstRow();
  } else {
    return;
  }
  event.preventDefault();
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

/** The badge reports a program that does not answer, so this shows only a failure of the inbox. */
function showListError(error) {
  if (error) console.warn(error);
  setOptionalText("list-notice", error?.cause === 500 ? `The list may lack tips: ${error.message}` : "");
}

/** Awaits only the status request, which has a timeout, so no other request can delay the badge. */
async function pollStatus() {
  const status = await refreshStatus();
  // A failed list request is repeated by the next poll, as listedRevision stays unchanged.
  pendingRefresh ??= refreshTips(status).then(() => showListError(null), showListError).finally(() => (pendingRefresh = null));
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

const clickActions = {
  "unread-only": applyFilter,
  "conversation-only": applyFilter,
  "select-all": list.toggleSelectAll,
  "show-newer": () => list.showNewestTips().then(focusFirstRow),
  "show-older": list.showOlderTips,
  "delete-selected": deleteSelectedTips,
  "close": closeReader,
  "mark-unread": () => openTip && markUnread(openTip),
  "delete": () => openTip && deleteOpenTip(openTip),
  "cancel-delete": () => deleteDialog.close(),
  "confirm-delete": runPendingDeletion,
  "dismiss": dismissNotices,
};
for (const [id, action] of Object.entries(clickActions)) {
  getElement(id).addEventListener("click", () => runAction(action));
}
for (const format of ["csv", "json"]) {
  getElement(`export-${format}`).addEventListener("click", (event) => {
    event.preventDefault();
    runAction(() => downloadExport(format));
  });
}
getElement("tips").addEventListener("click", ({ target }) => {
  if (target instanceof Element && target.closest("button")) runAction(() => readTip(findRow(target).tip));
});
getElement("thread").addEventListener("click", ({ target }) => {
  if (!(target instanceof Element)) return;
  if (target.matches(".open-tip")) runAction(() => readTip(findMessage(target)));
  if (target.matches(".delete-reply")) runAction(() => deleteReply(findMessage(target)));
});
getElement("reply-form").addEventListener("submit", (event) => {
  event.preventDefault();
  runAction(() => openTip && sendReply(openTip));
});
search.addEventListener("input", () => {
  clearTimeout(searchTimer);
  list.showSelection();
  searchTimer = setTimeout(() => {
    searchTimer = null;
    runAction(applyFilter);
  }, SEARCH_DELAY_MS);
});
document.addEventListener("click", ignoreClickBelowDialog, { capture: true });
document.addEventListener("keydown", handlePageKey);
pollStatus();
