// The only display of a new passphrase. The tab and the program each hold it in memory until it is written down, and
// each restores the other's copy.

import { requestApi } from "./api.js";
import { cloneTemplate, getElement, selectElement, setText } from "./dom.js";
import { knownTips } from "./history.js";
import { latestStatus } from "./status.js";

/** @type {Map<string, { element: HTMLElement, words: string, mailbox: string, runId?: number }>} By `entry_name`. `runId` is the last run that held the passphrase. */
const cards = new Map();
/** @type {Set<string>} The entries whose passphrase is written down or void. */
const closedNames = new Set();
/** @type {Set<string>} The entries whose passphrase this tab has shown, or that need none. */
const checkedNames = new Set();

export const hasVisiblePassphrase = () => cards.size > 0;

/**
 * Returns whether `tip` may have a passphrase that only an earlier run held. The outbox does not record that.
 * @param {any} tip
 */
export const mayHaveLostPassphrase = (tip) => !tip.mailbox && !tip.is_unreported && !checkedNames.has(tip.entry_name);

/** @param {string} entryName */
export function closePassphrase(entryName) {
  cards.get(entryName)?.element.remove();
  cards.delete(entryName);
  closedNames.add(entryName);
}

/** Does nothing if the passphrase is shown or closed. @param {string} words @param {string} mailbox @param {string} entryName */
export function showPassphrase(words, mailbox, entryName) {
  if (cards.has(entryName) || closedNames.has(entryName)) return;
  const element = cloneTemplate("passphrase-template");
  const items = words.split(" ").map((word) => Object.assign(document.createElement("li"), { textContent: word }));
  selectElement(element, "bdi").textContent = mailbox;
  selectElement(element, "ol").append(...items);
  selectElement(element, "button").onclick = (event) => {
    // The button may appear under the pointer during a double click on “Send tip”.
    if (event.detail > 1) return;
    closePassphrase(entryName);
    synchronizePassphrases();
    getElement("tips-heading").focus();
  };
  cards.set(entryName, { element, words, mailbox });
  checkedNames.add(entryName);
  getElement("passphrases").prepend(element);
  element.focus();
}

/** Makes the program forget the closed passphrases, and hold those of earlier runs. After a failure, the next poll tries again. */
function synchronizePassphrases() {
  for (const { entry_name, words } of latestStatus.new_passphrases) {
    if (words !== null && closedNames.has(entry_name)) requestApi("DELETE", `passphrases/${entry_name}`).catch(() => null);
  }
  for (const [entryName, { words, mailbox, runId }] of cards) {
    if (runId !== latestStatus.run_id) requestApi("PUT", `passphrases/${entryName}`, { words, mailbox }).catch(() => null);
  }
}

/** Shows the passphrases that the program still holds, as after a reload, and removes those of tips of which nothing arrives. */
export function renderPassphrases() {
  for (const { entry_name, words, mailbox } of latestStatus.new_passphrases) {
    if (words === null) closePassphrase(entry_name);
    else showPassphrase(words, mailbox, entry_name);
    const card = cards.get(entry_name);
    if (card) card.runId = latestStatus.run_id;
  }
  for (const { entry_name, mailbox } of latestStatus.tips) if (mailbox) checkedNames.add(entry_name);
  for (const [entryName, { element }] of cards) {
    const tip = knownTips.get(entryName);
    if (tip) setText(selectElement(element, "h2 span"), ` (tip ${tip.number})`);
    if (tip?.state === "failed" && tip.progress[0] === 0 && !tip.has_packet) closePassphrase(entryName);
  }
  synchronizePassphrases();
}
