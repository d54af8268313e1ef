// The tips whose row has been on the screen in this tab.

import { getElement } from "./dom.js";

/** A row that has been on the screen for less time cannot have been considered before a click. */
const REACTION_TIME_MS = 1000;
/** This much of a row includes a line of its preview. */
const MIN_VISIBLE_FRACTION = 0.7;

/** @type {Map<number, number>} The time at which each row first appeared, by sequence. */
const appearanceTimes = new Map();

/** Records the rows that are on the screen now. Call it whenever those may have changed. */
export function recordShownRows() {
  if (document.hidden) return;
  const area = getElement("list-area").getBoundingClientRect();
  const [top, bottom] = [Math.max(area.top, 0), Math.min(area.bottom, innerHeight)];
  for (const item of getElement("tips").querySelectorAll("li")) {
    const sequence = Number(item.dataset.sequence);
    if (appearanceTimes.has(sequence)) continue;
    const row = item.getBoundingClientRect();
    const visibleHeight = Math.min(row.bottom, bottom) - Math.max(row.top, top);
    if (visibleHeight > row.height * MIN_VISIBLE_FRACTION) appearanceTimes.set(sequence, performance.now());
  }
}

/** @returns {(sequence: number) => boolean} Tests whether the user can have seen a row by now. */
export function buildShownTest() {
  const maxTime = performance.now() - REACTION_TIME_MS;
  return (sequence) => (appearanceTimes.get(sequence) ?? Infinity) <= maxTime;
}

/** @param {number} sequence */
export function hasAppeared(sequence) {
  return appearanceTimes.has(sequence);
}

export function clearShownRows() {
  appearanceTimes.clear();
}
