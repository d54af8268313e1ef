// The form for a reply. Drafts stay in this tab's memory, because browser storage is not encrypted.

import { requestApi } from "./api.js";
import { formatCount, getElement, setOptionalText, setText } from "./dom.js";

// A suspended program accepts connections and never answers.
const SUBMIT_TIMEOUT_MS = 40_000;

const input = getElement("reply-text", HTMLTextAreaElement);
const counter = getElement("reply-byte-counter");

/** The unsent texts, by the digest of their thread. */
const drafts = new Map();
/** The tip and the error message for each draft whose submission has failed, by the digest of its thread. */
const failedDrafts = new Map();
/** The digest of the shown thread. */
let draftKey = "";
let byteLimit = 0;
let isSubmitting = false;

const countBytes = () => new TextEncoder().encode(input.value.trim()).length;

function renderByteCounter() {
  const excess = countBytes() - byteLimit;
  const count = `${countBytes().toLocaleString("en")} of ${byteLimit} bytes`;
  setText(counter, excess > 0 ? `${count}, ${excess.toLocaleString("en")} too many` : count);
  counter.classList.toggle("exceeded", excess > 0);
  input.ariaInvalid = String(excess > 0);
}

function showDraft() {
  input.value = drafts.get(draftKey) ?? "";
  setOptionalText("reply-error", failedDrafts.get(draftKey)?.message ?? "");
  renderByteCounter();
  showFailedDrafts();
}

function showFailedDrafts() {
  const hiddenDrafts = [...failedDrafts].filter(([key]) => key !== draftKey);
  setOptionalText("draft-notice", hiddenDrafts.map(([, { sequence }]) => `The reply to tip ${sequence} is still a draft.`).join(" "));
}

/** Shows the draft for `thread`, or hides the form for null. */
export function showReplyForm(thread) {
  getElement("reply-form").hidden = !thread;
  const previousKey = draftKey;
  [draftKey, byteLimit] = thread ? [thread.digest, thread.max_reply_bytes] : ["", 0];
  if (draftKey !== previousKey) showDraft();
}

function findInputError() {
  const excess = countBytes() - byteLimit;
  if (excess > 0) return `The reply was not sent: it is ${formatCount(excess, "byte")} too long. Shorten it, or split it into several replies.`;
  return countBytes() ? "" : "Write a reply first.";
}

/** Queues the draft as a reply to tip `sequence`. Returns whether the inbox has stored it. */
export async function submitReply(sequence) {
  if (isSubmitting) return false;
  input.focus();
  setOptionalText("reply-error", findInputError());
  if (findInputError()) return false;
  const [key, text] = [draftKey, input.value];
  isSubmitting = true;
  try {
    await requestApi(`threads/${sequence}`, { method: "POST", body: { text }, signal: AbortSignal.timeout(SUBMIT_TIMEOUT_MS) });
  } catch (error) {
    const message = error instanceof Error && error.cause
      ? `The reply was not sent: ${error.message}.`
      : "The program did not answer. Your text is still here. Send it again unless it appears in the thread.";
    failedDrafts.set(key, { sequence, message });
    if (draftKey === key) setOptionalText("reply-error", message);
    showFailedDrafts();
    return false;
  } finally {
    isSubmitting = false;
  }
  // A second Enter on the button lands in the box.
  if (drafts.get(key)?.trim() === text.trim()) drafts.delete(key);
  failedDrafts.delete(key);
  if (draftKey === key) showDraft();
  showFailedDrafts();
  return true;
}

input.addEventListener("input", () => {
  failedDrafts.delete(draftKey);
  if (input.value.trim()) drafts.set(draftKey, input.value);
  else drafts.delete(draftKey);
  setOptionalText("reply-error", "");
  renderByteCounter();
});
// The second click of a double click would submit the emptied form.
getElement("send-reply").addEventListener("click", (event) => event.detail > 1 && event.preventDefault());
addEventListener("beforeunload", (event) => drafts.size && event.preventDefault());
