// The inbox page. Tips reach the document only through textContent.

const POLL_INTERVAL_MS = 1000;
const SEARCH_DELAY_MS = 200;
const PAGE_SIZE = 50;
const PREVIEW_LENGTH = 240;
// The newest batches are always in transit, so a few remaining ones are not worth a mention.
const MAX_CURRENT_BATCH_COUNT = 20;

const getElement = (id) => document.getElementById(id);
const list = getElement("tips");
const search = getElement("search");
const unreadOnly = getElement("unread-only");
const deleteDialog = getElement("delete-dialog");

/** The listed tips and their list items, by sequence. */
const rows = new Map();
let openTip = null;
let listLimit = PAGE_SIZE;
/** Identifies the inbox content that the list shows. */
let listedVersion = null;
let listRequestCount = 0;
let searchTimer;

async function requestApi(path, method = "GET", body = undefined) {
  const headers = { "content-type": "application/json" };
  const response = await fetch(`api/${path}`, { method, headers, body: JSON.stringify(body) });
  if (!response.ok) throw new Error(await response.text());
  return response.status === 204 ? null : response.json();
}

/** Avoids rewriting equal text, which would clear a selection and repeat an announcement. */
function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function setNotice(id, text) {
  setText(getElement(id), text);
  getElement(id).hidden = !text;
}

