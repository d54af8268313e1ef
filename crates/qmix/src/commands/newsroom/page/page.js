// The inbox page's actions, and the poll that keeps it current.

import { buildUrl, getSession, requestApi, switchSession } from "./api.js";
import { confirmReplyDeletion, confirmTipDeletion, deleteDialog, runPendingDeletion } from "./deletion.js";
import { formatCount, getElement, setOptionalText } from "./dom.js";
import * as list from "./list.js";
import { isReaderOpen, openTip, refreshReader, removeOpenTip, showTip } from "./reader.js";
import { refreshDrafts, submitReply } from "./reply_form.js";
import { verifyServer } from "./request.js";
import { findRow, focusNearestRow, updateTabStop } from "./rows.js";
import { selectedSequences, storeSelection } from "./selection.js";
import { isShortcut } from "./shortcuts.js";
import { dismissNotices, refreshStatus } from "./status.js";
import { findMessage, scrollToLastMessage } from "./thread.js";

const POLL_INTERVAL_MS = 1000;
const SEARCH_DELAY_MS = 200;

const search = getElement("search", HTMLInputElement);

/** The revision of the inbox that the list shows. */
let listedRevision = null;
/** Is set while the user types a search. */
let searchTimer;
/** @type {Promise<void> | null} The unfinished `refreshTips` call of an earlier poll. */
let pendingRefresh = null;

/** Keeps the selection, the open tip and the position if the new process has the same inbox. */
async function enterSession(status) {
  const isSameInbox = await list.hasSameTips(status);
  if (status.session === getSession()) return;
  switchSession(status.session);
  listedRevision = null;
  if (isSameInbox) return;
  deleteDialog.close();
  removeOpenTip("The program has started with another inbox, so this tip is closed.");
  list.clearList();
  setOptionalText("error-notice", "");
}

async function refreshTips(status) {
  if (!status) return;
  if (status.session !== getSession()) await enterSession(status);
  getElement("unencrypted-key-warning").hidden = status.has_passphrase;
  if (list.isFilterPending() && !searchTimer) {
    await applyFilter();
    setOptionalText("error-notice", "");
  }
  if (status.revision === listedRevision) return;
  await refreshOpenTip();
  await list.refreshList(status);
  await refreshDrafts();
  listedRevision = status.revision;
}

async function refreshOpenTip() {
  const hasNewPart = await refreshReader(list.view.filter.text);
  // The request fails if yet another part has arrived, which the next refresh shows.
  if (hasNewPart && openTip && !document.hidden) await markRead(openTip).catch(console.warn);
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

function closeReader() {
  const sequence = openTip?.sequence;
  showTip(null);
  focusNearestRow(sequence);
  updateTabStop();
}

async function markUnread({ sequence }) {
  closeReader();
  await requestApi(`tips/${sequence}`, { method: "PUT", body: { is_read: false } });
}

/** @param {string} description @param {number[]} sequences */
function deleteTips(description, sequences) {
  return confirmTipDeletion(description, sequences, () => {
    // The next refresh moves the focus on from a deleted row.
    if (!openTip || sequences.includes(openTip.sequence)) closeReader();
  });
}

async function sendReply() {
  if (!(await submitReply())) return;
  await refreshOpenTip();
  scrollToLastMessage();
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
  const isSearchShortcut = isShortcut(event, "/", "Slash");
  if (deleteDialog.open || (!isSearchShortcut && (event.ctrlKey || event.metaKey || event.altKey))) return;
  if (event.target === search) {
    if (event.key !== "ArrowDown") return;
    focusFirstRow();
  } else if (event.target.id === "reply-text") {
    if (event.key !== "Escape" || event.isComposing) return;
    getElement("messages").focus();
  } else if (isSearchShortcut) {
    if (isReaderOpen() && !search.checkVisibility()) closeReader();
    search.focus();
  } else if (event.key === "Escape" && isReaderOpen()) {
    closeReader();
  } else if (event.key === "ArrowDown" && event.target === document.body) {
    focusNearestRow();
  } else {
    return;
  }
  event.preventDefault();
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
  "select-omitted": list.selectOmittedTips,
  "show-newer": () => list.showNewestTips().then(focusFirstRow),
  "show-older": list.showOlderTips,
  "delete-selected": () => deleteTips(formatCount(selectedSequences.size, "tip"), [...selectedSequences]),
  "close": closeReader,
  "mark-unread": () => openTip && markUnread(openTip),
  "delete": () => openTip && deleteTips(`tip ${openTip.sequence}`, [openTip.sequence]),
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
  if (target.matches(".delete-reply")) runAction(() => confirmReplyDeletion(findMessage(target)));
});
getElement("reply-form").addEventListener("submit", (event) => {
  event.preventDefault();
  runAction(sendReply);
});
search.addEventListener("input", () => {
  clearTimeout(searchTimer);
  list.showSelection();
  searchTimer = setTimeout(() => {
    searchTimer = null;
    runAction(applyFilter);
  }, SEARCH_DELAY_MS);
});
document.addEventListener("keydown", handlePageKey);
pollStatus();
