// The field in which the source chooses a newsroom. The search causes no request.

import { getElement, setText } from "./dom.js";
import { formatNumber } from "./text.js";

const input = getElement("mailbox", HTMLInputElement);
const optionList = getElement("mailbox-options");
const createSearchKey = (name) => name.normalize("NFKD").replace(/\p{M}/gu, "").toLowerCase().trim();

/** By name, in alphabetical order. */
let mailboxes = new Map();
let activeOptionIndex = -1;

export const listMailboxes = () => [...mailboxes.values()];
export const findChosenMailbox = () => mailboxes.get(input.value.trim());

/** Each of `rows` has a name, and its limits in bytes without and with a passphrase. */
export function setMailboxes(rows) {
  const { compare } = new Intl.Collator("en", { numeric: true });
  rows.sort(([left], [right]) => compare(left, right));
  mailboxes = new Map(rows.map(([name, byteLimit, threadByteLimit]) =>
    [name, { name, key: createSearchKey(name), byteLimit, threadByteLimit }]));
  renderHint();
}

export function chooseMailbox(name) {
  input.value = name;
  input.ariaInvalid = "false";
  showOptions([]);
  getElement("tip-form").dispatchEvent(new Event("input"));
}

function findMatches() {
  const query = createSearchKey(input.value);
  const words = query.split(/\s+/);
  const matches = listMailboxes().filter(({ key }) => words.every((word) => key.includes(word)));
  const getRank = ({ key }) => (key === query ? 0 : key.startsWith(query) ? 1 : 2);
  return matches.sort((left, right) => getRank(left) - getRank(right)).map(({ name }) => name);
}

function renderHint() {
  const matchCount = findMatches().length;
  const total = formatNumber(mailboxes.size);
  let hint = `Matches: ${formatNumber(matchCount)} of ${total} newsrooms.`;
  if (findChosenMailbox()) hint = `Only ${findChosenMailbox().name} can read this tip.`;
  else if (matchCount === mailboxes.size) hint = `Choose among ${total} newsrooms. The search stays on this computer.`;
  setText(getElement("mailbox-hint"), hint);
}

function showOptions(names) {
  const options = names.map((name, index) =>
    Object.assign(document.createElement("li"), { id: `option-${index}`, role: "option", textContent: name }));
  optionList.replaceChildren(...options);
  optionList.hidden = options.length === 0;
  input.ariaExpanded = String(!optionList.hidden);
  input.removeAttribute("aria-activedescendant");
  activeOptionIndex = -1;
  renderHint();
}

function activateOption(index) {
  const options = [...optionList.children];
  if (options.length === 0) return;
  activeOptionIndex = Math.min(Math.max(index, 0), options.length - 1);
  const activeOption = options[activeOptionIndex];
  for (const option of options) option.ariaSelected = String(option === activeOption);
  input.setAttribute("aria-activedescendant", activeOption.id);
  activeOption.scrollIntoView({ block: "nearest" });
}

function handleKey(event) {
  const activeOption = optionList.children[activeOptionIndex];
  if (event.isComposing) return;
  if (event.key === "ArrowDown" || event.key === "ArrowUp") {
    event.preventDefault();
    if (optionList.hidden) showOptions(findMatches());
    activateOption(activeOptionIndex + (event.key === "ArrowDown" ? 1 : -1));
  } else if (event.key === "Enter") {
    // Enter in this field never sends the tip.
    event.preventDefault();
    const option = activeOption ?? (optionList.children.length === 1 ? optionList.firstChild : null);
    if (option) chooseMailbox(option.textContent);
    if (findChosenMailbox()) getElement("text").focus();
  } else if (event.key === "Tab" && activeOption) {
    chooseMailbox(activeOption.textContent);
  } else if (event.key === "Escape") {
    showOptions([]);
  }
}

input.addEventListener("input", () => {
  input.ariaInvalid = "false";
  showOptions(findMatches());
});
input.addEventListener("click", () => showOptions(findMatches()));
input.addEventListener("blur", () => showOptions([]));
input.addEventListener("keydown", handleKey);
// Keeps the focus in the field, whose blur would close the list before the click.
optionList.addEventListener("mousedown", (event) => event.preventDefault());
optionList.addEventListener("click", ({ target }) => target instanceof HTMLLIElement && chooseMailbox(target.textContent));
