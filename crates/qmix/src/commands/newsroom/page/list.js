// The range of matching tips that the list shows, and the tips that bulk actions apply to.

import { buildUrl, requestApi } from "./api.js";
import { formatCount, getElement, setOptionalText, setText } from "./dom.js";
import { openTip } from "./reader.js";
import { findRow, isListInUse, listCheckedSequences, renderRows, rows } from "./rows.js";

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
/**
 * If set, every match below its `before` is selected, listed or not, and `count` is their number.
 * @type {{ before: number, count: number } | null}
 */
let selectedRange = null;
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

async function countRange(before) {
  const { matchCount, newerCount } = await fetchView({ ...view, before, limit: 0 });
  return matchCount - newerCount;
}

function showResult(result) {
  const { tips } = result;
  const openRow = result.view.filter === view.filter && rows.get(openTip?.sequence);
  ({ view, matchCount, newerCount } = result);
  const olderCount = matchCount - newerCount - tips.length;
  const isInRange = (sequence) => sequence < view.before && (!olderCount || sequence > tips.at(-1)?.sequence);
  // Opening a tip marks it as read, which must not remove it from under the reader.
  if (openRow && view.filter.is_unread_only && isInRange(openRow.tip.sequence)) {
    if (!tips.some((tip) => tip.sequence === openRow.tip.sequence)) tips.push({ ...openRow.tip, is_read: true });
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

/** Returns the query for the selected tips, and their number. */
export function getSelectedTips() {
  if (selectedRange) return { query: { ...view.filter, before: selectedRange.before }, count: selectedRange.count };
  const sequences = listCheckedSequences();
  return { query: { sequences }, count: sequences.length };
}

function showSelection() {
  if (selectedRange) {
    for (const { checkbox, tip } of rows.values()) {
      checkbox.checked = tip.sequence < selectedRange.before && !(view.filter.is_unread_only && tip.is_read);
    }
  }
  const { query, count } = getSelectedTips();
  if (!queuedToggleCount) {
    selectAll.checked = count > 0;
    selectAll.indeterminate = count > 0 && count < matchCount;
  }
  const noun = view.filter.text.trim() ? "result" : "tip";
  const summary = formatCount(matchCount, view.filter.is_unread_only ? `unread ${noun}` : noun);
  setText(getElement("result-count"), count ? `${count.toLocaleString("en")} of ${summary} selected` : summary);
  getElement("delete-selected").hidden = !count;
  setText(getElement("export-scope"), count ? `${count.toLocaleString("en")} selected:` : `${summary}:`);
  for (const format of ["csv", "json"]) {
    getElement(`export-${format}`, HTMLAnchorElement).href = buildUrl(`export/${format}`, count ? query : view.filter);
  }
}

export function clearSelection() {
  selectedRange = null;
  for (const { checkbox } of rows.values()) checkbox.checked = false;
  showSelection();
}

/** Removes all rows, for a process whose sequences may name other tips. */
export function clearList() {
  renderRows([]);
  clearSelection();
}

/** Reloads the range, and extends it to `lastSequence` unless that would drop rows that are in use. */
export function refreshList(lastSequence) {
  return queueChange(async () => {
    endSequence = lastSequence + 1;
    let result = await fetchView({ ...view, before: endSequence });
    if (selectedRange) Object.assign(selectedRange, { count: await countRange(selectedRange.before) });
    if (rows.size && isListInUse() && view.before !== endSequence) {
      result = await fetchView(view);
      const limit = Math.max(PAGE_SIZE, result.tips.length + result.newerCount);
      if (limit <= MAX_ROW_COUNT) result = await fetchView({ ...view, before: endSequence, limit });
    }
    showResult(result);
  });
}

/** Shows the newest tips that match `filter`, which defaults to the current one. */
export function showNewestTips(filter) {
  return queueChange(async () => {
    const result = await fetchView({ filter: filter ?? view.filter, before: endSequence, limit: PAGE_SIZE });
    clearSelection();
    showResult(result);
    getElement("list-area").scrollTop = 0;
  });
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
    selectedRange = { before: endSequence, count: await countRange(endSequence) };
    showSelection();
  });
}

list.addEventListener("change", () => {
  selectedRange = null;
  showSelection();
});
