// The range of matching tips that the list shows, its filter, and the controls of the bulk actions.

import { buildUrl, requestApi } from "./api.js";
import { formatCount, getElement, setOptionalText, setText } from "./dom.js";
import { openTip } from "./reader.js";
import { findRow, isListInUse, renderRows, rows } from "./rows.js";
import { clearSelectedSequences, dropDeletedTips, fetchSequences, selectedSequences } from "./selection.js";

const PAGE_SIZE = 50;
/** A longer range drops rows at its other end. */
const MAX_ROW_COUNT = 500;
/** The time for showing older tips is mostly the layout of the added rows. */
const MAX_ADDED_ROW_COUNT = 150;

const list = getElement("tips");
const selectAll = getElement("select-all", HTMLInputElement);

/** The filter and the range of the rows: the first `limit` matches whose sequence is below `before`. */
export let view = { filter: { text: "", is_unread_only: false, is_conversation_only: false }, before: 0, limit: PAGE_SIZE };
let [matchCount, newerCount] = [0, 0];
/** Exceeds every sequence in the last status. */
let endSequence = 1;
/** Clicks on `selectAll` that wait for an earlier change, whose result must not undo them. */
let queuedToggleCount = 0;
/** Changes of the view run in order, because each starts from the result of the previous one. */
let lastChange = Promise.resolve();

function queueChange(change) {
  lastChange = lastChange.then(change, change);
  return lastChange;
}

async function fetchView({ filter, before, limit }) {
  const response = await requestApi("tips", { query: { ...filter, before, limit } });
  const [matchCount, newerCount] = ["x-match-count", "x-newer-count"].map((name) => Number(response.headers.get(name)));
  return { view: { filter, before, limit }, tips: await response.json(), matchCount, newerCount };
}

function showResult(result) {
  const { tips } = result;
  const earlierRows = result.view.filter === view.filter ? [...rows.values()] : [];
  ({ view, matchCount, newerCount } = result);
  const olderCount = matchCount - newerCount - tips.length;
  const [listed, lastSequence] = [new Set(tips.map((tip) => tip.sequence)), tips.at(-1)?.sequence];
  // Opening a tip marks it as read, which must remove neither the open row nor a selected one.
  for (const { tip } of view.filter.is_unread_only ? earlierRows : []) {
    const isInRange = tip.sequence < view.before && (!olderCount || tip.sequence > lastSequence);
    const isInUse = tip.sequence === openTip?.sequence || selectedSequences.has(tip.sequence);
    if (isInRange && isInUse && !listed.has(tip.sequence)) tips.push({ ...tip, is_read: true });
  }
  renderRows(tips.sort((left, right) => right.sequence - left.sequence));
  setOptionalText("show-newer", newerCount ? `↑ ${formatCount(newerCount, "newer tip")}` : "");
  setOptionalText("show-older", olderCount ? `Show older tips (${olderCount.toLocaleString("en")})` : "");
  const emptyText = isFiltered() ? "No tip matches." : "No tips yet. New ones appear here by themselves.";
  setOptionalText("empty-list", tips.length || matchCount ? "" : emptyText);
  showSelection();
}

function isFiltered() {
  return Boolean(view.filter.text.trim()) || view.filter.is_unread_only || view.filter.is_conversation_only;
}

function readFilterControls() {
  return {
    text: getElement("search", HTMLInputElement).value,
    is_unread_only: getElement("unread-only", HTMLInputElement).checked,
    is_conversation_only: getElement("conversation-only", HTMLInputElement).checked,
  };
}

/** Returns whether the controls show another filter than the rows, as after a failed request. */
export function isFilterPending() {
  return Object.entries(readFilterControls()).some(([name, value]) => view.filter[name] !== value);
}

function describeSelection(count, summary) {
  if (!count) return summary;
  // Selected tips that no longer match stay selected.
  if (view.filter.is_unread_only || count > matchCount) return `${formatCount(count, "tip")} selected`;
  return `${count.toLocaleString("en")} of ${summary} selected`;
}

