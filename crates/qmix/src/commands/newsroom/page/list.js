// The range of matching tips that the list shows, its filter, and the controls of the bulk actions.

import { buildUrl, requestApi } from "./api.js";
import { formatCount, getElement, setOptionalText, setText } from "./dom.js";
import { openTip } from "./reader.js";
import { findRow, isListInUse, renderRows, rows } from "./rows.js";
import { clearSelectedSequences, dropDeletedTips, fetchSequences, restoreSelectedSequences, selectedSequences } from "./selection.js";
import { buildShownTest, clearShownRows, recordShownRows } from "./shown_tips.js";

const PAGE_SIZE = 50;
/** A longer range drops rows at its other end. */
const MAX_ROW_COUNT = 500;
/** The time for showing older tips is mostly the layout of the added rows. */
const MAX_ADDED_ROW_COUNT = 150;

const list = getElement("tips");
const scrollArea = getElement("list-area");
const selectAll = getElement("select-all", HTMLInputElement);

/** The filter and the range of the rows: the first `limit` matches whose sequence is below `before`. */
export let view = { filter: { text: "", is_unread_only: false, is_conversation_only: false }, before: 0, limit: PAGE_SIZE };
let [matchCount, newerCount] = [0, 0];
/** Exceeds every sequence in the last status. */
let endSequence = 1;
/** The tips from this sequence on arrived after the top of the list was last on the screen. No export of all matches includes them. */
let shownEnd = 0;
/** The number of matches from `shownEnd` on. */
let unshownCount = 0;
/** The tips from this sequence on arrived after the filter's first rows. Select all takes only those that were shown. */
let arrivalStart = 0;
/** @type {number[]} The matches that Select all has omitted for that reason. */
let omittedSequences = [];
/** Clicks on `selectAll` that wait for an earlier change, whose result must not undo them. */
let queuedToggleCount = 0;
/** Changes of the view run in order, because each starts from the result of the previous one. */
let lastChange = Promise.resolve();

function queueChange(change) {
  lastChange = lastChange.then(change, change);
  return lastChange;
}

async function fetchView({ filter, before, limit }) {
  const query = { ...filter, before, limit, shown_end: shownEnd };
  const response = await requestApi("tips", { query });
  const [matchCount, newerCount, unshownCount] = ["match", "newer", "unshown"].map((name) => Number(response.headers.get(`x-${name}-count`)));
  const tips = await response.json();
  const readSequences = await findReadRows(filter, tips);
  return { view: { filter, before, limit }, tips, readSequences, matchCount, newerCount, unshownCount };
}

/** Returns the rows that are not among the unread `tips` and still exist. */
async function findReadRows(filter, tips) {
  if (!filter.is_unread_only || filter !== view.filter) return new Set();
  const listed = new Set(tips.map((tip) => tip.sequence));
  const sequences = [...rows.keys()].filter((sequence) => !listed.has(sequence));
  return new Set(sequences.length ? await fetchSequences({ sequences: sequences.join() }) : []);
}

/** Records the visible rows, and advances `shownEnd` if they are the top of the list. */
function updateShownEnd() {
  recordShownRows();
  if (!document.hidden && list.checkVisibility() && scrollArea.scrollTop < 1 && view.before >= shownEnd) {
    [shownEnd, unshownCount] = [view.before, newerCount];
  }
  const count = newerCount || unshownCount;
  setOptionalText("show-newer", count ? `↑ ${formatCount(count, "newer tip")}` : "");
  showSelection();
}

