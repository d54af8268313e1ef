const MAX_TIP_BYTES = 2048;
const MAX_OPTION_COUNT = 50;
const POLL_INTERVAL_MS = 700;

/** For each tip state: the badge's text and style, and the explanation. */
const TIP_STATES = {
  queued: ["Waiting", "", "Not sent yet. It leaves with one of the next packets. Keep the program running."],
  pending: ["Pending", "warning", "On its way, but not confirmed yet. Keep the program running and do not send it again."],
  refused: ["Refused", "danger", "Not sent: the network cannot take it now. The program will try again."],
  saved: ["Saved", "success", "The network signed a receipt and will deliver it once. This program no longer has the text."],
  failed: ["Not sent", "danger", "This tip will not be delivered."],
};
const COVER_ON_TEXT =
  "The program sends packets at random times, and a tip takes the next one. Someone who watches " +
  "your connection can see that you run it, but not whether you sent a tip. Leave it running before and after.";
const COVER_OFF_TEXT = "Cover is off. Someone who watches your connection can see when you send a tip.";

const getElement = (id) => document.getElementById(id);
const mailboxInput = getElement("mailbox");
const optionList = getElement("mailbox-options");
const textInput = getElement("text");
const formatNumber = (value) => value.toLocaleString("en");
const countTipBytes = () => new TextEncoder().encode(textInput.value).length;
const createSearchKey = (name) => name.normalize("NFKD").replace(/\p{M}/gu, "").toLowerCase().trim();

/** Pairs of a name and its search key, in alphabetical order. */
let mailboxes = [];
let directoryVersion = null;
let activeOptionIndex = -1;
const tipElements = new Map();

/** Leaves equal text alone, so that a screen reader does not repeat it. */
function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function showNotice(id, text) {
  setText(getElement(id), text);
  getElement(id).hidden = text === "";
}

async function callApi(method, path, body) {
  const headers = { "content-type": "application/json" };
  const response = await fetch(path, { method, headers, body: JSON.stringify(body) });
  if (!response.ok) throw new Error(await response.text());
  return response.status === 204 ? null : response.json();
}

function findMatches() {
  const query = createSearchKey(mailboxInput.value);
  const words = query.split(/\s+/);
  const matches = mailboxes.filter(([, key]) => words.every((word) => key.includes(word)));
  const getRank = ([, key]) => (key === query ? 0 : key.startsWith(query) ? 1 : 2);
  return matches.sort((left, right) => getRank(left) - getRank(right)).map(([name]) => name);
}

function findChosenMailbox() {
  return mailboxes.find(([name]) => name === mailboxInput.value.trim())?.[0];
}

function renderMailboxHint() {
  const matchCount = findMatches().length;
  const total = formatNumber(mailboxes.length);
  let hint = `Matches: ${formatNumber(matchCount)} of ${total} newsrooms.`;
  if (findChosenMailbox()) hint = `Only ${findChosenMailbox()} can read this tip.`;
  else if (matchCount === mailboxes.length) hint = `Choose among ${total} newsrooms. The search stays on this computer.`;
  setText(getElement("mailbox-hint"), hint);
}

function showOptions(names) {
  const options = names.slice(0, MAX_OPTION_COUNT).map((name, index) =>
    Object.assign(document.createElement("li"), { id: `option-${index}`, role: "option", textContent: name }));
  optionList.replaceChildren(...options);
  optionList.hidden = options.length === 0;
  mailboxInput.ariaExpanded = String(!optionList.hidden);
  mailboxInput.removeAttribute("aria-activedescendant");
  activeOptionIndex = -1;
  renderMailboxHint();
}

function activateOption(index) {
  const options = [...optionList.children];
  if (options.length === 0) return;
  activeOptionIndex = Math.min(Math.max(index, 0), options.length - 1);
  const activeOption = options[activeOptionIndex];
  for (const option of options) option.ariaSelected = String(option === activeOption);
  mailboxInput.setAttribute("aria-activedescendant", activeOption.id);
  activeOption.scrollIntoView({ block: "nearest" });
}

function chooseOption(option) {
  mailboxInput.value = option.textContent;
  mailboxInput.ariaInvalid = "false";
  showOptions([]);
}

function handleMailboxKey(event) {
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
    if (option) chooseOption(option);
    if (findChosenMailbox()) textInput.focus();
  } else if (event.key === "Tab" && activeOption) {
    chooseOption(activeOption);
  } else if (event.key === "Escape") {
    showOptions([]);
  }
}

function renderByteCounter() {
  const byteCount = countTipBytes();
  const excess = byteCount - MAX_TIP_BYTES;
  const counter = getElement("byte-counter");
  const count = `${formatNumber(byteCount)} of ${formatNumber(MAX_TIP_BYTES)} bytes`;
  setText(counter, excess > 0 ? `${count}, ${formatNumber(excess)} too many` : count);
  counter.classList.toggle("exceeded", excess > 0);
  textInput.ariaInvalid = String(excess > 0);
}

