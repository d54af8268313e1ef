// The page's two views, and what closing it would lose.

import { requestApi } from "./api.js";
import { getElement, setText } from "./dom.js";
import { hasDraft, isFollowUp, isSubmitting, setFollowUpPassphrase } from "./form.js";
import { chooseMailbox } from "./mailboxes.js";
import { hasVisiblePassphrase } from "./passphrases.js";
import { closeConversation, conversation, openConversation } from "./replies.js";
import { addStatusListener, isStarting, isStopped, latestStatus, pollStatus } from "./status.js";
import { hasPassphraseNotice, hasUndecidedTip, hasUndeletedTip, listActiveTips } from "./tips.js";

const viewButtons = getElement("views").querySelectorAll("button");
const hasUnfinishedTip = () => listActiveTips().length > 0 || hasUndecidedTip() || hasUndeletedTip() || latestStatus?.locked_tip_count > 0;

/** `name` is "tip" or "replies". */
function showView(name) {
  const passphrase = name === "replies" ? conversation?.passphrase ?? null : null;
  for (const element of document.querySelectorAll("[data-view]")) element.toggleAttribute("hidden", element.getAttribute("data-view") !== name);
  for (const button of viewButtons) button.ariaCurrent = String(button.value === name);
  getElement("passphrase-form").hidden = conversation !== null;
  getElement("conversation").hidden = conversation === null;
  getElement("tip-form").hidden = name === "replies" && !passphrase;
  setFollowUpPassphrase(passphrase);
}

async function submitPassphrase(event) {
  event.preventDefault();
  await openConversation();
  if (!conversation) return;
  showView("replies");
  suggestMailbox();
  getElement("conversation").focus();
}

/** Addresses the follow-up to the author of the latest answer, unless the source chooses a newsroom. */
function suggestMailbox() {
  const [input, reply] = [getElement("mailbox", HTMLInputElement), conversation?.replies.at(-1)];
  if (reply && isFollowUp() && input.value === "" && document.activeElement !== input) chooseMailbox(reply.mailbox);
}

function hideConversation() {
  const textInput = getElement("text", HTMLTextAreaElement);
  if (textInput.value !== "" && !confirm("Discard the follow-up that you have not sent?")) return;
  textInput.value = "";
  chooseMailbox("");
  closeConversation();
  showView("replies");
  getElement("passphrase").focus();
}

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
for (const button of viewButtons) button.onclick = () => showView(button.value);
getElement("passphrase-form").addEventListener("submit", submitPassphrase);
getElement("passphrase").addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || event.isComposing) return;
  event.preventDefault();
  getElement("open-replies").click();
});
getElement("hide-replies").addEventListener("click", hideConversation);
addEventListener("beforeunload", (event) => (hasDraft() || hasVisiblePassphrase()) && event.preventDefault());
// A browser may keep a closed page in memory for its Back button.
addEventListener("pageshow", (event) => event.persisted && location.reload());
addStatusListener(renderClosingAdvice);
addStatusListener(suggestMailbox);
pollStatus();
