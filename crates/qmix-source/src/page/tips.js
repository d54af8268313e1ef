// The list of this run's tips and of those that earlier runs left, newest first.

import { describeError, isOutcomeKnown, requestApi } from "./api.js";
import { cloneTemplate, getElement, selectElement, setOptionalText, setText } from "./dom.js";
import { PROGRAM, PROGRAM_CAPITALIZED } from "./edition.js";
import { isListed, knownTips } from "./history.js";
import { closePassphrase, mayHaveLostPassphrase, renderPassphrases } from "./passphrases.js";
import { addStatusListener, isStopped, latestStatus, refreshStatus, TRACING_RISKS } from "./status.js";
import { formatDuration } from "./text.js";

/** For each tip state: the badge's text and style, the explanation, and the labels of its buttons. */
const TIP_STATES = {
  queued: {
    label: "Waiting", style: "warning", discard: "Discard",
    explain: (tip) => `Not sent yet. It leaves ${describeWait(tip)}.`,
  },
  queued_long: {
    label: "Waiting", style: "warning", discard: "Discard", confirm: "Send it now", confirmPath: "/now",
    explain: (tip) => `Not sent yet. It leaves ${describeWait(tip)}, in place of a cover packet. ` +
      "If you send it now, someone who watches your connection can see that you sent a tip, and when.",
  },
  pending: {
    label: "Pending", style: "warning",
    explain: () => "On its way, but not confirmed yet. That takes seconds, or minutes on a busy network. " +
      `${PROGRAM_CAPITALIZED} keeps trying. Do not send it again.`,
  },
  refused: {
    label: "Refused", style: "danger", discard: "Discard",
    explain: (tip) => `Not sent: ${tip.reason}. ${PROGRAM_CAPITALIZED} tries again ${describeWait(tip)}.`,
  },
  traceable: {
    label: "Held back", style: "danger", discard: "Discard", confirm: "Send it anyway", confirmPath: "/risk",
    explain: (tip) => `Not sent, because ${TRACING_RISKS[tip.reason].cause}. A newsroom that works with someone who watches ` +
      `the network could then trace a long tip or a follow-up to you. ${TRACING_RISKS[tip.reason].outlook}`,
  },
  saved: {
    label: "Saved", style: "success",
    explain: (tip) => "The network has confirmed it and will deliver it once, " + (tip.is_large ? "within two minutes." : "usually within a minute.") +
      (tip.is_unreported ? "" : " It is no longer on this computer."),
  },
  failed: {
    label: "Not sent", style: "danger", discard: "Dismiss",
    explain: (tip) => `This tip will not be delivered: ${tip.reason}.`,
  },
  abandoned: {
    label: "Unconfirmed", style: "danger", discard: "Dismiss",
    explain: () => "It cannot be sent again, and its first attempt may have arrived. Writing it again could deliver it twice.",
  },
  partly_sent: {
    label: "Partly sent", style: "danger", discard: "Dismiss",
    explain: ({ progress: [savedCount, partCount] }) => `The newsroom gets the first ${savedCount} of its ${partCount} parts, ` +
      "which cannot be taken back. It has since closed or changed its key, so the others are not sent. If it is still listed, " +
      "you can send the rest of the text as a new tip.",
  },
  uncertain_recipient: {
    label: "Needs a decision", style: "danger", discard: "Discard", confirm: "I chose another, send it",
    explain: (tip) => `Paused until you answer. ${tip.reason.join(" and ")} closed or changed its key, and for your safety ` +
      `${PROGRAM} has not stored which newsroom you chose. If you chose that one, discard this tip and write it again.`,
  },
  expired: {
    label: "Unconfirmed", style: "danger", discard: "Discard", confirm: "Send again",
    explain: () => "It is too late to find out whether this tip arrived. Sending it twice could help the newsroom to identify you.",
  },
  unknown_route: {
    label: "Needs a decision", style: "danger", discard: "Discard", confirm: "Continue without Tor",
    explain: (tip) => `Paused until you answer. ${tip.mailbox
      ? "The program was started with Tor while this tip waited, and only this run has its text. To use Tor, discard it and write it again there."
      : "An earlier version of the program stored this tip, and did not record whether you wrote it for Tor. If you did, start the Tor edition instead."}`,
  },
  undeleted: {
    label: "Not deleted", style: "danger", discard: "Discard",
    explain: (tip) => `This run sends nothing more of it, but the next one would, because its file cannot be deleted: ${tip.reason}. ` +
      `${PROGRAM_CAPITALIZED} keeps trying.`,
  },
  ended: {
    label: "Probably saved", style: "warning",
    explain: () => "Sending stopped before this tab saw the result, and the tip no longer waits on this computer. So it is saved, " +
      "unless you discarded it or were told elsewhere that it failed. Writing it again could deliver it twice.",
  },
  elsewhere: {
    label: "Unknown", style: "danger",
    explain: () => "This run does not have it. It may be saved, or be the tip that the notice at the top mentions.",
  },
  unknown: {
    label: "Unknown", style: "danger",
    explain: () => `What has happened to this tip is unknown until ${PROGRAM} runs again.`,
  },
};