/** Updates the check boxes and the bulk actions, which are disabled while a filter is pending. */
export function showSelection() {
  const [count, isPending] = [selectedSequences.size, isFilterPending()];
  for (const [sequence, { checkbox }] of rows) checkbox.checked = selectedSequences.has(sequence);
  if (!queuedToggleCount) {
    selectAll.checked = count > 0;
    selectAll.indeterminate = count > 0 && count < matchCount;
  }
  const noun = view.filter.text.trim() ? "result" : "tip";
  const summary = formatCount(matchCount, view.filter.is_unread_only ? `unread ${noun}` : noun);
  setText(getElement("result-count"), isPending ? "Waiting for the results" : describeSelection(count, summary));
  setText(getElement("export-scope"), isPending ? "" : count ? `${count.toLocaleString("en")} selected:` : `${summary}:`);
  list.classList.toggle("is-stale", isPending);
  selectAll.disabled = isPending;
  getElement("delete-selected").hidden = isPending || !count;
  for (const format of ["csv", "json"]) {
    const link = getElement(`export-${format}`, HTMLAnchorElement);
    // A selection gets its URL at the click, so "Save link as" must not export other tips.
    link.href = count || isPending ? "#" : buildUrl(`export/${format}`, view.filter);
    link.ariaDisabled = String(isPending);
  }
}

export function clearSelection() {
  clearSelectedSequences();
  showSelection();
}

/** Removes all rows, for a process whose sequences may name other tips. */
export function clearList() {
  endSequence = 1;
  renderRows([]);
  clearSelection();
}

/** Reloads the range, and extends it to the last tip in `status` unless that would drop rows that are in use. */
export function refreshList(status) {
  return queueChange(async () => {
    // An action and the poll can pass their statuses in either order.
    endSequence = Math.max(endSequence, status.last_sequence + 1);
    await dropDeletedTips(status);
    let result = await fetchView({ ...view, before: endSequence });
    if (rows.size && isListInUse() && view.before !== endSequence) {
      result = await fetchView(view);
      const limit = Math.max(PAGE_SIZE, result.tips.length + result.newerCount);
      if (limit <= MAX_ROW_COUNT) result = await fetchView({ ...view, before: endSequence, limit });
    }
    showResult(result);
  });
}

async function loadNewestTips(filter) {
  const result = await fetchView({ filter, before: endSequence, limit: PAGE_SIZE });
  if (filter !== view.filter) clearSelectedSequences();
  showResult(result);
  getElement("list-area").scrollTop = 0;
}

export function showNewestTips() {
  return queueChange(() => loadNewestTips(view.filter));
}

/** Shows the newest tips that match the controls, if those have changed. That ends the selection. */
export function applyFilter() {
  showSelection();
  return queueChange(() => isFilterPending() && loadNewestTips(readFilterControls()));
}

export function showOlderTips() {
  return queueChange(async () => {
    const lastItem = list.lastElementChild;
    // The steps grow, so that a long list takes few clicks.
    const limit = view.limit + Math.min(view.limit, MAX_ADDED_ROW_COUNT);
    const before = findRow(list.children[limit - MAX_ROW_COUNT - 1])?.tip.sequence ?? view.before;
    showResult(await fetchView({ ...view, before, limit: Math.min(limit, MAX_ROW_COUNT) }));
    findRow(lastItem?.nextElementSibling)?.button.focus();
  });
}

export function toggleSelectAll() {
  const isChecked = selectAll.checked;
  queuedToggleCount += 1;
  return queueChange(async () => {
    queuedToggleCount -= 1;
    if (!isChecked) return clearSelection();
    try {
      for (const sequence of await fetchSequences({ ...view.filter, before: endSequence })) selectedSequences.add(sequence);
    } finally {
      showSelection();
    }
  });
}

list.addEventListener("change", showSelection);
