import { fetchVerified } from "./request.js";

const MAX_PACKET_BYTES = 2048;
const MAX_PART_BYTES = 2014;
const POLL_INTERVAL_MS = 700;
/** A suspended program accepts connections and never answers. */
const STATUS_TIMEOUT_MS = 3000;

/** For each tip state: the badge's text and style, the explanation, and the labels of its buttons. */
const TIP_STATES = {
  queued: {
    label: "Waiting", style: "warning", discard: "Discard",
    explain: (tip) => `Not sent yet. It leaves ${describeWait(tip)}.`,
  },
  pending: {
    label: "Pending", style: "warning",
    explain: () => "On its way, but not confirmed yet. That usually takes seconds, and the program keeps trying. Do not send it again.",
  },
  refused: {
    label: "Refused", style: "danger", discard: "Discard",
    explain: (tip) => `Not sent: ${tip.reason}. The program tries again ${describeWait(tip)}.`,
  },
  saved: {
    label: "Saved", style: "success",
    explain: () => "The network has confirmed it and will deliver it once. It is no longer on this computer.",
  },
  failed: {
    label: "Not sent", style: "danger", discard: "Dismiss",
    explain: (tip) => `This tip will not be delivered: ${tip.reason}.`,
  },
  uncertain_recipient: {
    label: "Needs an answer", style: "danger", discard: "Discard", confirm: "No, send it",
    explain: (tip) => `Not sent yet. Is this tip for ${tip.reason.join(" or ")}? Since you wrote it, that newsroom has ` +
      "closed or changed its key. If it is, discard it and write it again.",
  },
  expired: {
    label: "Unconfirmed", style: "danger", discard: "Discard", confirm: "Send again",
    explain: () => "It is too late to find out whether this tip arrived. Sending it twice could help the newsroom to identify you.",
  },
  unknown: {
    label: "Unknown", style: "danger",
    explain: () => "This page cannot tell what has happened to this tip until the program runs again.",
  },
};
const STOPPED_TEXT =
  "The program has stopped or does not answer. Run “qmix source serve” again, and this page continues. " +
  "If the program shows another address, open that one.";
const NO_ANSWER_TEXT =
  "The program did not answer. Your text is still here. Start the program, and send the tip again only if it is not listed under “Your tips”.";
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
let byteLimits = new Map();
let directoryVersion = null;
let latestStatus = null;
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

async function callApi(method, path, body, signal) {
  const headers = { "content-type": "application/json" };
  const response = await fetchVerified(path, { method, headers, body: JSON.stringify(body), signal });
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
  renderByteCounter();
}

