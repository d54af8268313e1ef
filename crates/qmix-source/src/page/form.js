// The form for a new tip or a follow-up.

import { describeError, isOutcomeKnown, RefusalError } from "./api.js";
import { getElement, setOptionalText, setText } from "./dom.js";
import { PROGRAM, PROGRAM_CAPITALIZED } from "./edition.js";
import { knownTips } from "./history.js";
import { chooseMailbox, findChosenMailbox, listMailboxes } from "./mailboxes.js";
import { showPassphrase } from "./passphrases.js";
import { conversation } from "./replies.js";
import { addStatusListener, isStopped, latestStatus, refreshStatus, TRACING_RISKS } from "./status.js";
import { createSubmission, findSubmission, isSameDraft, postSubmission, prepareSubmission, submissions } from "./submissions.js";
import { formatDuration, formatNumber } from "./text.js";
import { revealTip } from "./tips.js";

/** @import { Submission } from "./submissions.js" */

const MAX_PACKET_BYTES = 2048;
/** The capacity of a packet that also has a part number or a reply key. */
const MAX_PART_BYTES = 2014;
const MAX_LISTED_PART_BYTES = 1838;

const mailboxInput = getElement("mailbox", HTMLInputElement);
const textInput = getElement("text", HTMLTextAreaElement);
const repliesInput = getElement("allow-replies", HTMLInputElement);
const countTipBytes = () => new TextEncoder().encode(textInput.value).length;

/** The passphrase of the conversation that the form continues, or null while it holds a new tip. */
let followUpPassphrase = null;
/** The form has one draft for a new tip and one for a follow-up, so that neither is sent as the other. */
let hiddenDraft = { mailbox: "", text: "", isFollowUp: true };
export let isSubmitting = false;
/** The form is empty because its tip was accepted, so a repeated submission is no error. */
let isAccepted = false;

const getVisibleDraft = () => ({ mailbox: mailboxInput.value, text: textInput.value, isFollowUp: isFollowUp() });

export const isFollowUp = () => followUpPassphrase !== null;
export const hasDraft = () => textInput.value !== "" || hiddenDraft.text !== "";