/** Returns the first invalid field with its error message, or null. */
function findFormError() {
  const byteCount = countTipBytes();
  if (!findChosenMailbox()) return [mailboxInput, "Choose a newsroom from the list."];
  if (byteCount === 0) return [textInput, "Write your tip first."];
  if (byteCount <= MAX_TIP_BYTES) return null;
  return [textInput, `The tip has ${formatNumber(byteCount)} bytes and the limit is ${formatNumber(MAX_TIP_BYTES)}. Shorten it.`];
}

let isSubmitting = false;

async function submitTip(event) {
  event.preventDefault();
  if (isSubmitting) return;
  const [invalidField, message] = findFormError() ?? [null, ""];
  showNotice("form-error", message);
  if (invalidField) {
    invalidField.ariaInvalid = "true";
    invalidField.focus();
    return;
  }
  isSubmitting = true;
  try {
    const { tip_id } = await callApi("POST", "api/tips", { mailbox: findChosenMailbox(), text: textInput.value });
    textInput.value = "";
    renderByteCounter();
    await refreshStatus();
    tipElements.get(tip_id)?.scrollIntoView({ block: "nearest" });
  } catch (error) {
    showNotice("form-error", `The tip was not sent: ${error.message}`);
  } finally {
    isSubmitting = false;
  }
}

async function discardTip(id) {
  try {
    await callApi("DELETE", `api/tips/${id}`);
    textInput.focus();
  } catch (error) {
    showNotice("form-error", `The tip was not discarded: ${error.message}`);
  }
  await refreshStatus();
}

function renderTip(tip) {
  if (!tipElements.has(tip.id)) {
    const element = getElement("tip-template").content.firstElementChild.cloneNode(true);
    element.querySelector("strong").textContent = tip.mailbox ?? "Packet from an earlier run";
    element.querySelector("button").addEventListener("click", () => discardTip(tip.id));
    getElement("tips").prepend(element);
    tipElements.set(tip.id, element);
  }
  const element = tipElements.get(tip.id);
  const [label, style, explanation] = TIP_STATES[tip.state];
  const badge = element.querySelector(".badge");
  setText(badge, label);
  badge.className = `badge ${style}`;
  setText(element.querySelector("p"), tip.reason ? `${explanation} Reason: ${tip.reason}.` : explanation);
  element.querySelector("button").hidden = tip.state !== "queued" && tip.state !== "refused";
}

function renderStatus(status) {
  status.tips.forEach(renderTip);
  for (const [id, element] of tipElements) {
    if (status.tips.some((tip) => tip.id === id)) continue;
    element.remove();
    tipElements.delete(id);
  }
  getElement("no-tips").hidden = status.tips.length > 0;

  const hasCover = status.next_slot_seconds !== null;
  showNotice("cover-badge", hasCover ? "Cover traffic on" : "Cover traffic off");
  getElement("cover-badge").classList.toggle("warning", !hasCover);
  setText(getElement("cover-text"), hasCover ? COVER_ON_TEXT : COVER_OFF_TEXT);
  getElement("cover-figures").hidden = !hasCover;
  const seconds = Math.ceil(status.next_slot_seconds ?? 0);
  setText(getElement("next-slot"), `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`);
  setText(getElement("cover-count"), formatNumber(status.saved_cover_count));
  showNotice("network-notice", status.refusal ? `The network refused the last packet (${status.refusal}).` : "");
}

async function refreshStatus() {
  try {
    const status = await callApi("GET", "api/tips");
    if (status.directory_version !== directoryVersion) {
      const names = await callApi("GET", "api/mailboxes");
      names.sort(new Intl.Collator("en", { numeric: true }).compare);
      mailboxes = names.map((name) => [name, createSearchKey(name)]);
      directoryVersion = status.directory_version;
      renderMailboxHint();
    }
    renderStatus(status);
  } catch {
    showNotice("cover-badge", "");
    showNotice("network-notice", "The program has stopped. Run “qmix source serve” again to continue.");
  }
}

async function pollStatus() {
  await refreshStatus();
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

mailboxInput.addEventListener("input", () => {
  mailboxInput.ariaInvalid = "false";
  showOptions(findMatches());
});
mailboxInput.addEventListener("click", () => showOptions(findMatches()));
mailboxInput.addEventListener("blur", () => showOptions([]));
mailboxInput.addEventListener("keydown", handleMailboxKey);
// Keeps the focus in the field, whose blur would close the list before the click.
optionList.addEventListener("mousedown", (event) => event.preventDefault());
optionList.addEventListener("click", (event) => event.target.role === "option" && chooseOption(event.target));
textInput.addEventListener("input", renderByteCounter);
getElement("tip-form").addEventListener("input", () => showNotice("form-error", ""));
getElement("tip-form").addEventListener("submit", submitTip);
renderByteCounter();
pollStatus();
