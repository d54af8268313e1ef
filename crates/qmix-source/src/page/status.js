// Polling of the program, and the display of its problems, its route and its cover traffic.

import { RefusalError, requestApi } from "./api.js";
import { formatCount, getElement, setOptionalText, setText } from "./dom.js";
import { describeRoute, PROGRAM, PROGRAM_CAPITALIZED } from "./edition.js";
import { setMailboxes } from "./mailboxes.js";
import { formatNumber } from "./text.js";

const POLL_INTERVAL_MS = 700;
const STOPPED_TEXT =
  "The program has stopped or does not answer. It sends nothing while it is stopped, so start it again. " +
  "If this page does not continue then, open the address that the program shows.";
const COVER_ON_TEXT =
  `${PROGRAM_CAPITALIZED} sends packets at regular intervals, and a tip replaces one of them. Someone who watches ` +
  "your connection can see that you run it, but not whether you sent a tip or read an answer. Leave it running before and after.";
const COVER_OFF_TEXT = "Cover is off. Someone who watches your connection can see when you send a tip.";
const OPERATOR_OUTLOOK = "That can last for hours, or until the operator changes it.";
/** For each risk: its cause, and whether a tip that is held back can expect it to end. */
export const TRACING_RISKS = {
  overload: { cause: "the network is overloaded and everyone sends less often", outlook: "It leaves by itself when the overload is over." },
  several_cascades: { cause: "the network spreads its users over several sets of relays", outlook: OPERATOR_OUTLOOK },
  long_interval: { cause: "the network has everyone send less often", outlook: OPERATOR_OUTLOOK },
  slow_link: { cause: `your connection is too slow for ${PROGRAM}’s packets`, outlook: "It leaves by itself only on a faster connection." },
};

/** @type {any} The JSON of the program's last status, or null before the first. */
export let latestStatus = null;
/** The program is not sending: it has exited, does not answer, or is starting. */
export let isStopped = false;
/** The program runs, but has not loaded the directory yet. */
export let isStarting = false;
const listeners = [];

/** Calls `listener` after each poll, whether or not it succeeded. */
export const addStatusListener = (listener) => listeners.push(listener);

export async function refreshStatus() {
  let stoppedText = STOPPED_TEXT;
  try {
    const status = await requestApi("GET", "tips");
    if (status.directory_version !== latestStatus?.directory_version || status.keeps_text !== latestStatus.keeps_text) {
      setMailboxes(await requestApi("GET", "mailboxes"));
    }
    [latestStatus, isStopped] = [status, false];
  } catch (error) {
    isStopped = true;
    if (error instanceof RefusalError && error.cause === 503) stoppedText = error.message;
  }
  isStarting = stoppedText !== STOPPED_TEXT;
  document.body.classList.toggle("starting", isStarting && !latestStatus);
  setOptionalText("network-notice", isStopped ? stoppedText : describeProblems(latestStatus));
  if (latestStatus) {
    renderRoute(latestStatus);
    renderCover(latestStatus);
  }
  for (const listener of listeners) listener();
}

export async function pollStatus() {
  await refreshStatus();
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

function describeProblems({ refusal, tracing_risk, takes_large_packets, proxy_tip_count, locked_tip_count, unreported_tip_count, outbox_errors }) {
  return [
    refusal && `Tips cannot leave right now: ${refusal}.`,
    tracing_risk && `${takes_large_packets ? "A" : "A long tip or a"} follow-up is easier to trace now, because ${TRACING_RISKS[tracing_risk].cause}. ` +
      `${PROGRAM_CAPITALIZED} holds them back unless you choose to send them.`,
    proxy_tip_count > 0 && `The Tor edition of the program has ${formatCount(proxy_tip_count, "unsent tip")} on this computer. ` +
      "This edition does not use Tor, so start that one to continue.",
    locked_tip_count > 0 && `Another copy of the program has ${formatCount(locked_tip_count, "unsaved tip")}. ` +
      "If that copy is suspended, end it, and this one continues.",
    unreported_tip_count > 0 && `This computer keeps a record of ${formatCount(unreported_tip_count, "saved tip")} from the command line, ` +
      "until you run “qmix source resume”.",
    ...outbox_errors.map((error) => `A stored tip or cover packet is not being sent: ${error}.`),
  ].filter(Boolean).join(" ");
}

function renderRoute({ proxy }) {
  const { badge, text } = describeRoute(proxy);
  setOptionalText("route-badge", badge);
  getElement("route-badge").classList.toggle("warning", !proxy);
  setText(getElement("route-text"), text);
}

function renderCover({ refusal, next_slot_seconds, saved_cover_count }) {
  const hasCover = next_slot_seconds !== null;
  setOptionalText("cover-badge", isStopped ? "" : `Cover traffic ${!hasCover ? "off" : refusal ? "interrupted" : "on"}`);
  getElement("cover-badge").classList.toggle("warning", !hasCover || Boolean(refusal));
  setText(getElement("cover-text"), hasCover ? COVER_ON_TEXT : COVER_OFF_TEXT);
  getElement("cover-figures").hidden = isStopped || !hasCover;
  const seconds = Math.ceil(next_slot_seconds ?? 0);
  setText(getElement("next-slot"), `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`);
  setText(getElement("cover-count"), formatNumber(saved_cover_count));
}
