// Formatting. Tips reach the document only as text nodes.

import { formatCount } from "./dom.js";

const HOUR_FORMATS = {
  medium: new Intl.DateTimeFormat([], { dateStyle: "medium", timeStyle: "short" }),
  long: new Intl.DateTimeFormat([], { dateStyle: "long", timeStyle: "short" }),
};

/** Shows the text of `tip` from offset `start` to `end`, with its search matches marked. */
export function setHighlightedText(element, tip, start = 0, end = Infinity) {
  const [text, highlights] = [tip.text.slice(0, end), tip.highlights.filter(([matchStart]) => matchStart < end)];
  const [prefix, key] = [start ? "…" : "", highlights.join()];
  if (element.textContent === prefix + text.slice(start) && element.dataset.highlights === key) return;
  element.dataset.highlights = key;
  element.replaceChildren(prefix);
  let offset = start;
  for (const [matchStart, matchEnd] of highlights) {
    const mark = document.createElement("mark");
    mark.textContent = text.slice(matchStart, matchEnd);
    element.append(text.slice(offset, matchStart), mark);
    offset = matchEnd;
  }
  element.append(text.slice(offset));
}

export function formatTitle(tip) {
  if (tip.is_damaged) return `Tip ${tip.sequence} (damaged)`;
  return `Tip ${tip.sequence}${tip.missing_part_count ? ` (${formatCount(tip.missing_part_count, "part")} missing)` : ""}`;
}

/** The inbox keeps only the start of the hour in which a tip arrived. */
export function formatHour(unixSeconds, dateStyle) {
  return HOUR_FORMATS[dateStyle].formatRange(unixSeconds * 1000, (unixSeconds + 3600) * 1000);
}
