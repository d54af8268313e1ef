// The only display of a new passphrase.

import { cloneTemplate, getElement, selectElement } from "./dom.js";

/** By passphrase. */
const cards = new Map();

export const hasVisiblePassphrase = () => cards.size > 0;

export function showPassphrase(passphrase, mailbox) {
  const card = cloneTemplate("passphrase-template");
  const items = passphrase.split(" ").map((word) => Object.assign(document.createElement("li"), { textContent: word }));
  selectElement(card, "bdi").textContent = mailbox;
  selectElement(card, "ol").append(...items);
  selectElement(card, "button").onclick = (event) => {
    // The button may appear under the pointer during a double click on “Send tip”.
    if (event.detail > 1) return;
    card.remove();
    cards.delete(passphrase);
    getElement("tips-heading").focus();
  };
  cards.get(passphrase)?.remove();
  cards.set(passphrase, card);
  getElement("passphrases").prepend(card);
  card.focus();
}
