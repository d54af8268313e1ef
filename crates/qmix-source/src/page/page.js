// The page's two views.

import "./closing.js";
import { getElement } from "./dom.js";
import { isFollowUp, setFollowUpPassphrase } from "./form.js";
import { chooseMailbox } from "./mailboxes.js";
import { closeConversation, conversation, openConversation } from "./replies.js";
import { addStatusListener, pollStatus } from "./status.js";

const viewButtons = getElement("views").querySelectorAll("button");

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

for (const button of viewButtons) button.onclick = () => showView(button.value);
getElement("passphrase-form").addEventListener("submit", submitPassphrase);
getElement("passphrase").addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || event.isComposing) return;
  event.preventDefault();
  getElement("open-replies").click();
});
getElement("hide-replies").addEventListener("click", hideConversation);
// A browser may keep a closed page in memory for its Back button.
addEventListener("pageshow", (event) => event.persisted && location.reload());
addStatusListener(suggestMailbox);
pollStatus();
