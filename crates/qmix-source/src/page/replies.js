// The conversation of one passphrase. Only this module's variables and the document hold it.

import { describeError, requestApi } from "./api.js";
import { cloneTemplate, formatCount, getElement, selectElement, setOptionalText, setText } from "./dom.js";
import { PROGRAM } from "./edition.js";
import { listMailboxes } from "./mailboxes.js";
import { addStatusListener, isStopped, latestStatus } from "./status.js";
import { formatDuration } from "./text.js";

/** @type {{ passphrase: string, mailbox: string | null, replies: any[], feed: any, isOutdated?: boolean, isRefreshing?: boolean } | null} */
export let conversation = null;

const mailboxInput = getElement("replier", HTMLInputElement);

export async function openConversation() {
  const [input, button] = [getElement("passphrase", HTMLTextAreaElement), getElement("open-replies", HTMLButtonElement)];
  const passphrase = input.value.replace(/\p{Surrogate}/gu, " ");
  const mailbox = mailboxInput.value.replace(/\p{Surrogate}/gu, " ").trim() || null;
  button.disabled = true;
  setText(getElement("open-progress"), "Searching. That usually takes a few seconds…");
  setOptionalText("passphrase-error", "");
  try {
    conversation = { passphrase, mailbox, ...(await requestApi("POST", "replies", { passphrase, mailbox })) };
    input.value = mailboxInput.value = "";
    renderConversation();
  } catch (error) {
    setOptionalText("passphrase-error", `Cannot show the answers: ${describeError(error)}`);
    input.focus();
  }
  button.disabled = false;
  setText(getElement("open-progress"), "");
}

export function closeConversation() {
  conversation = null;
  getElement("replies").replaceChildren();
  setText(getElement("replies-summary"), "");
}

/** Says “no answer” only if the program has completed a current check. */
function describeConversation({ replies, feed }) {
  const { round_seconds, retention_seconds } = feed;
  if (isStopped) return `Cannot check for new answers until ${PROGRAM} runs again.`;
  if (feed.needs_mailbox) return "There are too many answers to search them all. Choose “Hide answers”, and enter your passphrase with the name of the newsroom that you wrote to.";
  if (feed.is_stale) return "Still checking for the latest answers. That takes a few seconds, and longer through Tor. They appear here by themselves.";
  if (!feed.is_complete) {
    return "Could not check all answers, so one for you may be missing. Check your internet connection. " +
      `It is tried again ${round_seconds === null ? "later" : `in ${formatDuration(round_seconds)}`}.`;
  }
  if (round_seconds === null) return "This tip line does not carry answers.";
  return `${replies.length === 0 ? "No answer yet" : formatCount(replies.length, "answer")}. A newsroom may take days to write, ` +
    `and its answer then takes ${formatDuration(3 * round_seconds)} to appear here. ` +
    `Look again within ${formatDuration(retention_seconds)}, because older answers can expire.`;
}

function renderConversation() {
  if (!conversation) return;
  const list = getElement("replies");
  conversation.replies.forEach(({ mailbox, text, age_seconds, is_signer_current }, index) => {
    const item = list.children[index] ?? list.appendChild(cloneTemplate("reply-template"));
    setText(selectElement(item, "strong"), mailbox);
    setText(selectElement(item, ".muted"), `${formatDuration(age_seconds)} ago`);
    setText(selectElement(item, ".tip-text"), text);
    selectElement(item, ".notice").hidden = is_signer_current;
  });
  getElement("omitted-replies").hidden = !conversation.replies.some((reply) => reply.has_omitted_predecessor);
  while (list.children.length > conversation.replies.length) list.lastChild?.remove();
  setText(getElement("replies-summary"), describeConversation(conversation));
  getElement("replies-summary").classList.toggle("warning", isStopped || !conversation.feed.is_complete);
}

/** Searches again after each of the program's rounds, which also makes the next round check this conversation. */
async function refreshConversation() {
  const current = conversation;
  if (!current) return;
  const { run_id, round_count, is_stale } = latestStatus.reply_feed;
  // Until the next search, the result is from before the computer slept or the program restarted.
  if ((is_stale && round_count >= current.feed.round_count) || run_id !== current.feed.run_id) Object.assign(current.feed, { is_stale: true, is_complete: false });
  renderConversation();
  current.isOutdated ||= isStopped || run_id !== current.feed.run_id || round_count > current.feed.round_count;
  if (isStopped || current.isRefreshing || !current.isOutdated) return;
  current.isRefreshing = true;
  // After a failure, the next poll tries again.
  const answer = await requestApi("POST", "replies", { passphrase: current.passphrase, mailbox: current.mailbox }).catch(() => null);
  Object.assign(current, answer, { isRefreshing: false, isOutdated: answer === null });
}

addStatusListener(refreshConversation);
mailboxInput.addEventListener("focus", () => getElement("replier-names").replaceChildren(...listMailboxes().map(({ name }) => new Option(name))));