function showResult(result) {
  const { tips, readSequences } = result;
  const earlierRows = result.view.filter === view.filter ? [...rows.values()] : [];
  ({ view, matchCount, newerCount, unshownCount } = result);
  const focusedSequence = findRow(document.activeElement)?.tip.sequence;
  const olderCount = matchCount - newerCount - tips.length;
  const lastSequence = tips.at(-1)?.sequence;
  // Opening a tip marks it as read, which must remove no row that is open, focused or selected.
  for (const { tip } of view.filter.is_unread_only ? earlierRows : []) {
    const isInRange = tip.sequence < view.before && (!olderCount || tip.sequence > lastSequence);
    const isInUse = [openTip?.sequence, focusedSequence].includes(tip.sequence) || selectedSequences.has(tip.sequence);
    if (isInRange && isInUse && readSequences.has(tip.sequence)) tips.push({ ...tip, is_read: true });
  }
  renderRows(tips.sort((left, right) => right.sequence - left.sequence));
  setOptionalText("show-older", olderCount ? `Show older tips (${olderCount.toLocaleString("en")})` : "");
  const emptyText = isFiltered() ? "No tip matches." : "No tips yet. New ones appear here by themselves.";
  setOptionalText("empty-list", tips.length || matchCount ? "" : emptyText);
  updateShownEnd();
  // The user has judged no earlier result that these rows could have joined.
  if (!earlierRows.length) arrivalStart = view.before;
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
  const exportedMatches = unshownCount ? `${(matchCount - unshownCount).toLocaleString("en")} of ${summary}` : summary;
  setText(getElement("export-scope"), isPending ? "" : count ? `${count.toLocaleString("en")} selected:` : `${exportedMatches}:`);
  list.classList.toggle("is-stale", isPending);
  selectAll.disabled = isPending;
  omittedSequences = omittedSequences.filter((sequence) => !selectedSequences.has(sequence));
  const omittedText = `Also select ${formatCount(omittedSequences.length, "new tip")} that you have not seen`;
  setOptionalText("select-omitted", omittedSequences.length && !isPending ? omittedText : "");
  getElement("delete-selected").hidden = isPending || !count;
  for (const format of ["csv", "json"]) {
    const link = getElement(`export-${format}`, HTMLAnchorElement);
    // A selection gets its URL at the click, so "Save link as" must not export other tips.
    link.href = count || isPending ? "#" : buildUrl(`export/${format}`, getShownMatches());
    link.ariaDisabled = String(isPending);
  }
}

/** Returns the query for the matches that had arrived when the user last saw the top of the list. */
export function getShownMatches() {
  return { ...view.filter, before: shownEnd };
}

function clearSelection() {
  omittedSequences = [];
  clearSelectedSequences();
  showSelection();
}

/** Deselects `sequences` and calls `deleteTips`. If that fails, they are selected as before. */
export async function deselectAndDelete(sequences, deleteTips) {
  const [{ filter }, deselected] = [view, sequences.filter((sequence) => selectedSequences.delete(sequence))];
  if (!selectedSequences.size) clearSelection();
  showSelection();
  try {
    return await deleteTips();
  } catch (error) {
    if (filter === view.filter) restoreSelectedSequences(deselected);
    showSelection();
    throw error;
  }
}

/** Returns whether the sequences on the page name the same tips in the process with `status`. */
export async function hasSameTips({ session, last_sequence }) {
  const shownTips = new Map([...[...rows.values()].map(({ tip }) => tip), ...(openTip ? [openTip] : [])].map((tip) => [tip.sequence, tip]));
  if (!shownTips.size || last_sequence + 1 < endSequence) return false;
  const query = { session, sequences: [...shownTips.keys()].join(), limit: shownTips.size };
  const tips = await (await requestApi("tips", { query })).json();
  const isUnchanged = ({ sequence, tip_id, text }) => shownTips.get(sequence).tip_id === tip_id && shownTips.get(sequence).text === text;
  return tips.every(isUnchanged) && (tips.length > 0 || !selectedSequences.size);
}

/** Removes all rows, for a process whose sequences may name other tips. */
export function clearList() {
  const hadSelection = selectedSequences.size > 0;
  [view, endSequence, shownEnd] = [{ ...view, before: 0 }, 1, 0];
  clearShownRows();
  renderRows([]);
  clearSelection();
  if (hadSelection) setOptionalText("selection-notice", "The program has started with another inbox, so no tip is selected any more.");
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
  if (filter !== view.filter) clearSelection();
  showResult(result);
  scrollArea.scrollTop = 0;
  updateShownEnd();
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
  const [isChecked, { filter }] = [selectAll.checked, view];
  const [start, wasShown] = [arrivalStart, buildShownTest()];
  queuedToggleCount += 1;
  return queueChange(async () => {
    queuedToggleCount -= 1;
    if (!isChecked || filter !== view.filter) return clearSelection();
    try {
      // `showSelection` removes the selected ones.
      omittedSequences = await fetchSequences(filter);
      for (const sequence of omittedSequences) {
        if (sequence < start || wasShown(sequence)) selectedSequences.add(sequence);
      }
    } finally {
      showSelection();
    }
  });
}

export function selectOmittedTips() {
  for (const sequence of omittedSequences) selectedSequences.add(sequence);
  showSelection();
  selectAll.focus();
}

list.addEventListener("change", showSelection);
scrollArea.addEventListener("scroll", updateShownEnd);
addEventListener("scroll", updateShownEnd);
document.addEventListener("visibilitychange", updateShownEnd);
// On a narrow screen, the list appears when the reader closes.
new ResizeObserver(updateShownEnd).observe(scrollArea);
