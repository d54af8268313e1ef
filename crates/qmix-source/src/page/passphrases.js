// The only display of a new passphrase.

import { requestApi } from "./api.js";
import { cloneTemplate, getElement, selectElement, setText } from "./dom.js";
import { latestStatus } from "./status.js";

/** By passphrase: its element, its tip's identifier if known, and that tip's last status. */
const cards = new Map();
/** The passphrases that are written down or void. */
const closedPassphrases = new Set();

export const hasVisiblePassphrase = () => cards.size > 0;

function closeCard(passphrase) {
  cards.get(passphrase)?.element.remove();
  cards.delete(passphrase);
  closedPassphrases.add(passphrase);
}

export function showPassphrase(passphrase, mailbox, tipId = null) {
  const element = cloneTemplate("passphrase-template");
  const items = passphrase.split(" ").map((word) => Object.assign(document.createElement("li"), { textContent: word }));
  selectElement(element, "bdi").textContent = mailbox;
  selectElement(element, "ol").append(...items);
  selectElement(element, "button").onclick = (event) => {
    // The button may appear under the pointer during a double click on “Send tip”.
    if (event.detail > 1) return;
    closeCard(passphrase);
    forgetClosedPassphrases();
    getElement("tips-heading").focus();
  };
  cards.get(passphrase)?.element.remove();
  cards.set(passphrase, { element, tipId, tip: null });
  getElement("passphrases").prepend(element);
  element.focus();
}

/** Removes the passphrase of a tip of which nothing will arrive. */
export function closeTipPassphrase(tipId) {
  for (const [passphrase, card] of cards) if (card.tipId === tipId) closeCard(passphrase);
}

/** After a failure, the next poll tries again. */
function forgetClosedPassphrases() {
  for (const { tip_id, words } of latestStatus.new_passphrases) {
    if (closedPassphrases.has(words)) requestApi("DELETE", `passphrases/${tip_id}`).catch(() => null);
  }
}

/** A restart gives a waiting tip another identifier, and keeps its number. */
function findCardTip({ tipId, tip, runId }) {
  const isRestarted = tip && tip.state !== "saved" && runId !== latestStatus.run_id;
  return latestStatus.tips.find(({ id, number, mailbox }) => (isRestarted ? !mailbox && number === tip.number : id === tipId));
}

/** Shows the passphrases that the program still holds, as after a reload, and removes those of discarded tips. */
export function renderPassphrases() {
  for (const { tip_id, words, mailbox } of latestStatus.new_passphrases) {
    if (words === null) closeTipPassphrase(tip_id);
    else if (cards.has(words)) cards.get(words).tipId = tip_id;
    else if (!closedPassphrases.has(words)) showPassphrase(words, mailbox, tip_id);
  }
  for (const [passphrase, card] of cards) {
    const tip = findCardTip(card);
    if (tip) setText(selectElement(card.element, "h2 span"), ` (tip ${tip.number})`);
    if (tip?.state === "failed" && tip.progress[0] === 0 && !tip.has_packet) closeCard(passphrase);
    Object.assign(card, { tipId: tip?.id ?? card.tipId, tip, runId: latestStatus.run_id });
  }
  forgetClosedPassphrases();
}
