// The items of the tip list, their check boxes and their keyboard navigation.

import { cloneTemplate, getElement, selectElement, setText } from "./dom.js";
import { openTip } from "./reader.js";
import { selectedSequences } from "./selection.js";
import { isShortcut } from "./shortcuts.js";
import { formatHour, formatTitle, setHighlightedText } from "./text.js";

/** A preview starts at most this many characters before the first match. */
const PREVIEW_CONTEXT_LENGTH = 40;
/** Exceeds the two visible lines. The browser also lays out the hidden ones. */
const PREVIEW_LENGTH = 240;

const list = getElement("tips");
const scrollArea = getElement("list-area");

/** The listed tips with their elements, by sequence. */
export const rows = new Map();
/** The start of the range that the next click with Shift selects. */
let lastCheckedSequence = null;
/** The keyboard's position: the tip whose row had the focus last. It may have been deleted since. */
let focusedSequence = Infinity;

/** Returns the row that contains `element`. */
export function findRow(element) {
  return rows.get(Number(element?.closest("#tips > li")?.dataset.sequence));
}

/** Returns the row of `sequence`, or else the next older one, or else the oldest. */
function findNearestRow(sequence) {
  const listedRows = [...list.children].map(findRow);
  return listedRows.find((row) => row.tip.sequence <= sequence) ?? listedRows.at(-1);
}

/**
 * Focuses the row that is nearest to `sequence`, or the search box if there is none.
 * @param {number} [sequence] @param {FocusOptions} [options]
 */
export function focusNearestRow(sequence = focusedSequence, options = {}) {
  (findNearestRow(sequence)?.button ?? getElement("search")).focus(options);
}

/** Returns whether the user would notice if rows left the list. */
export function isListInUse() {
  const hasFocus = list.contains(document.activeElement);
  return Boolean(openTip) || hasFocus || scrollArea.scrollTop > 0 || selectedSequences.size > 0;
}

/** Reuses the existing items and keeps them in position, so that focus and scrolling survive. */
export function renderRows(tips) {
  const sequences = new Set(tips.map((tip) => tip.sequence));
  const isAnchor = (item) => item.offsetTop >= scrollArea.scrollTop && sequences.has(findRow(item).tip.sequence);
  const anchor = isListInUse() ? [...list.querySelectorAll("li")].find(isAnchor) : null;
  const anchorOffset = (anchor?.offsetTop ?? 0) - scrollArea.scrollTop;
  const focusedRow = findRow(document.activeElement);
  for (const [sequence, row] of rows) {
    if (!sequences.has(sequence)) {
      row.item.remove();
      rows.delete(sequence);
    }
  }
  let nextItem = list.firstElementChild;
  for (const tip of tips) {
    const row = rows.get(tip.sequence) ?? createRow(tip);
    if (row.item === nextItem) nextItem = row.item.nextElementSibling;
    else list.insertBefore(row.item, nextItem);
    row.tip = tip;
    row.button.classList.toggle("unread", !tip.is_read);
    setText(row.item.querySelector(".read-state"), tip.is_read ? "" : "Unread.");
    setText(row.item.querySelector(".thread-state"), describeThreadState(tip));
    row.item.classList.toggle("has-pending-reply", tip.has_pending_reply);
    const start = findPreviewStart(tip);
    setHighlightedText(row.item.querySelector(".preview"), tip, start, start + PREVIEW_LENGTH);
  }
  if (focusedRow && !focusedRow.item.isConnected) {
    // Each further part of a long tip gives it a new row.
    const successor = tips.find((tip) => tip.first_sequence === focusedRow.tip.first_sequence);
    focusNearestRow((successor ?? focusedRow.tip).sequence, { preventScroll: true });
  }
  if (anchor) scrollArea.scrollTop = anchor.offsetTop - anchorOffset;
  updateTabStop();
}

function describeThreadState(tip) {
  if (tip.has_pending_reply) return "Reply pending";
  if (tip.is_answered) return "Answered";
  return tip.is_follow_up ? "Follow-up" : "";
}

/** Returns the offset of a word shortly before the first match. */
function findPreviewStart({ text, highlights }) {
  const matchStart = highlights[0]?.[0] ?? 0;
  if (matchStart <= PREVIEW_CONTEXT_LENGTH) return 0;
  const spaceOffset = text.indexOf(" ", matchStart - PREVIEW_CONTEXT_LENGTH);
  return spaceOffset >= 0 && spaceOffset < matchStart ? spaceOffset + 1 : matchStart;
}

function createRow(tip) {
  const item = cloneTemplate("row-template");
  const row = { item, button: selectElement(item, "button"), checkbox: selectElement(item, "input") };
  item.dataset.sequence = tip.sequence;
  selectElement(item, ".tip-title").textContent = formatTitle(tip);
  selectElement(item, "time").textContent = formatHour(tip.received_at, "medium");
  row.checkbox.ariaLabel = `Select tip ${tip.sequence}`;
  rows.set(tip.sequence, row);
  return row;
}

/** Makes the whole list one tab stop: the focused row, else the open one, else the first. */
export function updateTabStop() {
  const openRow = rows.get(openTip?.sequence);
  const tabStop = findRow(document.activeElement) ?? openRow ?? findRow(list.firstElementChild);
  for (const row of rows.values()) {
    row.button.tabIndex = row === tabStop ? 0 : -1;
    row.button.setAttribute("aria-current", row === openRow);
  }
}

list.addEventListener("focusin", ({ target }) => {
  focusedSequence = findRow(target).tip.sequence;
  updateTabStop();
});

list.addEventListener("click", ({ target, shiftKey }) => {
  if (!(target instanceof HTMLInputElement)) return;
  const { sequence } = findRow(target).tip;
  const ends = shiftKey && rows.has(lastCheckedSequence) ? [sequence, lastCheckedSequence] : [sequence];
  for (const other of rows.keys()) {
    if (other < Math.min(...ends) || other > Math.max(...ends)) continue;
    if (target.checked) selectedSequences.add(other);
    else selectedSequences.delete(other);
  }
  lastCheckedSequence = sequence;
});

list.addEventListener("keydown", (event) => {
  const { item, checkbox } = findRow(event.target);
  if (isShortcut(event, "x", "KeyX")) checkbox.click();
  const target = {
    ArrowDown: item.nextElementSibling,
    ArrowUp: item.previousElementSibling,
    Home: list.firstElementChild,
    End: list.lastElementChild,
  }[event.key];
  if (target === undefined) return;
  event.preventDefault();
  findRow(target)?.button.focus();
});
