# Replies at a million

## Problem

[Private retrieval](private-retrieval.md) had never run at its size. A member had answered 55 to 76 queries a second on a
busy machine, only one group answered, and a review suspected that retries show an open conversation.

## What the first runs showed

| Finding | Change |
|---|---|
| A million replies took 400 s to post. | The lab writes certified files for the first epochs. The file builder skips an epoch that has a file. |
| Read in the code: after each file, no member had its table for 1 to 5 s, and checks had to retry. | A member builds the table before it signs. |
| Read in the code: a page drew its first delay before it knew the page interval. 2 million would have made 3,300 dummy checks a second. | The delay follows the interval. |
| The lab reported wrong replies. A row also holds the same passphrase's replies from other newsrooms, so it did that without a cheater too. | Each text must name its signer, and exactly one must be from the newsroom that was asked. |
| Seven members with 110 checks a second saturate 32 cores without GFNI. That run saved 86% of the tips, and the slowest took 52 s. | None. The question needs a machine for each member. |

## The scan

CPU time per query on a million scattered blocks, in one thread of a Xeon with a load of 50 to 80 on 32 cores:

| Kernel | Alone | In 16 | In 32 | In 64 |
|---|---|---|---|---|
| XOR into 15 sums, from the earlier entry | 230 ms | 32 to 35 | 26 | |
| GFNI, one factor in each matrix | 198 | 32 | 24 | 20 |
| GFNI, two blocks and two queries in each matrix | 203 | 20 | 15 | 12 |

The first 200 ms of a pass are memory latency. An EPYC took 27 to 30 ms in batches of 64, which is the XOR kernel's figure.

With a pass for each thread, 102 queries a second took a median of 0.58 s on that EPYC, and a lone query 0.24 s. The threads
now share each pass. A lone query then took 0.10 s, on the busy Xeon. Its figures under load were useless, since threads of low
priority got no core.

## The time of a check

With 300 ms each way, TCP, TLS and the status take 1.8 s. A script with only those round trips and the two transfers gave:

| Query, answer and padding of the status | Seconds |
|---|---|
| 28 and 58 KB, as for a million replies | 4.25 |
| The same after 12 KB of padding, to open the congestion window | 4.16 |
| 28 and 37 KB, as with perfectly balanced rows | 3.96 |
| 14 and 85 KB, as with half of the rows | 3.99 |
| 36 and 68 KB, as for 1.7 million | 4.54 |

None of these was built. The status in the TLS handshake would save 0.6 s, and is the next step.

## Retries

| Option | Outcome |
|---|---|
| Every page retries a failed round after 15 s, with a backoff | Rejected. Members refuse different queries, and a check needs three answers, so success falls steeply in an overload. By arithmetic, the 7 attempts of a check already keep a group overloaded whose regular load is 80% of its capacity. |
| No page retries | Built. A source waits up to 15 minutes after a failure, or restarts the page. |

For the same reason, 35 dummy checks a second were too many for the 40 that a member with two cores answers. They are now 17.

## Copies

| Option | Outcome |
|---|---|
| Each group holds a part of the table | Rejected. A check must ask all, and its bytes grow with the square root of their number. |
| A copying group vouches for its own table | Rejected. A copy that lags would hide the newest replies. |
| The reply cascade vouches, and the copy only scans | Built. It costs 7 more connections and no round trip. |
| A list of copies in the directory | Rejected. The active cascades are already the authority's choice. |

A cheater that claims a file first would get every download, so a member waits for f+1 claims. The cost to privacy is
that three cheaters in any of up to eight groups learn rows.

## Not changed

The quota still follows epochs. A period of `86400 / epoch_seconds` epochs was written and dropped: a removed cascade has no
parameters, so members could sign different last files. Early ends need a time in the batch certificate, which newsrooms of 0.4 verify.
