// The submissions of texts that are still in the form. Each has identifiers that the tab has chosen, so the tab
// finds its tip in any later run, and neither the program nor the newsroom takes a repetition for a new tip.

import { NotSentError, RefusalError, requestApi } from "./api.js";
import { latestStatus } from "./status.js";

/**
 * The same text is another tip if it is for another newsroom, or if only one of the two is a follow-up.
 * @typedef {{ mailbox: string, text: string, isFollowUp: boolean }} Draft
 *
 * @typedef {object} Submission
 * @property {Draft} draft
 * @property {{ tip_id: string, entry_name: string }} identifiers
 * @property {string | null} newPassphrase
 * @property {number | null} unansweredRunId The run that may have stored the tip without an answer.
 * @property {string | null} originalName The entry of the tip of which it was refused as a copy; "" in another process.
 * @property {boolean} [isResolved] The form has handled the end of that tip.
 */

/** @type {Set<Submission>} */
export const submissions = new Set();

const generateIdentifier = () =>
  Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => byte.toString(16).padStart(2, "0")).join("");

/** @param {Draft} left @param {Draft} right */
export const isSameDraft = (left, right) =>
  left.text === right.text && left.mailbox.trim() === right.mailbox.trim() && left.isFollowUp === right.isFollowUp;

/** @param {Draft} draft */
export const findSubmission = (draft) => [...submissions].find((submission) => isSameDraft(submission.draft, draft));

/** @param {Draft} draft @returns {Submission} */
export function createSubmission(draft) {
  const identifiers = { tip_id: generateIdentifier(), entry_name: generateIdentifier() };
  return { draft, identifiers, newPassphrase: null, unansweredRunId: null, originalName: null };
}

/**
 * Returns the earlier submission of `draft`, or a new one.
 * @param {Draft} draft @param {boolean} isNewThread
 * @returns {Promise<Submission>}
 */
export async function prepareSubmission(draft, isNewThread) {
  const submission = findSubmission(draft) ?? createSubmission(draft);
  submission.newPassphrase = isNewThread ? submission.newPassphrase ?? (await requestApi("POST", "passphrases")) : null;
  submissions.add(submission);
  return submission;
}

/**
 * Returns the name of the tip's entry. After an error, `submission` records what may have happened.
 * @param {Submission} submission @param {string | null} followUpPassphrase
 * @returns {Promise<string>}
 */
export async function postSubmission(submission, followUpPassphrase) {
  const { draft: { mailbox, text, isFollowUp }, identifiers, newPassphrase } = submission;
  const passphrase = followUpPassphrase ?? newPassphrase;
  const [thread, runId] = [passphrase && { passphrase, is_follow_up: isFollowUp }, latestStatus.run_id];
  try {
    return (await requestApi("POST", "tips", { mailbox, text, thread, identifiers })).entry_name;
  } catch (error) {
    if (error instanceof RefusalError) submission.originalName = error.originalName ?? submission.originalName;
    else if (!(error instanceof NotSentError)) submission.unansweredRunId ??= runId;
    throw error;
  }
}
