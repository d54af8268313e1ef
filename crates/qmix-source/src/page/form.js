// The form for a new tip or a follow-up.

import { describeError, RefusalError, requestApi } from "./api.js";
import { getElement, setOptionalText, setText } from "./dom.js";
import { chooseMailbox, findChosenMailbox, listMailboxes } from "./mailboxes.js";
import { renderPassphrases, showPassphrase } from "./passphrases.js";
import { addStatusListener, isStopped, latestStatus, refreshStatus } from "./status.js";
import { formatDuration, formatNumber } from "./text.js";
import { revealTip } from "./tips.js";

const MAX_PACKET_BYTES = 2048;
/** The capacity of a packet that also has a part number or a reply key. */
const MAX_PART_BYTES = 2014;
const MAX_LISTED_PART_BYTES = 1838;
const NO_ANSWER_TEXT =
  "The program did not answer. Your text is still here. Start the program, and send the tip again only if it is not listed under “Your tips”.";

const mailboxInput = getElement("mailbox", HTMLInputElement);
const textInput = getElement("text", HTMLTextAreaElement);
const repliesInput = getElement("allow-replies", HTMLInputElement);
const countTipBytes = () => new TextEncoder().encode(textInput.value).length;

/** The passphrase of the conversation that the form continues, or null while it holds a new tip. */
let followUpPassphrase = null;
/** A repeated submission uses the same passphrase, since the first one may have been accepted. */
let newPassphrase = null;
/** The form has one draft for a new tip and one for a follow-up, so that neither is sent as the other. */
let hiddenDraft = { mailbox: "", text: "" };
export let isSubmitting = false;
/** @type {{ mailbox: string, text: string, isFollowUp: boolean, number: number, runId: number, isSaved?: boolean } | null} The refused text in the form, with the number of the waiting tip that it repeats. */
let repetition = null;
/** The form is empty because its tip was accepted, so a repeated submission is no error. */
let isAccepted = false;

const getVisibleDraft = () => ({ mailbox: mailboxInput.value, text: textInput.value });
/** The same text is another tip if it is for another newsroom, or if only one of the two is a follow-up. */
const isRepetition = ({ mailbox, text }, isFollowUpDraft) =>
  repetition !== null && repetition.text === text && repetition.mailbox === mailbox.trim() && repetition.isFollowUp === isFollowUpDraft;

export const isFollowUp = () => followUpPassphrase !== null;
export const hasDraft = () => textInput.value !== "" || hiddenDraft.text !== "";

/** Makes the form continue the conversation of `passphrase`, or hold a new tip if that is null. */
export function setFollowUpPassphrase(passphrase) {
  if (passphrase === followUpPassphrase) return;
  followUpPassphrase = passphrase;
  const draft = hiddenDraft;
  hiddenDraft = getVisibleDraft();
  textInput.value = draft.text;
  getElement("follow-up-warning").hidden = !passphrase;
  getElement("replies-field").hidden = Boolean(passphrase);
  setText(getElement("text-label"), passphrase ? "Your follow-up" : "Your tip");
  setText(getElement("send"), passphrase ? "Send follow-up" : "Send tip");
  chooseMailbox(draft.mailbox);
}

/** Returns the chosen mailbox, or all of them. */
function listCandidates() {
  return findChosenMailbox() ? [findChosenMailbox()] : listMailboxes();
}

const canReply = () => listCandidates().some(({ threadByteLimit }) => threadByteLimit);
const usesPassphrase = () => isFollowUp() || (repliesInput.checked && canReply());

function getByteLimit() {
  const hasThread = usesPassphrase();
  const limits = listCandidates().map(({ byteLimit, threadByteLimit }) => (hasThread && threadByteLimit) || byteLimit);
  return Math.max(MAX_PART_BYTES, ...new Set(limits));
}

function describeLongTip(byteCount, packetLimit) {
  const partCount = Math.ceil(byteCount / MAX_LISTED_PART_BYTES);
  return `This tip leaves in about ${partCount} parts, over ${formatDuration(partCount * latestStatus.tip_interval_seconds)}. ` +
    "A newsroom that works with someone who watches the internet can tell who ran this program during all that time. " +
    `Use Tor, or stay within ${formatNumber(packetLimit)} bytes.`;
}

function renderForm() {
  const [byteCount, byteLimit] = [countTipBytes(), getByteLimit()];
  const excess = byteCount - byteLimit;
  const counter = getElement("byte-counter");
  const count = `${formatNumber(byteCount)} of ${formatNumber(byteLimit)} bytes`;
  setText(counter, excess > 0 ? `${count}, ${formatNumber(excess)} too many` : count);
  counter.classList.toggle("exceeded", excess > 0);
  const packetLimit = usesPassphrase() ? MAX_PART_BYTES : MAX_PACKET_BYTES;
  setOptionalText("long-tip-notice", byteCount > packetLimit && excess <= 0 ? describeLongTip(byteCount, packetLimit) : "");
  getElement("replies-choice").hidden = !canReply();
  getElement("no-replies").hidden = canReply();
}

