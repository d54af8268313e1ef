# Replacements without a gap in service

## Problem

After a key replacement, tips were refused for 19 minutes. After a member replacement, replies failed for 20.

Both have one cause. A key or a reply cascade is usable only in an epoch whose `Keys` name the version that added it,
and a version reaches the `Keys` at the second epoch end after the groups have it. The rule itself is needed: an exit
with an older directory would delete the new key's tips, and a version that a mirror gave to one source must not change
what that source sends.

## Options

Compared on paper; the last two were built.

| Option | Outcome |
|---|---|
| Use the new key at once | Rejected. A mirror gives the version to one source, and the newsroom recognises its tip by the key. Readers also skip the batches before a key's version. |
| `source send` waits until the key opens | Rejected. A refusal hides behind one cover packet today. A second packet after a wait shows an observer the recipient. |
| All sources wait while any key is unopened | Rejected. It interrupts everyone, and lets a mirror stall one source. |
| List the new cascade for replies at `member replace` | Rejected. It misses a switch to a spare cascade and the key replacement, and a broken standby would fail every reader. |
| End epochs early until the `Keys` name the version | Built. It removes the cause for both cases, and for new mailboxes. Replies are public, so a newsroom simply waits for that epoch. |
| Seal to the key of the epoch's version | Built. No tip is refused meanwhile, and all sources of an epoch use one key. |

The second rule must not reopen a key that was closed because it leaked, and the directory did not say when a key was
closed. A new mailbox state would have made the file unreadable for newsrooms of release 0.2, so the flag is the top bit
of the closed key's seal version.

The early ends have their own allowance of six per version. The existing one, of four per 40 minutes, would have delayed
a third publication.

## Long tips

At first a long tip kept one key for all its parts. It was refused until the new key opened, and failed with
`ClosedRecipient` if its key was replaced after its first part. A mirror could cause either for a single source.
Compared on paper; the last option was built.

| Option | Outcome |
|---|---|
| Finish with the old key | Rejected. A tip can pause for days, and the old key may be lost, leaked or retired by then. |
| Send all parts again to the new key | Rejected. Up to 17 linked packets instead of 9 shrink the set of candidates. It is the only option that survives a lost key. |
| Give each part the reply key of its own key | Rejected. Inboxes join parts by their reply key, so it changes the stored index, and those of release 0.2 would join nothing. |
| Each part takes the key of its epoch, and keeps the first part's reply key | Built. It needs no further packet and no new format, and inboxes already joined the parts of all their keys. |

The outbox holds the unsaved parts for the newest key, which outlasts the other. They are sealed again in the first slot
that sees the replacement, even if that slot carries cover because the old key leaked.

A wrong first guess was that the inbox needed no change. It filed the joined tip under the key of the last stored part.
The thief of the old key reads the reply key in the first part, and could then have continued that thread through the
new key, without the page's warning. The tip now stays in a thread of the older key, and takes along the replies of a
thread that it leaves empty.

A review then showed that the thief could forge part 1 first, so that the real later parts joined nothing and started a
thread of the new key. A part now looks for its reply key among the threads of all older keys. The review also found that
only the recipient's replacement added a key to the outbox's candidates. Any change in the bucket now seals the tip again.

The same work found a leak: the scheduler checked a stored tip's candidates at the start of its slot, and sent nothing
in that slot if one had closed. Now the slot carries cover. `source resume` still asks before any traffic, because a
cover packet before the question and the tip after it would be the second packet of the table above.

## What remains

- After a restart, the program has no text to seal again. Entries for the old key leave until the new key opens, and then
  the user is asked, as for a closed mailbox. Sending them anyway could lose a saved tip to a lost or retired key.
  Entries for the new key wait until it opens, so there a version that only this source has delays the tip. Storing both
  forms would show the recipient on the disk.
- A key's age is the order in which the inbox bound it, so an old key that is added later counts as the newer one.
- A tip fails if a slot sees its mailbox closed without a successor. So publish `close` and `replace` in one version.
- If no part for the old key is in the inbox, the rest is in a thread of the new key, whose reply key a thief of the old
  key may know. That takes a lost key, a deleted part, or a restart between an excluded first part and its replacement.
