// The inbox page's actions, and the poll that keeps it current.

import { buildUrl, requestApi, switchSession } from "./api.js";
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
/** Is set while the user types a search. */
let searchTimer;
/** @type {Promise<void> | null} The unfinished `refreshTips` call of an earlier poll. */
let pendingRefresh = null;

async function refreshTips(status) {
  if (!status) return;
  if (switchSession(status.session)) {
    deleteDialog.close();
    showTip(null);
    list.clearList();
    listedRevision = null;
  }
  getElement("unencrypted-key-warning").hidden = status.has_passphrase;
  if (list.isFilterPending() && !searchTimer) {
    await applyFilter();
    setOptionalText("error-notice", "");
  }
  if (status.revision === listedRevision) return;
  const focusedElement = document.activeElement;
  const removedTip = await refreshReader(list.view.filter.text);
  await list.refreshList(status);
  if (removedTip?.missing_part_count && !openTip) {
    // Each further part of a long tip gives it a new sequence.
    const successor = [...rows.values()].find(({ tip }) => tip.tip_id === removedTip.tip_id);
    if (successor) await readTip(successor.tip);
    await refreshReader(list.view.filter.text);
    if (focusedElement instanceof HTMLElement) focusedElement.focus();
  }
  listedRevision = status.revision;
}

async function readTip(tip) {
  showTip(tip);
  updateTabStop();
  await requestApi(`tips/${tip.sequence}`, { method: "PUT", body: { is_read: true } });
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

function deleteOpenTip({ sequence }) {
  confirmDeletion(`tip ${sequence}`, TIP_DELETION_TEXT, async () => {
    const item = rows.get(sequence)?.item;
    closeReader(item?.nextElementSibling ?? item?.previousElementSibling ?? null);
    selectedSequences.delete(sequence);
    await requestApi(`tips/${sequence}`, { method: "DELETE" });
  });
}

function deleteSelectedTips() {
  const sequences = [...selectedSequences];
  confirmDeletion(formatCount(sequences.length, "tip"), TIP_DELETION_TEXT, async () => {
    const query = await storeSelection(sequences);
    list.clearSelection();
    getElement("select-all").focus();
    await requestApi("tips", { method: "DELETE", query });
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
  await refreshReader(list.view.filter.text);
  scrollToLastMessage();
}

async function runPendingDeletion() {
  deleteDialog.close();
  await pendingDeletion();
}

async function downloadExport(format) {
  if (list.isFilterPending()) return;
  const query = selectedSequences.size ? await storeSelection([...selectedSequences]) : list.view.filter;
  await verifyServer();
  Object.assign(document.createElement("a"), { href: buildUrl(`export/${format}`, query), download: "" }).click();
}

async function applyFilter() {
  await list.applyFilter();
  await refreshReader(list.view.filter.text);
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

/** Awaits only the status request, which has a timeout, so no other request can delay the badge. */
async function pollStatus() {
  const status = await refreshStatus();
  // A failed list request is repeated by the next poll, as listedRevision stays unchanged.
  pendingRefresh ??= refreshTips(status).catch(console.warn).finally(() => (pendingRefresh = null));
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
document.addEventListener("keydown", handlePageKey);
pollStatus();
