// The inbox page's actions, and the poll that keeps it current.

import { requestApi, switchSession } from "./api.js";
import * as list from "./list.js";
import { openTip, refreshReader, showTip } from "./reader.js";
import { verifyServer } from "./request.js";
import { findRow, rows, updateTabStop } from "./rows.js";
import { dismissNotices, refreshStatus } from "./status.js";
import { formatCount, getElement, setOptionalText } from "./text.js";

const POLL_INTERVAL_MS = 1000;
const SEARCH_DELAY_MS = 200;

const search = getElement("search");
const unreadOnly = getElement("unread-only");
const deleteDialog = getElement("delete-dialog");

/** The revision of the inbox that the list shows. */
let listedRevision = null;
/** The action that the open dialog confirms. */
let pendingDeletion;
let searchTimer;
/** The unfinished `refreshTips` call of an earlier poll. */
let pendingRefresh = null;

async function refreshTips(status) {
  if (!status) return;
  if (switchSession(status.session)) {
    deleteDialog.close();
    showTip(null);
    list.clearList();
    listedRevision = null;
  }
  if (status.revision === listedRevision) return;
  const removedTip = await refreshReader(list.view.filter.text);
  await list.refreshList(status.last_sequence);
  if (removedTip?.missing_part_count && !openTip) {
    // Each further part of a long tip gives it a new sequence.
    const successor = [...rows.values()].find(({ tip }) => tip.tip_id === removedTip.tip_id);
    if (successor) await readTip(successor.tip);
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

async function markUnread() {
  const { sequence } = openTip;
  closeReader();
  await requestApi(`tips/${sequence}`, { method: "PUT", body: { is_read: false } });
}

function confirmDeletion(description, deletion) {
  pendingDeletion = deletion;
  getElement("delete-title").textContent = `Delete ${description}?`;
  deleteDialog.showModal();
}

function deleteOpenTip() {
  const { sequence } = openTip;
  confirmDeletion(`tip ${sequence}`, async () => {
    const item = rows.get(sequence)?.item;
    closeReader(item?.nextElementSibling ?? item?.previousElementSibling ?? null);
    await requestApi(`tips/${sequence}`, { method: "DELETE" });
  });
}

function deleteSelectedTips() {
  const { query, count } = list.getSelectedTips();
  confirmDeletion(formatCount(count, "tip"), async () => {
    list.clearSelection();
    getElement("select-all").focus();
    await requestApi("tips", { method: "DELETE", query });
  });
}

async function runPendingDeletion() {
  deleteDialog.close();
  await pendingDeletion();
}

async function downloadExport(href) {
  await verifyServer();
  Object.assign(document.createElement("a"), { href, download: "" }).click();
}

async function applyFilter() {
  await list.showNewestTips({ text: search.value, is_unread_only: unreadOnly.checked });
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
    setOptionalText("error-notice", `The last action failed: ${error.message}`);
  }
}

function handlePageKey(event) {
  if (deleteDialog.open || event.ctrlKey || event.metaKey || event.altKey) return;
  if (event.target === search) {
    if (event.key !== "ArrowDown") return;
    focusFirstRow();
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
  "select-all": list.toggleSelectAll,
  "show-newer": () => list.showNewestTips().then(focusFirstRow),
  "show-older": list.showOlderTips,
  "delete-selected": deleteSelectedTips,
  "close": closeReader,
  "mark-unread": markUnread,
  "delete": deleteOpenTip,
  "cancel-delete": () => deleteDialog.close(),
  "confirm-delete": runPendingDeletion,
  "dismiss": dismissNotices,
};
for (const [id, action] of Object.entries(clickActions)) {
  getElement(id).addEventListener("click", () => runAction(action));
}
for (const link of document.querySelectorAll("a[download]")) {
  link.addEventListener("click", (event) => {
    event.preventDefault();
    runAction(() => downloadExport(link.href));
  });
}
getElement("tips").addEventListener("click", ({ target }) => {
  if (target.closest("button")) runAction(() => readTip(findRow(target).tip));
});
search.addEventListener("input", () => {
  clearTimeout(searchTimer);
  searchTimer = setTimeout(() => runAction(applyFilter), SEARCH_DELAY_MS);
});
document.addEventListener("keydown", handlePageKey);
pollStatus();
