// The tips that this tab has seen. The program keeps no record of a saved tip, so only the tab knows it after a restart.

import { addStatusListener, isStopped, latestStatus } from "./status.js";

/** @type {Map<string | null, any>} By `entry_name`, oldest first: each tip's last status, with the `runId` that reported it. */
export const knownTips = new Map();

/** @param {any} tip */
export const isListed = (tip) => tip.runId === latestStatus.run_id;

/**
 * Returns the state of a tip that an earlier run listed and this one does not.
 * @param {any} tip
 */
function deriveUnlistedState({ state }) {
  if (state === "saved" || state === "failed" || state === "ended") return state;
  const { locked_tip_count, proxy_tip_count, outbox_errors } = latestStatus;
  return locked_tip_count + proxy_tip_count + outbox_errors.length > 0 ? "elsewhere" : "ended";
}

function updateKnownTips() {
  if (isStopped) return;
  const names = new Set(latestStatus.tips.map(({ entry_name }) => entry_name));
  for (const [name, tip] of knownTips) {
    if (!isListed(tip)) Object.assign(tip, { state: deriveUnlistedState(tip), mailbox: null });
    // Within a run, a tip leaves the list only if it is discarded or left to the Tor edition.
    else if (!names.has(name)) knownTips.delete(name);
  }
  for (const tip of latestStatus.tips) knownTips.set(tip.entry_name, { ...tip, runId: latestStatus.run_id });
}

addStatusListener(updateKnownTips);
