# Replies

## Problem

A newsroom could not ask a source anything. A source that fetches only its own reply identifies itself, so everyone downloads
everything. The difficulty is one agreed list per epoch, when exits skip batches through checkpoints, lose disks, hold different
directory versions, and are replaced together with their cascade.

## Options

| Option | Result |
|---|---|
| Newsrooms post to the exits, and clients merge the exits' lists | Rejected on paper: a newsroom and one exit can give each address its own reply. |
| The filter's state in the ledger | Rejected on paper: it changes released records and the batch statement, and puts signature checks of junk before every batch's certificate. |
| Each member accumulates replies and deletes the pages | Rejected on paper: after rolling disk losses within one epoch, nobody can compute the file. |
| A floor for the reserved bucket in the bucket store | Built. Refill restores certified pages, and a file is a function of them, so signing needs no record. |

The reply carries its posting time where the first design had the epoch. The signature still covers the epoch, and the time
orders replies and dates them after a cascade has stopped.

## Independent review

Another model reviewed the first design and then this one, before any of it was merged.

| Finding | Answer |
|---|---|
| Checkpoints do not carry the filter's state, and a bucket without a mailbox is deleted at once. | The floor above. Quotas are counted from the window's certified files. |
| A thief keeps a replaced key's replies, and mailbox states have no version. | Exits accept only a name's newest key in the batch's version. Clients mark signers that are no longer open. |
| My derivation from the mailbox name let that thief forge follow-ups for ever. | The secret depends on `sealing_key`. Readers try every earlier key of the signer's name. |
| Each member replacement replaces the cascade, and one may be activated again. | One chain per cascade, with an immutable `added_version`. Custodians serve the files. |
| f+1 status responses may be two cheaters and a lagging member, and a stalled log looks complete. | 2f+1 responses, and a comparison with the latest batch. |
| Deduplication over the quota window hides a repost from the newsroom's check for a day. | Exits deduplicate within one file, and readers across files. |
| A `before` certificate need not be the last one. | The floor takes the highest of all peers, and the builder restarts. |
| Another newsroom can sign a copied ciphertext. | Readers try only the signer's secrets. HPKE does not bind the signer, so a queued reply survives a key replacement. |
| Five exits could forge. | Readers check each opened reply's signature. |
| Downloads show who reads. | Files stay in memory, rounds have their own schedule, and opening sends nothing. |
| 2 million daily starts are 10.6 Gbit/s, by default from seven exits. | Range requests, limited to 8 MB/s per exit, and `qmix mirror-replies`. |
| Cheaters halve the epochs. | Accepted: 7 days of files, and twice the quota. |
| One BLS check and the chain would be enough. | Not taken: servers would store and serve certificates that they have not checked. |
| A drained cascade's files never expire. | Accepted: they go when the directory drops the cascade. |

I found one more: a mirror could hide a new reply cascade by withholding the directory. A reader now fetches the version that the
latest batch names from the exits.

A second review, of the code, led to these changes:

| Finding | Answer |
|---|---|
| Single-epoch and refill requests had no rate limit. | Each has its own queue. Refills are signed and queued per member, or an outsider's flood could stop the log. |
| Removing a cascade dropped unread replies. | 2f+1 exits must report no reply of the last 14 days. They use the file's time on their disk, because a newsroom chooses `unix_seconds`. A refill thus prolongs the wait. |
| A newsroom took another newsroom's copy of its rejected reply for a publication. | The check requires a key of its own mailbox. |

## Measurements

One run each, in the test profile, on a 32-core machine with a load average near 200.

| Work | Time |
|---|---|
| A junk entry with an unlisted key | 0.3 µs of CPU |
| A junk entry with a listed key and a wrong signature | 55 µs of CPU, so 3,500 per second take a fifth of the one thread |
| Reading and verifying 2,016 files of 28 replies (58 MB) | 3.0 s of CPU |
| Downloading them over loopback, under a single 8 MB/s limit | 15 s |

Four mutations each failed the test aimed at them: no refill of the reply bucket, f+1 status responses, no wait for the
batch's directory version, and no chain check.