function showOptions(names) {
  const options = names.map((name, index) =>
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

function getByteLimit() {
  return byteLimits.get(findChosenMailbox()) ?? Math.max(MAX_PACKET_BYTES, ...new Set(byteLimits.values()));
}

function describeLongTip(byteCount) {
  const partCount = Math.ceil(byteCount / MAX_PART_BYTES);
  const minutes = Math.ceil(partCount * latestStatus?.slot_interval_seconds / 60);
  return `This tip leaves in about ${partCount} parts${minutes > 1 ? `, over about ${formatNumber(minutes)} minutes` : ""}. ` +
    "Each further part makes it easier for a newsroom that works with someone who watches the internet to identify you. " +
    `Use Tor, or stay within ${formatNumber(MAX_PACKET_BYTES)} bytes.`;
}

function renderByteCounter() {
  const byteCount = countTipBytes();
  const excess = byteCount - getByteLimit();
  const counter = getElement("byte-counter");
  const count = `${formatNumber(byteCount)} of ${formatNumber(getByteLimit())} bytes`;
  setText(counter, excess > 0 ? `${count}, ${formatNumber(excess)} too many` : count);
  counter.classList.toggle("exceeded", excess > 0);
  textInput.ariaInvalid = String(excess > 0);
  showNotice("long-tip-notice", byteCount > MAX_PACKET_BYTES && excess <= 0 ? describeLongTip(byteCount) : "");
}

/** Returns the first invalid field with its error message, or null. */
function findFormError() {
  const byteCount = countTipBytes();
  if (!findChosenMailbox()) return [mailboxInput, "Choose a newsroom from the list."];
  if (byteCount === 0) return [textInput, "Write your tip first."];
  if (byteCount <= getByteLimit()) return null;
  return [textInput, `The tip has ${formatNumber(byteCount)} bytes and the limit is ${formatNumber(getByteLimit())}. Shorten it.`];
}

let isSubmitting = false;
/** The form is empty because its tip was accepted, so a repeated submission is no error. */
let isAccepted = false;

async function submitTip(event) {
  event.preventDefault();
  if (isSubmitting || isAccepted) return;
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
    isAccepted = true;
    renderByteCounter();
    await refreshStatus();
    tipElements.get(tip_id)?.scrollIntoView({ block: "nearest" });
  } catch (error) {
    showNotice("form-error", error instanceof TypeError ? NO_ANSWER_TEXT : `The tip was not sent: ${error.message}.`);
  } finally {
    isSubmitting = false;
  }
}

async function changeTip(event, method, id, body) {
  // After the first click of a double click, another tip's button may be under the pointer.
  if (event.detail > 1) return;
  try {
    await callApi(method, `api/tips/${id}`, body);
    textInput.focus({ preventScroll: true });
  } catch (error) {
    showNotice("form-error", `The tip was not changed: ${error.message}.`);
  }
  await refreshStatus();
}

/** Estimates when the slot of a queued tip comes. */
function describeWait(tip) {
  const { tips, next_slot_seconds, slot_interval_seconds } = latestStatus;
  if (next_slot_seconds === null) return "within a minute";
  const queueIndex = tips.filter(({ state }) => state === "queued" || state === "refused").indexOf(tip);
  const minutes = Math.ceil((next_slot_seconds + queueIndex * slot_interval_seconds) / 60);
  return minutes <= 1 ? "in about a minute" : `in about ${formatNumber(minutes)} minutes`;
}

function describeProgress({ state, progress: [partIndex, partCount] }) {
  if (partCount === 1 || state === "saved") return "";
  return `${partIndex > 0 ? "The earlier parts are saved and cannot be taken back. " : ""}Part ${partIndex + 1} of ${partCount}: `;
}

function renderButton(button, label, handleClick) {
  setText(button, label ?? "");
  button.hidden = !label;
  button.onclick = handleClick;
}

function renderTip(tip) {
  if (!tipElements.has(tip.id)) {
    const element = getElement("tip-template").content.firstElementChild.cloneNode(true);
    const earlierTitle = tip.kind === "tip" ? "Tip from an earlier run" : "Tip or cover from an earlier run";
    element.querySelector("strong").textContent = tip.mailbox ?? earlierTitle;
    getElement("tips").prepend(element);
    tipElements.set(tip.id, element);
  }
  const element = tipElements.get(tip.id);
  const { label, style, explain, discard, confirm } = TIP_STATES[tip.state];
  const badge = element.querySelector(".badge");
  setText(badge, label);
  badge.className = `badge ${style}`;
  setText(element.querySelector("p"), describeProgress(tip) + explain(tip));
  renderButton(element.querySelector(".confirm"), confirm, (event) => changeTip(event, "POST", tip.id, tip.reason ?? []));
  renderButton(element.querySelector(".discard"), discard, (event) => changeTip(event, "DELETE", tip.id));
}

function describeClosing({ tips, keeps_text, next_slot_seconds }) {
  if (!tips.some(({ state }) => ["queued", "refused", "pending"].includes(state))) {
    const advice = next_slot_seconds === null ? "" : " Leaving the program running for a while hides when you sent a tip.";
    return `Nothing is being sent. You can close this tab and the program.${advice}`;
  }
  return "You can close this tab, but keep the program running until every tip is saved. If it stops earlier, " + (keeps_text
    ? "your tips stay encrypted on this computer and continue when you start it again."
    : "you may have to write your tips again.");
}

function describeProblems({ refusal, clock_error_minutes }) {
  const hours = Math.round(Math.abs(clock_error_minutes) / 60);
  return [
    refusal && `Tips cannot leave right now: ${refusal}.`,
    hours > 0 && `This computer’s clock is about ${formatNumber(hours)} h ${clock_error_minutes > 0 ? "ahead" : "behind"}, ` +
      "which can make you recognisable. Correct its time and time zone.",
  ].filter(Boolean).join(" ");
}

function renderStatus(status) {
  latestStatus = status;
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
  showNotice("network-notice", describeProblems(status));
  showNotice("closing-advice", describeClosing(status));
}

async function refreshStatus() {
  try {
    const status = await callApi("GET", "api/tips", undefined, AbortSignal.timeout(STATUS_TIMEOUT_MS));
    if (status.directory_version !== directoryVersion) {
      byteLimits = new Map(await callApi("GET", "api/mailboxes"));
      const names = [...byteLimits.keys()];
      names.sort(new Intl.Collator("en", { numeric: true }).compare);
      mailboxes = names.map((name) => [name, createSearchKey(name)]);
      directoryVersion = status.directory_version;
      renderMailboxHint();
    }
    renderStatus(status);
  } catch {
    showNotice("cover-badge", "");
    showNotice("network-notice", STOPPED_TEXT);
    showNotice("closing-advice", "");
    getElement("cover-figures").hidden = true;
    for (const tip of latestStatus?.tips ?? []) {
      if (tip.state !== "saved") renderTip({ ...tip, state: "unknown" });
    }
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
getElement("tip-form").addEventListener("input", () => {
  isAccepted = false;
  showNotice("form-error", "");
});
addEventListener("beforeunload", (event) => textInput.value !== "" && event.preventDefault());
getElement("tip-form").addEventListener("submit", submitTip);
renderByteCounter();
pollStatus();
