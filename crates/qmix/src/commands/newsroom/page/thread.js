// The other tips of the open tip's source, and the replies to them.

import { findThreadTip, requestApi } from "./api.js";
import { cloneTemplate, formatCount, getElement, setOptionalText, setText } from "./dom.js";
import { showReplyForm } from "./reply_form.js";
import { formatHour, formatTitle, setHighlightedText } from "./text.js";

/** For each state of a reply: the badge's label and class, and a function that returns the explanation. */
const REPLY_STATES = {
  queued: ["Queued", "warning", (reply) =>
    `Stored, not posted yet. It is posted ${hasUnpublishedPredecessor(reply) ? "after your previous reply" : describeRoundDelay()}, if the program runs.`],
  waiting_for_quota: ["Waiting for the daily quota", "warning", () =>
    "Your newsroom has used its share of the network’s replies for today. This one is posted when the quota renews."],
  posting: ["Posting", "warning", () => "The network has not confirmed it yet. The program keeps trying."],
  posted: ["Posted", "", () => "The network has accepted it. Keep the program running until it is published."],
  published: ["Published", "success", () =>
    `The source can read it for about 14 days, while it is among your newest ${thread?.max_readable_reply_count} replies to them. Nobody can tell whether they have.`],
  damaged: ["Damaged", "danger", () => "This reply has changed on the disk, so it cannot be shown or posted. The source may have got it before that."],
  deleted: ["Deleted", "danger", () =>
    "It left the inbox with the source’s last tip before it showed as published, so the source may never get it."],
};

const list = getElement("thread");
const openItem = getElement("open-message");

/** The items of `list` other than `openItem`, with their tip or reply, by key. */
const messages = new Map();
/** @type {import("./api.js").Thread | null} */
let thread = null;
/** A response is shown only if its request started after that of the shown one. */
let [requestCount, shownRequestIndex] = [0, 0];
let roundDelaySeconds = 0;

function hasUnpublishedPredecessor({ reply_id }) {
  return thread?.replies.some((other) => other.reply_id < reply_id && !["published", "damaged"].includes(other.state));
}

function describeRoundDelay() {
  return `within ${formatCount(Math.floor(roundDelaySeconds / 60) + 1, "minute")}`;
}

/** Returns the tip or reply whose item contains `element`. */
export function findMessage(element) {
  return [...messages.values()].find(({ item }) => item.contains(element)).message;
}

function renderTip(item, tip) {
  setText(item.querySelector("button"), formatTitle(tip));
  setText(item.querySelector("time"), formatHour(tip.received_at, "medium"));
  setText(item.querySelector(".badge"), tip.is_read ? "" : "Unread");
  setHighlightedText(item.querySelector(".tip-text"), tip);
}

function renderReply(item, reply) {
  const [label, className, explain] = REPLY_STATES[reply.state];
  setText(item.querySelector("time"), reply.written_at ? formatHour(reply.written_at, "medium") : "");
  setText(item.querySelector(".badge"), label);
  item.querySelector(".badge").className = `badge ${className}`;
  setText(item.querySelector(".tip-text"), reply.text);
  setText(item.querySelector(".explanation"), explain(reply));
  item.querySelector(".delete-reply").hidden = reply.state === "deleted";
}

/** Returns the item for a tip or a reply. */
function renderMessage(message) {
  const [kind, render] = message.reply_id ? ["reply", renderReply] : ["tip", renderTip];
  const key = `${kind} ${message.reply_id ?? message.sequence}`;
  const item = messages.get(key)?.item ?? cloneTemplate(`${kind}-message-template`);
  messages.set(key, { item, message });
  render(item, message);
  return item;
}

/** Reuses the existing items and keeps them in position, so that focus and selected text survive. */
function renderThread(openSequence) {
  const { tips, replies } = thread ?? { tips: [], replies: [] };
  const listReplies = (sequence) => replies.filter((reply) => reply.after_sequence === sequence);
  const ordered = [...listReplies(0), ...tips.flatMap((tip) => [tip, ...listReplies(tip.sequence)])];
  const items = ordered.map((message) => ("sequence" in message && message.sequence === openSequence ? openItem : renderMessage(message)));
  for (const [key, { item }] of messages) {
    if (items.includes(item)) continue;
    item.remove();
    messages.delete(key);
  }
  items.forEach((item, index) => list.children[index] === item || list.insertBefore(item, list.children[index]));
  const omittedText = `This thread has ${formatCount(thread?.tip_count ?? 0, "tip")}. Open its first or last tip here to see further ones.`;
  setOptionalText("omitted-tips", thread && thread.tip_count > thread.tips.length ? omittedText : "");
  getElement("earlier-key-notice").hidden = !thread?.is_key_replaced;
  showReplyForm(thread);
}

/** Leaves only the open tip, and discards the responses to earlier requests. */
export function clearThread() {
  [thread, shownRequestIndex] = [null, ++requestCount];
  getElement("no-replies").hidden = true;
  renderThread();
}

/** Shows the thread of tip `sequence`, with the matches of `text` marked. */
export async function refreshThread(sequence, text) {
  const requestIndex = ++requestCount;
  const response = await (await requestApi(`threads/${sequence}`, { query: { text } })).json();
  // If the tip has just got another part, the next refresh finds it, and the reply form must stay.
  if (requestIndex < shownRequestIndex || (thread && !response)) return;
  const isFirstResponse = !thread;
  [thread, shownRequestIndex] = [response, requestIndex];
  getElement("no-replies").hidden = Boolean(thread);
  renderThread(openItem.hidden ? undefined : sequence);
  if (isFirstResponse && openItem.previousElementSibling) openItem.scrollIntoView();
}

/**
 * Like `refreshThread`, after the open tip's deletion. If that was the thread's last tip, the replies
 * that were not published stay on the page.
 * @param {string} text
 */
export async function refreshRemainingThread(text) {
  const requestedThread = thread;
  if (!requestedThread || requestedThread.is_deleted) return;
  const sequence = await findThreadTip(requestedThread);
  if (thread !== requestedThread) return;
  if (sequence) return refreshThread(sequence, text);
  const replies = thread.replies.filter((reply) => !["published", "damaged"].includes(reply.state));
  const deletedReplies = replies.map((reply) => ({ ...reply, after_sequence: 0, state: "deleted" }));
  [thread, shownRequestIndex] = [{ ...thread, is_deleted: true, tip_count: 0, tips: [], replies: deletedReplies }, ++requestCount];
  renderThread();
}

export function scrollToLastMessage() {
  list.lastElementChild?.scrollIntoView({ block: "nearest" });
}

/** Sets the time until the program next posts replies. */
export function setRoundDelay(seconds) {
  roundDelaySeconds = seconds;
  thread?.replies.forEach(renderMessage);
}