const MAX_SHORT_WAIT_SECONDS = 10;

const tipElements = new Map();
const isWaiting = ({ state }) => state === "queued" || state === "refused";
const isActive = (tip) => isWaiting(tip) || tip.state === "pending";
/** A queued tip of one part can skip a wait of more than `MAX_SHORT_WAIT_SECONDS` for its slot. */
const selectTipState = ({ state, queue_index, progress }) => TIP_STATES[state === "queued" && queue_index !== null && progress[1] === 1 &&
  latestStatus.next_slot_seconds > MAX_SHORT_WAIT_SECONDS ? "queued_long" : state];
/** A large packet takes no slot. */
const countUnsavedParts = ({ is_large, progress: [partIndex, partCount] }) => is_large ? 0 : partCount - partIndex;

export const listActiveTips = () => latestStatus?.tips.filter(isActive) ?? [];
export const hasUndecidedTip = () => latestStatus?.tips.some(({ state }) => TIP_STATES[state].confirm) ?? false;
export const hasUndeletedTip = () => latestStatus?.tips.some(({ state }) => state === "undeleted") ?? false;
export const hasPassphraseNotice = () => listActiveTips().some(mayHaveLostPassphrase);
export const revealTip = (entryName) => tipElements.get(entryName)?.scrollIntoView({ block: "nearest" });

/** Estimates the time of a future packet of a tip. The next one has `slotIndex` 0. */
function describeSlotTime(slotIndex) {
  const { next_tip_seconds, tip_interval_seconds } = latestStatus;
  if (latestStatus.refusal) return "when the problem above is over";
  if (latestStatus.tracing_risk === "slow_link") return "when your connection has room for it";
  if (next_tip_seconds === null) return "within a minute";
  const seconds = next_tip_seconds + slotIndex * tip_interval_seconds;
  // The list is a live region, so its text changes rarely.
  if (seconds <= MAX_SHORT_WAIT_SECONDS) return "in a few seconds";
  return seconds <= 45 ? "in about half a minute" : `in ${formatDuration(seconds)}`;
}

/** An active tip without a `queue_index` is in a slot, and its receipt starts the gap before the next tip. */
function describeWait({ queue_index }) {
  if (queue_index === null) return latestStatus.refusal ? describeSlotTime(0) : "as soon as the network answers";
  return describeSlotTime(queue_index + Number(listActiveTips().some((other) => other.queue_index === null)));
}

/** @param {any} tip */
function describeLostPassphrase(tip) {
  if (!mayHaveLostPassphrase(tip) || tip.state === "failed") return "";
  const canRewrite = TIP_STATES[tip.state].discard === "Discard" && tip.progress[0] === 0 && !tip.has_packet;
  return "If this tip had a new passphrase that you have not written down, that is lost, and you cannot read an answer." +
    (canRewrite ? " In that case, discard the tip before it leaves, and write it again." : "");
}

function describeTip(tip) {
  const [partIndex, partCount] = tip.progress;
  const explanation = selectTipState(tip).explain(tip);
  if (partCount === 1 || tip.is_large || ["saved", "partly_sent", "ended", "elsewhere"].includes(tip.state)) return explanation;
  // The active tips take the slots in rotation.
  const [activeTips, unsavedCount] = [listActiveTips(), countUnsavedParts(tip)];
  const slotCount = activeTips.reduce((sum, other) => sum + Math.min(countUnsavedParts(other), unsavedCount), 0);
  return [
    partIndex > 0 && "The earlier parts are saved and cannot be taken back.",
    `Part ${partIndex + 1} of ${partCount}: ${explanation}`,
    unsavedCount > 1 && isActive(tip) && `The last part leaves ${describeSlotTime(slotCount - 1)}.`,
  ].filter(Boolean).join(" ");
}

