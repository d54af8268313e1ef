// The form for a reply. Drafts stay in this tab's memory, because browser storage is not encrypted.

import { findThreadTip, requestApi } from "./api.js";
import { cloneTemplate, formatCount, getElement, selectElement, setOptionalText, setText } from "./dom.js";

/**
 * @typedef {object} Draft
 * @property {string} text
 * @property {import("./api.js").Thread} thread As it was last shown.
 * @property {string} [error] Why its last submission has failed.
 * @property {number} [lastReplyId] That of its thread at its first submission.
 * @property {boolean} [isOrphaned] Its thread has been deleted.
 */

// A suspended program accepts connections and never answers.
const SUBMIT_TIMEOUT_MS = 40_000;
const NO_ANSWER_TEXT = "The program did not answer, so it may not have your reply. If you send the same text again, it is stored only once.";
const DELETED_THREAD_TEXT = "This source has no tip in the inbox any more, so you cannot send a reply. Your draft stays in this tab.";

const input = getElement("reply-text", HTMLTextAreaElement);
const counter = getElement("reply-byte-counter");

/** @type {Map<string | undefined, Draft>} The unsent texts, by the digest of their thread. */
const drafts = new Map();
/** @type {import("./api.js").Thread | null} */
let shownThread = null;
let isSubmitting = false;

const countBytes = () => new TextEncoder().encode(input.value.trim()).length;

function renderByteCounter() {
  const byteLimit = shownThread?.max_reply_bytes ?? 0;
  const excess = countBytes() - byteLimit;
  const count = `${countBytes().toLocaleString("en")} of ${byteLimit} bytes`;
  setText(counter, excess > 0 ? `${count}, ${excess.toLocaleString("en")} too many` : count);
  counter.classList.toggle("exceeded", excess > 0);
  input.ariaInvalid = String(excess > 0);
}

function showDraft() {
  input.value = drafts.get(shownThread?.digest)?.text ?? "";
  renderByteCounter();
  showError();
}

/** @param {string} [message] */
function showError(message = drafts.get(shownThread?.digest)?.error ?? "") {
  setOptionalText("reply-error", shownThread?.is_deleted ? DELETED_THREAD_TEXT : message);
}

/** Reports the drafts outside the form that have failed, and shows those that no tip leads to. */
function showOtherDrafts() {
  const otherDrafts = [...drafts.values()].filter(({ thread }) => thread.digest !== shownThread?.digest);
  const failedDrafts = otherDrafts.filter((draft) => draft.error && !draft.isOrphaned);
  setOptionalText("draft-notice", failedDrafts.map(({ thread }) => `The reply to tip ${thread.sequence} is still a draft.`).join(" "));
  const [container, orphanedDrafts] = [getElement("orphaned-drafts"), otherDrafts.filter((draft) => draft.isOrphaned)];
  // Rendering equal drafts again would clear the text that the user is copying.
  const digests = orphanedDrafts.map(({ thread }) => thread.digest).join();
  if (container.dataset.digests !== digests) container.replaceChildren(...orphanedDrafts.map(renderOrphanedDraft));
  container.dataset.digests = digests;
  container.hidden = !digests;
}

/** @param {Draft} draft */
function renderOrphanedDraft({ text, thread }) {
  const item = cloneTemplate("orphaned-draft-template");
  selectElement(item, "p").textContent = `Tip ${thread.sequence} is no longer in the inbox, so this draft cannot be sent:`;
  selectElement(item, ".tip-text").textContent = text;
  selectElement(item, "button").addEventListener("click", () => {
    drafts.delete(thread.digest);
    showOtherDrafts();
  });
  return item;
}

/** Finds the drafts whose thread has been deleted. */
export async function refreshDrafts() {
  for (const draft of [...drafts.values()]) draft.isOrphaned = !(await findThreadTip(draft.thread));
  showOtherDrafts();
}

/** @param {import("./api.js").Thread | null} thread Shows its draft, or hides the form for null. */
export function showReplyForm(thread) {
  getElement("reply-form").hidden = !thread;
  const [previousThread, draft] = [shownThread, drafts.get(thread?.digest)];
  shownThread = thread;
  if (draft && thread) Object.assign(draft, { thread, isOrphaned: thread.is_deleted });
  if (thread?.digest !== previousThread?.digest) showDraft();
  else if (thread?.is_deleted !== previousThread?.is_deleted) showError();
  showOtherDrafts();
}

function findInputError() {
  const excess = countBytes() - (shownThread?.max_reply_bytes ?? 0);
  if (excess > 0) return `The reply was not sent: it is ${formatCount(excess, "byte")} too long. Shorten it, or split it into several replies.`;
  return countBytes() ? "" : "Write a reply first.";
}

/** Queues the shown draft. Returns whether the inbox has stored it. */
export async function submitReply() {
  if (isSubmitting) return false;
  input.focus();
  showError(findInputError());
  const draft = drafts.get(shownThread?.digest);
  if (!draft || findInputError() || draft.thread.is_deleted) return false;
  const { text, thread: { digest, sequence, last_reply_id } } = draft;
  draft.lastReplyId ??= last_reply_id;
  isSubmitting = true;
  try {
    const body = { text, digest, last_reply_id: draft.lastReplyId };
    await requestApi(`threads/${sequence}`, { method: "POST", body, signal: AbortSignal.timeout(SUBMIT_TIMEOUT_MS) });
    draft.error = "";
    // A second Enter on the button lands in the box.
    if (drafts.get(digest)?.text.trim() === text.trim()) drafts.delete(digest);
    if (shownThread?.digest === digest) showDraft();
  } catch (error) {
    draft.error = error instanceof Error && error.cause ? `The reply was not sent: ${error.message}.` : NO_ANSWER_TEXT;
    showError();
  }
  isSubmitting = false;
  showOtherDrafts();
  return !draft.error;
}

input.addEventListener("input", () => {
  if (!shownThread) return;
  const draft = drafts.get(shownThread.digest) ?? { thread: shownThread, isOrphaned: shownThread.is_deleted };
  if (input.value.trim()) drafts.set(shownThread.digest, Object.assign(draft, { text: input.value, error: "" }));
  else drafts.delete(shownThread.digest);
  showError();
  renderByteCounter();
});
// The second click of a double click would submit the emptied form.
getElement("send-reply").addEventListener("click", (event) => event.detail > 1 && event.preventDefault());
addEventListener("beforeunload", (event) => drafts.size && event.preventDefault());