/** @returns {[HTMLElement, string] | null} The first invalid field with its error message. */
function findFormError() {
  const byteCount = countTipBytes();
  if (!findChosenMailbox()) return [mailboxInput, "Choose a newsroom from the list."];
  if (byteCount === 0) return [textInput, "Write your tip first."];
  // A later run would not know that an earlier one, or another process, has delivered it.
  if (repetition && isRepetition(getVisibleDraft(), isFollowUp())) {
    if (repetition.isSaved) return [textInput, `No second copy was sent: your text is saved as tip ${repetition.number}.`];
    if (repetition.number === 0) return [textInput, "No second copy was sent: another run of the program may deliver this tip. If you have discarded it there, change the text."];
  }
  const invalidIndex = textInput.value.search(/\p{Surrogate}/u);
  if (invalidIndex >= 0) {
    textInput.setSelectionRange(invalidIndex, invalidIndex + 1);
    return [textInput, "The selected character is incomplete and cannot be sent. Delete it."];
  }
  if (byteCount <= getByteLimit()) return null;
  return [textInput, `The tip has ${formatNumber(byteCount)} bytes and the limit is ${formatNumber(getByteLimit())}. Shorten it.`];
}

/** The source may have switched the drafts since `text` was submitted. */
function clearDraft(text) {
  if (textInput.value === text) textInput.value = "";
  else if (hiddenDraft.text === text) hiddenDraft.text = "";
}

/** Removes a refused copy from the form once its original has left, since a later run would accept it. */
function resolveRepetition() {
  const isRestarted = repetition?.runId !== latestStatus.run_id;
  const tip = latestStatus.tips.find(({ number, mailbox }) => number === repetition?.number && !(isRestarted && mailbox));
  if (!repetition || repetition.isSaved || tip?.state !== "saved") return;
  repetition.isSaved = true;
  if (isRepetition(hiddenDraft, !isFollowUp())) hiddenDraft.text = "";
  if (!isRepetition(getVisibleDraft(), isFollowUp())) return;
  textInput.value = "";
  setOptionalText("form-error", "");
  setOptionalText("form-notice", `Your text is saved as tip ${tip.number}, so it is not sent again.`);
  [isAccepted, repetition] = [true, null];
}

function describeSubmissionError(error) {
  if (!(error instanceof RefusalError)) return NO_ANSWER_TEXT;
  return `${error.repeatedTipNumber !== null ? "No second copy was sent" : "The tip was not sent"}: ${describeError(error)}`;
}

async function enqueueTip() {
  const tip = { mailbox: findChosenMailbox().name, text: textInput.value };
  const isNewThread = !followUpPassphrase && usesPassphrase();
  if (followUpPassphrase) tip.thread = { passphrase: followUpPassphrase, is_follow_up: true };
  if (isNewThread) tip.thread = { passphrase: (newPassphrase ??= await requestApi("POST", "passphrases")), is_follow_up: false };
  const showNewPassphrase = (tipId) => isNewThread && showPassphrase(tip.thread.passphrase, tip.mailbox, tipId);
  const { tip_id } = await requestApi("POST", "tips", tip).catch((error) => {
    if (!(error instanceof RefusalError)) showNewPassphrase(null);
    else if (error.repeatedTipNumber !== null) repetition = { mailbox: tip.mailbox, text: tip.text, isFollowUp: tip.thread?.is_follow_up === true, number: error.repeatedTipNumber, runId: latestStatus.run_id };
    throw error;
  });
  clearDraft(tip.text);
  [isAccepted, newPassphrase, textInput.readOnly] = [true, null, false];
  showNewPassphrase(tip_id);
  await refreshStatus();
  if (!isNewThread) revealTip(tip_id);
}

async function submitForm(event) {
  event.preventDefault();
  if (isSubmitting || isAccepted) return;
  const [invalidField, message] = findFormError() ?? [null, ""];
  setOptionalText("form-error", message);
  if (invalidField) {
    invalidField.ariaInvalid = "true";
    invalidField.focus();
    return;
  }
  [isSubmitting, textInput.readOnly] = [true, true];
  setText(getElement("form-progress"), "Encrypting…");
  try {
    await enqueueTip();
  } catch (error) {
    setOptionalText("form-error", describeSubmissionError(error));
  }
  [isSubmitting, textInput.readOnly] = [false, false];
  setText(getElement("form-progress"), "");
}

function handleInput() {
  [isAccepted, newPassphrase] = [false, null];
  setOptionalText("form-error", "");
  setOptionalText("form-notice", "");
  textInput.ariaInvalid = String(countTipBytes() > getByteLimit());
  renderForm();
}

getElement("tip-form").addEventListener("input", handleInput);
getElement("tip-form").addEventListener("submit", submitForm);
addStatusListener(() => {
  if (!isStopped && !isSubmitting) {
    resolveRepetition();
    renderPassphrases();
  }
  renderForm();
});
