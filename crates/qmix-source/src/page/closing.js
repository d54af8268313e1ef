// What closing the tab or the program would lose.

import { requestApi } from "./api.js";
import { getElement, setText } from "./dom.js";
import { hasDraft, isSubmitting } from "./form.js";
import { hasVisiblePassphrase } from "./passphrases.js";
import { addStatusListener, isStarting, isStopped, latestStatus } from "./status.js";
import { hasPassphraseNotice, hasUndecidedTip, hasUndeletedTip, listActiveTips } from "./tips.js";

const hasUnfinishedTip = () => listActiveTips().length > 0 || hasUndecidedTip() || hasUndeletedTip() || latestStatus?.locked_tip_count > 0;

function describeClosingProgram() {
  const isSending = listActiveTips().length > 0;
  const outcome = latestStatus?.keeps_text
    ? "your tips stay encrypted on this computer and continue when you start it again."
    : "the text of your tips is lost, and the next run says which of them did not leave.";
  if (isStarting) return "Nothing is being sent yet, so you can close the program.";
  if (isStopped) {
    return hasUnfinishedTip() ? `The program stopped before this page saw every tip saved. Unless they are saved, ${outcome}` : "The program has stopped.";
  }
  if (isSubmitting) return "Please keep the program running until your tip is listed and saved.";
  if (hasUndeletedTip()) return "Please keep the program running until the discarded tip is deleted, or the next run sends it.";
  if (hasUndecidedTip()) return `A tip waits for your decision above. If the program stops before it is saved, ${outcome}`;
  if (isSending) return `Please keep the program running until every tip is saved. If it stops earlier, ${outcome}`;
  if (latestStatus.locked_tip_count > 0) return "Please keep the program running. It continues the other copy’s tips when that one ends.";
  const advice = latestStatus.next_slot_seconds === null ? "" : " Leaving it running for a while hides what you used it for.";
  return `Nothing is being sent, so you can close the program.${advice}`;
}

function renderClosingAdvice() {
  getElement("quit").hidden = isStopped && !isStarting;
  let tabAdvice = "You can close this tab.";
  if (hasPassphraseNotice()) tabAdvice = "Before you close this tab, read the notice about a passphrase above.";
  if (hasDraft()) tabAdvice = "Closing this tab discards the text in the form.";
  if (hasVisiblePassphrase()) tabAdvice = "Keep this tab open until you have written down your passphrase.";
  setText(getElement("closing-advice"), `${tabAdvice}\n\n${describeClosingProgram()}`);
  getElement("closing-advice").classList.toggle("warning", hasDraft() || hasVisiblePassphrase() || hasUnfinishedTip());
}

async function quitProgram() {
  if ((isSubmitting || hasUnfinishedTip()) && !confirm(`${describeClosingProgram()} Close it anyway?`)) return;
  // The program may exit before it responds. The next poll shows whether it has stopped.
  await requestApi("POST", "quit").catch(() => null);
}

getElement("quit").addEventListener("click", quitProgram);
addEventListener("beforeunload", (event) => (hasDraft() || hasVisiblePassphrase()) && event.preventDefault());
addStatusListener(renderClosingAdvice);