/** Makes the form continue the conversation of `passphrase`, or hold a new tip if that is null. */
export function setFollowUpPassphrase(passphrase) {
  if (passphrase === followUpPassphrase) return;
  const draft = hiddenDraft;
  hiddenDraft = getVisibleDraft();
  followUpPassphrase = passphrase;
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

/** With rarer large cover, a visit of 10 minutes has under two such packets, so one more stands out. */
const MAX_HIDING_INTERVAL_SECONDS = 300;

function describeLargePacket(packetLimit) {
  const seconds = latestStatus.large_interval_seconds;
  const isHidden = seconds !== null && seconds <= MAX_HIDING_INTERVAL_SECONDS;
  return "This tip leaves at once as one large packet, and arrives within two minutes. It hides only among those who upload " +
    "a large packet in the same half minute, who may be few. " +
    (isHidden ? "" : "Someone who watches your connection can see that you probably sent a tip, and when. ") +
    `Use Tor, or stay within ${formatNumber(packetLimit)} bytes.`;
}

function describeLongTip(byteCount, packetLimit) {
  if (latestStatus.takes_large_packets && !isFollowUp()) return describeLargePacket(packetLimit);
  const partCount = Math.ceil(byteCount / MAX_LISTED_PART_BYTES);
  const risk = TRACING_RISKS[latestStatus.tracing_risk];
  const schedule = risk
    ? `This tip needs about ${partCount} parts. It would be held back until you accept the risk, because ${risk.cause}. `
    : `This tip leaves in about ${partCount} parts, over ${formatDuration(partCount * latestStatus.tip_interval_seconds)}. `;
  return schedule +
    "A newsroom that works with someone who watches the internet can tell who used the tip line during all that time. " +
    `Use Tor, or stay within ${formatNumber(packetLimit)} bytes.`;
}

/** Only answers show which newsroom has the conversation. */
const listAnsweringNewsrooms = () => [...new Set(isFollowUp() ? conversation?.replies.map(({ mailbox }) => mailbox) : [])];

/** Returns "" unless the follow-up is for a newsroom that has not answered, although another has. */
function describeNewsroomChange() {
  const [names, name] = [listAnsweringNewsrooms(), findChosenMailbox()?.name];
  if (names.length === 0 || !name || names.includes(name)) return "";
  return `Your answers are from ${names.join(" and ")}, but this follow-up goes to ${name}.`;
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
  getElement("unknown-newsroom").hidden = !isFollowUp() || listAnsweringNewsrooms().length > 0;
  setOptionalText("other-newsroom", describeNewsroomChange());
  getElement("replies-choice").hidden = !canReply();
  getElement("no-replies").hidden = canReply();
}

/** @param {any} tip */
const hasEnded = (tip) => tip?.state === "saved" || tip?.state === "ended";
/** @param {any} tip */
const describeEndedTip = ({ state, number }) => `text is ${state === "saved" ? "" : "probably "}saved as tip ${number}`;

/**
 * Returns why `submission` must not be repeated, or "". The program does not know what other runs have delivered.
 * @param {Submission | undefined} submission
 */
function describeConflict(submission) {
  if (!submission) return "";
  const original = knownTips.get(submission.originalName);
  if (hasEnded(original)) return `No second copy was sent: your ${describeEndedTip(original)}.`;
  if (submission.originalName === "") {
    return "No second copy was sent: another run of the program may deliver this tip. If you have discarded it there, change the text.";
  }
  if (submission.unansweredRunId !== null && !isFollowUp() && usesPassphrase() !== (submission.newPassphrase !== null)) {
    return "This tip may have left with the other choice under “Let the newsroom answer me”. Change that back, or it could arrive twice.";
  }
  return "";
}

/** @returns {[HTMLElement, string] | null} The first invalid field with its error message. */
function findFormError() {
  const byteCount = countTipBytes();
  if (!findChosenMailbox()) return [mailboxInput, "Choose a newsroom from the list."];
  if (byteCount === 0) return [textInput, "Write your tip first."];
  const conflict = describeConflict(findSubmission(getVisibleDraft()));
  if (conflict) return [textInput, conflict];
  const invalidIndex = textInput.value.search(/\p{Surrogate}/u);
  if (invalidIndex >= 0) {
    textInput.setSelectionRange(invalidIndex, invalidIndex + 1);
    return [textInput, "The selected character is incomplete and cannot be sent. Delete it."];
  }
  if (byteCount <= getByteLimit()) return null;
  return [textInput, `The tip has ${formatNumber(byteCount)} bytes and the limit is ${formatNumber(getByteLimit())}. Shorten it.`];
}

/**
 * Removes the text of `submission` from the form. Returns false if the source has changed it meanwhile.
 * @param {Submission} submission
 */
function clearDraft(submission) {
  if (isSameDraft(submission.draft, hiddenDraft)) hiddenDraft.text = "";
  else if (isSameDraft(submission.draft, getVisibleDraft())) {
    [textInput.value, isAccepted] = ["", true];
    setOptionalText("form-error", "");
  } else return false;
  return submissions.delete(submission);
}

/**
 * Records that the program has the tip of `submission`, in the entry `entryName`. Returns the result of `clearDraft`.
 * @param {Submission} submission @param {string} entryName
 */
function acceptSubmission(submission, entryName) {
  const { draft, newPassphrase } = submission;
  if (newPassphrase) showPassphrase(newPassphrase, draft.mailbox, entryName);
  if (clearDraft(submission)) return true;
  // An edited text stays. If the source turns it back into this tip, it is a copy.
  submissions.delete(submission);
  submissions.add({ ...createSubmission(draft), originalName: entryName });
  return false;
}

/**
 * Removes a text from the form once the program lists it, or once its original has left, since a later run would accept it.
 * @param {Submission} submission
 */
function resolveSubmission(submission) {
  const { identifiers: { entry_name }, originalName } = submission;
  const [tip, original] = [knownTips.get(entry_name), knownTips.get(originalName)];
  // Another tab has discarded the tip with its passphrase, before anything left.
  if (latestStatus.new_passphrases.some((item) => item.entry_name === entry_name && item.words === null)) submissions.delete(submission);
  else if (tip) {
    if (acceptSubmission(submission, entry_name)) setOptionalText("form-notice", `Your text is listed as tip ${tip.number}.`);
  } else if (hasEnded(original) && !submission.isResolved) {
    submission.isResolved = true;
    if (clearDraft(submission)) setOptionalText("form-notice", `Your ${describeEndedTip(original)}, so it is not sent again.`);
  }
}

/** A reply key and the manifest of a long tip depend on the newsroom's key, which may change until the repetition leaves. */
function describeRepetition() {
  const hasThread = isFollowUp() || findSubmission(getVisibleDraft())?.newPassphrase;
  const condition = hasThread || countTipBytes() > MAX_PACKET_BYTES ? ", unless it changes its key between the two" : "";
  return `If you send it again unchanged from this tab, the newsroom still gets one copy${condition}.`;
}

/** Says what is known about a visible text that the program may have stored and does not list. */
function renderUnansweredSubmission() {
  const runId = isSubmitting ? null : findSubmission(getVisibleDraft())?.unansweredRunId ?? null;
  let text = `${PROGRAM_CAPITALIZED} did not answer, so it may or may not have your tip. Keep this tab open. It looks for the tip once ${PROGRAM} runs again.`;
  if (!isStopped) {
    text = runId === latestStatus?.run_id
      ? "The program did not answer, and does not list your tip yet. If you send it again unchanged, it still leaves only once."
      : `${PROGRAM_CAPITALIZED} stopped before it answered, and does not list your tip. Either it never stored the tip, or a run that this tab did not see has sent it. ` +
        `${describeRepetition()} But a tip that leaves twice could help it to identify you.`;
  }
  setOptionalText("unanswered-notice", runId === null ? "" : text);
}

async function enqueueTip() {
  const [draft, passphrase] = [{ ...getVisibleDraft(), mailbox: findChosenMailbox().name }, followUpPassphrase];
  try {
    const submission = await prepareSubmission(draft, !passphrase && usesPassphrase());
    const entryName = await postSubmission(submission, passphrase);
    acceptSubmission(submission, entryName);
    textInput.readOnly = false;
    await refreshStatus();
    if (!submission.newPassphrase) revealTip(entryName);
  } catch (error) {
    // The advice after a lost response depends on whether the same run is still there.
    if (!isOutcomeKnown(error)) await refreshStatus();
    handleSubmissionError(error, findSubmission(draft));
  }
}

/** @param {unknown} error @param {Submission | undefined} submission */
function handleSubmissionError(error, submission) {
  const isUnanswered = submission !== undefined && submission.unansweredRunId !== null;
  if (isUnanswered && submission.newPassphrase) {
    showPassphrase(submission.newPassphrase, submission.draft.mailbox, submission.identifiers.entry_name);
  }
  if (isUnanswered && !isOutcomeKnown(error)) return;
  const isCopy = isUnanswered || (error instanceof RefusalError && error.originalName !== null);
  setOptionalText("form-error", `${isCopy ? "No second copy was sent" : "The tip was not sent"}: ${describeError(error)}`);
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
  if (describeNewsroomChange() && !confirm(`${describeNewsroomChange()} Send it there?`)) return;
  [isSubmitting, textInput.readOnly] = [true, true];
  setText(getElement("form-progress"), "Encrypting…");
  await enqueueTip();
  [isSubmitting, textInput.readOnly] = [false, false];
  setText(getElement("form-progress"), "");
  renderUnansweredSubmission();
}

function handleInput() {
  isAccepted = false;
  setOptionalText("form-error", "");
  setOptionalText("form-notice", "");
  textInput.ariaInvalid = String(countTipBytes() > getByteLimit());
  renderUnansweredSubmission();
  renderForm();
}

getElement("tip-form").addEventListener("input", handleInput);
getElement("tip-form").addEventListener("submit", submitForm);
addStatusListener(() => {
  if (!isStopped && !isSubmitting) for (const submission of submissions) resolveSubmission(submission);
  renderUnansweredSubmission();
  renderForm();
});
