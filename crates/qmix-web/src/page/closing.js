// What closing the tab would do, in the browser's edition, where the tab itself sends.

import { getElement, setText } from "./dom.js";
import { hasDraft, isSubmitting } from "./form.js";
import { hasVisiblePassphrase } from "./passphrases.js";
import { addStatusListener, isStopped, latestStatus } from "./status.js";
import { hasPassphraseNotice, hasUndecidedTip, hasUndeletedTip, listActiveTips } from "./tips.js";

const STORAGE_TEXT = "Nothing leaves while this tab is closed, or while your phone suspends it. An unsaved tip stays encrypted in this " +
  "browser, and continues when you return to this page. But a private window or Tor Browser deletes it when it closes, so it may never arrive.";

const hasUnfinishedTip = () => !isStopped && (isSubmitting || listActiveTips().length > 0 || hasUndecidedTip() || hasUndeletedTip());
const hasWarning = () => hasDraft() || hasVisiblePassphrase() || hasUnfinishedTip();

function describeSending() {
  if (isStopped) return latestStatus ? `This tab sends nothing now. ${STORAGE_TEXT}` : "This tab has sent nothing.";
  if (hasUndeletedTip()) return "Keep this tab open until the discarded tip is deleted, or it leaves when you open this page again.";
  if (hasUndecidedTip()) return `A tip waits for your decision above. ${STORAGE_TEXT}`;
  if (hasUnfinishedTip()) return `Keep this tab open and on the screen until every tip is saved. ${STORAGE_TEXT}`;
  return `No tip is being sent${hasWarning() ? "" : ", so you can close this tab"}. Leaving it open for a while hides what you used it for. ` +
    "Your browser’s history may show this visit.";
}

function renderClosingAdvice() {
  const paragraphs = [
    hasVisiblePassphrase() && "Write down your passphrase first. Closing or reloading this tab loses it.",
    hasDraft() && "Closing or reloading this tab discards the text in the form.",
    hasPassphraseNotice() && "Read the notice about a passphrase above.",
    describeSending(),
  ];
  setText(getElement("closing-advice"), paragraphs.filter(Boolean).join("\n\n"));
  getElement("closing-advice").classList.toggle("warning", hasWarning());
}

addEventListener("beforeunload", (event) => hasWarning() && event.preventDefault());
addStatusListener(renderClosingAdvice);
