// The badge and the notices that say whether tips can arrive.

import { requestApi } from "./api.js";
import { formatCount, getElement, setOptionalText, setText } from "./dom.js";
import { setRoundDelay } from "./thread.js";

// A suspended program accepts connections and never answers.
const STATUS_TIMEOUT_MS = 4000;
// The newest batches are always in transit, so a few remaining ones are not worth a mention.
const MAX_CURRENT_BATCH_COUNT = 20;

let lastNoticeId = 0;

function joinSentences(messages) {
  return messages.map((message) => `${message[0].toUpperCase()}${message.slice(1)}.`).join(" ");
}

/** A condition is the badge's label, if it changes the badge, its class, and a message. */
function describeFailure(error) {
  if (error.name === "TimeoutError") {
    return ["Not responding", "danger", "the program is suspended or overloaded, so new tips wait at the relays"];
  }
  if (error.cause === 403 || error.cause === 404) {
    return ["Disconnected", "danger", "another program uses this port now; open the address that qmix newsroom serve prints"];
  }
  if (error.cause) return ["Error", "danger", `the inbox cannot be read: ${error.message}`];
  // The program may be stopped, or run at another address.
  return ["Unreachable", "danger", "no program answers at this tab’s address; if qmix newsroom serve runs, open the address that it printed, and otherwise new tips wait at the relays"];
}

/** Yields the most important condition first. */
function* listConditions(status) {
  if (status.error) yield ["Paused", "danger", `new tips wait at the relays until this is fixed: ${status.error}`];
  for (const { label, message } of status.key_problems) yield [label, "danger", message];
  if (!status.is_reachable) yield ["Reconnecting", "warning", "some relays are unreachable, so new tips may be late"];
  for (const message of status.outages) yield ["Network problem", "warning", message];
  if (status.reply_error) yield [null, "warning", `replies are delayed, and the program keeps trying: ${status.reply_error}`];
  if (status.remaining_batch_count > MAX_CURRENT_BATCH_COUNT) {
    yield [`${status.remaining_batch_count.toLocaleString("en")} batches to go`, "warning"];
  }
  yield ["Receiving", "success"];
}

function showConditions(conditions) {
  const [label, className] = conditions.find(([label]) => label);
  setText(getElement("connection"), label);
  getElement("connection").className = `badge ${className}`;
  setOptionalText("network-notice", joinSentences(conditions.flatMap(([, , message]) => message ?? [])));
}

/** Fetches and shows the status. Returns it, or null if the program does not provide it. */
export async function refreshStatus() {
  let status;
  try {
    status = await (await requestApi("status", { signal: AbortSignal.timeout(STATUS_TIMEOUT_MS) })).json();
  } catch (error) {
    showConditions([describeFailure(error)]);
    return null;
  }
  showConditions([...listConditions(status)]);
  lastNoticeId = status.notices.at(-1)?.id ?? 0;
  setText(getElement("inbox-notice-text"), joinSentences(status.notices.map(({ message }) => message)));
  getElement("inbox-notice").hidden = !lastNoticeId;
  getElement("inbox-notice").classList.toggle("danger", status.notices.some((notice) => notice.is_error));
  setOptionalText("export-notice", status.export_warning ? `The last export is incomplete: ${status.export_warning}` : "");
  setText(getElement("mailbox"), status.mailbox);
  const unreadText = `${status.unread_count.toLocaleString("en")} unread`;
  setText(getElement("counts"), `${formatCount(status.total_count, "tip")}, ${unreadText}`);
  setRoundDelay(status.reply_round_delay_seconds);
  return status;
}

export async function dismissNotices() {
  await requestApi(`notices/${lastNoticeId}`, { method: "DELETE" });
}
