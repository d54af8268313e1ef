/** A qmix source for a web page. `qmix authority web-module` writes the module for one network. */

export interface Newsroom {
  name: string;
  /** The longest text in bytes of UTF-8. One of over about 2,000 bytes leaves in parts, which is easier to trace. */
  maxBytes: number;
  canReply: boolean;
}

export interface NewTip {
  newsroom: string;
  text: string;
  /** Lets the newsroom answer. Show a new one to the source before you submit the tip, since nothing stores it. */
  passphrase?: string;
  /** The source has sent an earlier tip with `passphrase`. */
  isFollowUp?: boolean;
}

export interface TipStatus {
  /** Stays the same after a reload. */
  name: string;
  /**
   * - `queued`, `refused`, `pending`: The module keeps trying. Do not submit the tip again.
   * - `saved`: A quorum has signed its receipt, and the browser keeps nothing of it.
   * - `failed`: No further attempt follows.
   * - `traceable`, `expired`, `uncertain_recipient`: It waits for `confirmTip` or `discardTip`. Ask the source.
   * - `undeleted`: It is discarded, and the module keeps trying to delete it.
   */
  state: "queued" | "refused" | "pending" | "saved" | "failed" | "traceable" | "expired" | "uncertain_recipient" | "undeleted";
  /** For `uncertain_recipient`, the newsrooms that have closed, and for which the tip must not be. */
  reason?: string | string[];
  savedPartCount: number;
}

export interface Replies {
  replies: { newsroom: string; text: string; ageSeconds: number; isSignerCurrent: boolean }[];
  /** If it is false, a reply may be missing, so call again in a few seconds. */
  isComplete: boolean;
}

/** One tab of a browser sends at a time. In any other, the methods reject, and `openTipLine` takes over again. */
export interface TipLine {
  listNewsrooms(): Promise<Newsroom[]>;
  /** Returns seven new words. */
  generatePassphrase(): Promise<string>;
  /** Stores the tip, encrypted, and returns its name. It then leaves in a slot of the cover traffic, also after a reload. */
  submitTip(tip: NewTip): Promise<string>;
  /** Resolves once the tip is saved, has failed or needs a decision. */
  waitForTip(name: string): Promise<TipStatus>;
  /** Returns the tips of this visit, and the unsaved ones of earlier visits. */
  listTips(): Promise<TipStatus[]>;
  /** Sends a tip despite the risk that its state names. */
  confirmTip(tip: TipStatus): Promise<void>;
  /** Rejects if more of the tip has left than `tip` shows. */
  discardTip(tip: TipStatus): Promise<void>;
  readReplies(passphrase: string, newsroom: string): Promise<Replies>;
  /** Stops all traffic. Unsaved tips stay in the browser. */
  close(): void;
}

/** Starts the cover traffic, and continues earlier tips. Call it when the page loads: the time of the call is visible to an observer. */
export function openTipLine(): Promise<TipLine>;