function formatCount(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

function formatTitle(tip) {
  return `Tip ${tip.sequence}${tip.is_damaged ? " (damaged)" : ""}`;
}

/** The inbox keeps only the start of the hour in which a tip arrived. */
function formatHour(unixSeconds, dateStyle) {
  const format = new Intl.DateTimeFormat([], { dateStyle, timeStyle: "short" });
  return format.formatRange(unixSeconds * 1000, (unixSeconds + 3600) * 1000);
}

/** Returns the label and the class of the badge, and the notice. */
function describeConnection(status) {
  if (!status) {
    return ["Stopped", "danger", "qmix newsroom serve is not running. New tips wait at the relays."];
  }
  if (status.error) {
    return ["Paused", "danger", `New tips wait at the relays until this is fixed: ${status.error}`];
  }
  if (!status.is_reachable) {
    return ["Reconnecting", "warning", "Some relays are unreachable, so new tips may be late."];
  }
  const notice = status.has_skipped_batches
    ? "The relays had already deleted some batches. They are older than this mailbox, another " +
      "inbox with this key has received them, or this inbox lost its record of them."
    : "";
  if (status.remaining_batch_count > MAX_CURRENT_BATCH_COUNT) {
    return [`${status.remaining_batch_count.toLocaleString("en")} batches to go`, "warning", notice];
  }
  return ["Receiving", "success", notice];
}

async function refreshStatus() {
  const status = await requestApi("status").catch(() => null);
  const [label, className, notice] = describeConnection(status);
  setText(getElement("connection"), label);
  getElement("connection").className = `badge ${className}`;
  setNotice("network-notice", notice);
  if (!status) return;
  setNotice("export-notice", status.export_warning ? `The last export is incomplete: ${status.export_warning}` : "");
  setText(getElement("mailbox"), status.mailbox);
  const unreadText = `${status.unread_count.toLocaleString("en")} unread`;
  setText(getElement("counts"), `${formatCount(status.total_count, "tip")}, ${unreadText}`);
  const version = [status.total_count, status.unread_count, status.last_sequence].join();
  if (version !== listedVersion) {
    await refreshList();
    listedVersion = version;
  }
}

async function refreshList() {
  const requestIndex = ++listRequestCount;
  const query = { text: search.value, is_unread_only: unreadOnly.checked, limit: listLimit + 1 };
  const tips = await requestApi(`tips?${new URLSearchParams(query)}`);
  if (requestIndex !== listRequestCount) return;
  const hasOlderTips = tips.splice(listLimit).length > 0;
  getElement("show-older").hidden = !hasOlderTips;
  const isFiltered = Boolean(search.value.trim()) || unreadOnly.checked;
  if (openTip && !tips.some((tip) => tip.sequence === openTip.sequence)) {
    const isInRange = !hasOlderTips || openTip.sequence > tips.at(-1).sequence;
    // Opening a tip marks it as read, which must not remove it from under the reader.
    if (unreadOnly.checked && rows.has(openTip.sequence)) tips.push(openTip);
    // Another window has deleted it.
    else if (isInRange && !isFiltered) showTip(null);
  }
  renderRows(tips.sort((left, right) => right.sequence - left.sequence));
  const emptyText = isFiltered ? "No tip matches." : "No tips yet. New ones appear here by themselves.";
  setNotice("empty-list", tips.length ? "" : emptyText);
}

/** Reuses the existing list items, so that focus and scroll position survive. */
function renderRows(tips) {
  const sequences = new Set(tips.map((tip) => tip.sequence));
  for (const [sequence, row] of rows) {
    if (!sequences.has(sequence)) {
      row.item.remove();
      rows.delete(sequence);
    }
  }
  let nextItem = list.firstElementChild;
  for (const tip of tips) {
    const row = rows.get(tip.sequence) ?? createRow(tip);
    if (row.item === nextItem) nextItem = nextItem.nextElementSibling;
    else list.insertBefore(row.item, nextItem);
    row.button.classList.toggle("unread", !tip.is_read);
    setText(row.item.querySelector(".read-state"), tip.is_read ? "" : "Unread.");
  }
  updateTabStop();
}

function createRow(tip) {
  const item = getElement("row-template").content.firstElementChild.cloneNode(true);
  const button = item.firstElementChild;
  item.querySelector(".tip-title").textContent = formatTitle(tip);
  item.querySelector("time").textContent = formatHour(tip.received_at, "medium");
  item.querySelector(".preview").textContent = [...tip.text].slice(0, PREVIEW_LENGTH).join("");
  button.addEventListener("click", () => runAction(() => readTip(tip)));
  button.addEventListener("focus", updateTabStop);
  rows.set(tip.sequence, { item, button });
  return rows.get(tip.sequence);
}

/** Makes the whole list one tab stop: the focused row, else the open one, else the first. */
function updateTabStop() {
  const openButton = rows.get(openTip?.sequence)?.button;
  const focusedButton = list.contains(document.activeElement) ? document.activeElement : null;
  const tabStop = focusedButton ?? openButton ?? list.querySelector("button");
  for (const { button } of rows.values()) {
    button.tabIndex = button === tabStop ? 0 : -1;
    button.setAttribute("aria-current", button === openButton);
  }
}

/** Shows `tip` in the reader, or empties the reader for null. */
function showTip(tip) {
  openTip = tip;
  deleteDialog.close();
  document.body.classList.toggle("is-reading", Boolean(tip));
  getElement("reader").hidden = !tip;
  getElement("no-selection").hidden = Boolean(tip);
  getElement("reader-text").textContent = tip?.text ?? "";
  updateTabStop();
  if (!tip) return;
  getElement("reader-title").textContent = formatTitle(tip);
  getElement("damage-notice").hidden = !tip.is_damaged;
  getElement("reader-time").textContent = `Received ${formatHour(tip.received_at, "long")}`;
  getElement("reader-details").textContent = `ID ${tip.tip_id} · ${formatCount(tip.byte_count, "byte")}`;
  getElement("delete-title").textContent = `Delete tip ${tip.sequence}?`;
  getElement("reader-text").scrollTop = 0;
  getElement("reader-title").focus();
}

async function readTip(tip) {
  showTip({ ...tip, is_read: true });
  await requestApi(`tips/${tip.sequence}`, "PUT", { is_read: true });
}

/** Closes the reader and focuses the row in `item`. */
function closeReader(item = rows.get(openTip.sequence)?.item) {
  showTip(null);
  (item?.firstElementChild ?? search).focus();
}

async function markUnread() {
  const { sequence } = openTip;
  closeReader();
  await requestApi(`tips/${sequence}`, "PUT", { is_read: false });
}

async function deleteOpenTip() {
  const { sequence } = openTip;
  const item = rows.get(sequence)?.item;
  closeReader(item?.nextElementSibling ?? item?.previousElementSibling ?? null);
  await requestApi(`tips/${sequence}`, "DELETE");
}

async function applyFilters() {
  listLimit = PAGE_SIZE;
  await refreshList();
}

async function showOlderTips() {
  const lastItem = list.lastElementChild;
  listLimit += PAGE_SIZE;
  await refreshList();
  lastItem.nextElementSibling?.firstElementChild.focus();
}

async function runAction(action) {
  try {
    await action();
    setNotice("error-notice", "");
    await refreshStatus();
  } catch (error) {
    setNotice("error-notice", `The last action failed: ${error.message}`);
  }
}

function handleListKey(event) {
  const item = event.target.closest("li");
  const target = {
    ArrowDown: item.nextElementSibling,
    ArrowUp: item.previousElementSibling,
    Home: list.firstElementChild,
    End: list.lastElementChild,
  }[event.key];
  if (target === undefined) return;
  event.preventDefault();
  target?.firstElementChild.focus();
}

function handlePageKey(event) {
  if (deleteDialog.open || event.ctrlKey || event.metaKey || event.altKey) return;
  if (event.target === search) {
    if (event.key !== "ArrowDown") return;
    list.querySelector("button")?.focus();
  } else if (event.key === "/") {
    if (openTip && !search.checkVisibility()) closeReader();
    search.focus();
  } else if (event.key === "Escape" && openTip) {
    closeReader();
  } else if (event.key === "ArrowDown" && event.target === document.body) {
    list.querySelector("button")?.focus();
  } else {
    return;
  }
  event.preventDefault();
}

async function pollStatus() {
  // A failed list request is repeated by the next poll, as listedVersion stays unchanged.
  await refreshStatus().catch(() => {});
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

search.addEventListener("input", () => {
  clearTimeout(searchTimer);
  searchTimer = setTimeout(() => runAction(applyFilters), SEARCH_DELAY_MS);
});
unreadOnly.addEventListener("change", () => runAction(applyFilters));
getElement("show-older").addEventListener("click", () => runAction(showOlderTips));
getElement("close").addEventListener("click", () => closeReader());
getElement("mark-unread").addEventListener("click", () => runAction(markUnread));
getElement("delete").addEventListener("click", () => deleteDialog.showModal());
getElement("cancel-delete").addEventListener("click", () => deleteDialog.close());
getElement("confirm-delete").addEventListener("click", () => runAction(deleteOpenTip));
list.addEventListener("keydown", handleListKey);
document.addEventListener("keydown", handlePageKey);
pollStatus();
