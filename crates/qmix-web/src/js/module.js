// The module that a news site embeds. qmix.d.ts documents it.

import { BrowserSource } from "./source.js";

const POLL_INTERVAL_MS = 250;
const ACTIVE_STATES = ["queued", "refused", "pending"];
const source = new BrowserSource();

/** @param {string} method @param {string} path @param {unknown} [body] */
async function requestApi(method, path, body) {
  const response = await source.sendRequest(method, path, body);
  if (!response.ok) throw new Error(await response.text());
  return response.status === 204 ? undefined : response.json();
}

const convertTip = ({ entry_name, state, reason, progress }) =>
  ({ name: entry_name, state, reason, savedPartCount: progress[state === "saved" ? 1 : 0] });

/** @param {string} name */
async function findTip(name) {
  const tip = (await requestApi("GET", "tips")).tips.find(({ entry_name }) => entry_name === name);
  if (!tip) throw new Error(`no tip has the name ${name}`);
  return tip;
}

/** @type {import("./qmix.js").TipLine} */
const tipLine = {
  listNewsrooms: async () =>
    (await requestApi("GET", "mailboxes")).map(([name, maxBytes, threadLimit]) => ({ name, maxBytes, canReply: threadLimit !== null })),
  generatePassphrase: () => requestApi("POST", "passphrases"),
  async submitTip({ newsroom, text, passphrase, isFollowUp = false }) {
    const thread = passphrase === undefined ? null : { passphrase, is_follow_up: isFollowUp };
    const { entry_name } = await requestApi("POST", "tips", { mailbox: newsroom, text, thread });
    await requestApi("DELETE", `passphrases/${entry_name}`);
    return entry_name;
  },
  async waitForTip(name) {
    for (;;) {
      const tip = await findTip(name);
      if (!ACTIVE_STATES.includes(tip.state)) return convertTip(tip);
      await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    }
  },
  listTips: async () => (await requestApi("GET", "tips")).tips.map(convertTip),
  confirmTip: async ({ name, state, reason }) =>
    requestApi("POST", `tips/${(await findTip(name)).id}${state === "traceable" ? "/risk" : ""}`, reason ?? []),
  discardTip: async ({ name, savedPartCount }) => requestApi("DELETE", `tips/${(await findTip(name)).id}?saved_part_count=${savedPartCount}`),
  async readReplies(passphrase, newsroom) {
    const { feed, replies } = await requestApi("POST", "replies", { passphrase, mailbox: newsroom });
    const convertReply = ({ mailbox, text, age_seconds, is_signer_current }) =>
      ({ newsroom: mailbox, text, ageSeconds: age_seconds, isSignerCurrent: is_signer_current });
    return { replies: replies.map(convertReply), isComplete: feed.is_complete };
  },
  close: () => source.stop("The tip line is closed."),
};

/** @type {typeof import("./qmix.js").openTipLine} */
export async function openTipLine() {
  source.start();
  await requestApi("GET", "tips");
  return tipLine;
}