/** Returns whether the program has made the change. */
async function changeTip(event, method, path, body) {
  // After the first click of a double click, another tip's button may be under the pointer.
  if (event.detail > 1) return false;
  setOptionalText("discard-result", "");
  try {
    await requestApi(method, `tips/${path}`, body);
    setOptionalText("tips-error", "");
    getElement("tips-heading").focus({ preventScroll: true });
    return true;
  } catch (error) {
    const outcome = isOutcomeKnown(error) ? "was not" : "may or may not be";
    setOptionalText("tips-error", `The tip ${outcome} ${method === "DELETE" ? "discarded" : "changed"}: ${describeError(error)}`);
    return false;
  } finally {
    await refreshStatus();
  }
}

/** The program refuses if more parts are saved than `tip` shows. */
async function discardTip(event, { id, entry_name, number, is_large, progress: [savedCount, partCount], has_packet }) {
  if (!(await changeTip(event, "DELETE", `${id}?saved_part_count=${savedCount}`))) return;
  knownTips.delete(entry_name);
  const arrivals = [
    savedCount > 0 && `The newsroom gets ${savedCount} of its ${partCount} parts, which had already left.`,
    has_packet && `${partCount > 1 && !is_large ? `Part ${savedCount + 1}` : "It"} had been sent without a confirmation, and may have arrived.`,
  ].filter(Boolean);
  if (arrivals.length === 0) closePassphrase(entry_name);
  const result = arrivals.join(" ") || "Nothing of it has left. If it had a new passphrase, that gets no answer.";
  setOptionalText("discard-result", `Tip ${number} is discarded. ${result}`);
}

function renderButton(button, label, handleClick) {
  setText(button, label ?? "");
  button.hidden = !label;
  button.onclick = handleClick;
}

/** @param {string} entryName */
function forgetTip(entryName) {
  knownTips.delete(entryName);
  renderTips();
  getElement("tips-heading").focus({ preventScroll: true });
}

function renderTip(tip) {
  if (!tipElements.has(tip.entry_name)) {
    tipElements.set(tip.entry_name, cloneTemplate("tip-template"));
    getElement("tips").prepend(tipElements.get(tip.entry_name));
  }
  const element = tipElements.get(tip.entry_name);
  const name = `${tip.kind === "tip" ? "Tip" : "Tip or cover"} ${tip.number}`;
  setText(selectElement(element, "strong"), tip.mailbox ? `${name}, to ${tip.mailbox}` : `${name}, from an earlier run`);
  const { label, style, discard, confirm, confirmPath } = selectTipState(tip);
  const badge = selectElement(element, ".badge");
  setText(badge, label);
  badge.className = `badge ${style}`;
  setText(selectElement(element, "p"), describeTip(tip));
  const [notice, noticeText] = [selectElement(element, ".notice"), describeLostPassphrase(tip)];
  setText(notice, noticeText);
  notice.hidden = !noticeText;
  renderButton(selectElement(element, ".confirm"), confirm,
    (event) => changeTip(event, "POST", tip.id + (confirmPath ?? ""), tip.reason ?? []));
  if (isListed(tip)) renderButton(selectElement(element, ".discard"), discard, (event) => discardTip(event, tip));
  else renderButton(selectElement(element, ".discard"), "Dismiss", (event) => event.detail > 1 || forgetTip(tip.entry_name));
}

function getShownState({ state, has_packet, progress: [savedCount] }) {
  if (isStopped && state !== "saved" && state !== "ended") return "unknown";
  if (state !== "failed") return state;
  if (has_packet) return "abandoned";
  return savedCount > 0 ? "partly_sent" : state;
}

function renderTips() {
  for (const tip of knownTips.values()) renderTip({ ...tip, state: getShownState(tip) });
  for (const [entryName, element] of tipElements) {
    if (knownTips.has(entryName)) continue;
    element.remove();
    tipElements.delete(entryName);
  }
  getElement("no-tips").hidden = knownTips.size > 0;
}

// The passphrases come first, since a row says whether its passphrase may be lost.
addStatusListener(() => isStopped || renderPassphrases());
addStatusListener(renderTips);
