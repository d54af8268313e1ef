// The tips that the user has selected. A tip stays selected whether or not the list shows it.

import { requestApi } from "./api.js";
import { formatCount, setOptionalText } from "./dom.js";

/** @type {Set<number>} */
export const selectedSequences = new Set();
/** The number of tips that the inbox had deleted at the last call of `dropDeletedTips`. */
let knownDeletionCount = 0;

/** @returns {Promise<number[]>} The sequences of all tips that match `query`. */
export async function fetchSequences(query) {
  return (await requestApi("sequences", { query })).json();
}

/** Returns a query that names exactly `sequences`. */
export async function storeSelection(sequences) {
  return { selection_id: await (await requestApi("selections", { method: "POST", body: sequences })).json() };
}

export function clearSelectedSequences() {
  selectedSequences.clear();
  setOptionalText("selection-notice", "");
}

/** Selects `sequences` again after a failed deletion, which may have removed some of them. */
export function restoreSelectedSequences(sequences) {
  for (const sequence of sequences) selectedSequences.add(sequence);
  knownDeletionCount = NaN;
}

/** Deselects the tips that no longer exist, and says so. */
export async function dropDeletedTips({ last_sequence, total_count }) {
  const deletionCount = last_sequence - total_count;
  if (selectedSequences.size && deletionCount !== knownDeletionCount) {
    const existing = new Set(await fetchSequences({}));
    const deleted = [...selectedSequences].filter((sequence) => !existing.has(sequence));
    for (const sequence of deleted) selectedSequences.delete(sequence);
    if (deleted.length) {
      const cause = "A tip leaves it when it is deleted elsewhere, or gets another part and thus a new number.";
      setOptionalText("selection-notice", `The selection has lost ${formatCount(deleted.length, "tip")}. ${cause}`);
    }
  }
  knownDeletionCount = deletionCount;
}
