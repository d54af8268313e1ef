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

## What remains

A long tip keeps one key for all its parts, so it waits for the new key while the page sends cover. So does a stored tip
that was sealed to the new key before a restart.
