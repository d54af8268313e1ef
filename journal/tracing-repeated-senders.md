# Bucket size, grouping and the client's cover rate

## Problem

Relays see a tip's bucket. A watched source that writes repeatedly raises one bucket's count in its batches, and
gives the bucket away: on an idle network 18% after 10 tips, and for certain after 100. After that only the other
mailboxes of the bucket hide the recipient. The goals for the mailbox were 1 in 500 after one tip with equal
popularity, and 1 in 4 after 1,000 tips under Zipf 1.1. All figures are from `qmix-lab repeated-sender`.

## Bucket size and grouping

| Size | Equal, 1 tip | Zipf, 1,000 tips, sorted by popularity | Popularity off by a factor of 2 | List order | Exit traffic |
|---|---|---|---|---|---|
| 4 | 0.13% | 34.3% | 47–49% | 85–86% | 4× |
| 8 | 0.09% | 24.3% | 34–35% | 79–80% | 8× |
| 16 | 0.07% | 19.7% | 26–27% | 73% | 16× |
| 32 | 0.05% | 17.6% | 21% | 65% | 32× |

Guessing the most popular newsroom without any observation gives 16.1%. Grouping matters more than size.

The default stays 8, sorted by popularity: the smallest of these sizes that meets both goals. The margin is thin, and
a factor of 2 in the estimates removes it. 16 does not restore it, and 32 would quadruple the exit groups' traffic,
where the busiest bucket is already hard to deliver in time. So the guide recommends 32 for rough estimates, and
the authority commands warn about a list without popularities.

Larger buckets for the popular newsrooms alone look attractive, but on paper gain nothing. A mailbox of share p in a
bucket of size s adds about p/s to the attacker's success and p·s to the traffic, so the best s does not depend on p.

## Cover rate

The chance of naming the bucket after 100 and 1,000 tips, on an idle network with equal popularity (0.2% without
observation, 100% without cover):

| Mean interval | One tip a day | One tip an hour | Packets per second from 100,000 clients |
|---|---|---|---|
| 30 s | 0.29%, 0.65% | 1.1%, 16% | 3,333 |
| 120 s | 0.42%, 1.8% | 4.6%, 80% | 833 |
| 600 s | 0.98%, 13% | 41%, 100% | 167 |

The default stays 120 s. It hides a daily writer for years, and a tip waits 2 minutes on average. At 30 s, 600,000
running clients would fill the 20,000 packets per second; at 120 s all 2 million take 16,700.

## The model

Sampling each trial's recipient at random left the Zipf figure between 22.9% and 24.2% at 100 trials, too coarse for
a goal of 25%. Stratified recipients, and the posterior of the best guess in place of its outcome, give 24.3% for
every seed. With client cover the adversary uses sums over batches instead of each batch, which slightly understates
it when a large part of the packets are tips.

## All rows of the model

The chance in percent of naming the **bucket / mailbox**, by the number of tips:

| Popularity | Network | Client cover | No observation | 1 | 10 | 100 | 1,000 |
|---|---|---|---|---|---|---|---|
| equal | idle | no | 0.20 / 0.025 | 0.73 / 0.091 | 18.4 / 2.3 | 100 / 12.5 | 100 / 12.5 |
| equal | idle | yes | 0.20 / 0.025 | 0.22 / 0.027 | 0.25 / 0.032 | 0.42 / 0.053 | 1.8 / 0.22 |
| equal | busy | no | 0.20 / 0.025 | 0.40 / 0.051 | 2.2 / 0.27 | 50.3 / 6.3 | 100 / 12.5 |
| equal | busy | yes | 0.20 / 0.025 | 0.21 / 0.026 | 0.22 / 0.028 | 0.28 / 0.035 | 0.56 / 0.070 |
| Zipf 1.1 | idle | no | 40.4 / 16.1 | 41.5 / 16.2 | 63.5 / 19.2 | 100 / 24.3 | 100 / 24.3 |
| Zipf 1.1 | idle | yes | 40.4 / 16.1 | 40.4 / 16.1 | 40.4 / 16.1 | 40.3 / 16.1 | 41.3 / 16.1 |
| Zipf 1.1 | busy | no | 40.4 / 16.1 | 40.4 / 16.1 | 40.4 / 16.1 | 56.4 / 17.9 | 87.1 / 21.7 |
| Zipf 1.1 | busy | yes | 40.4 / 16.1 | 40.4 / 16.1 | 40.4 / 16.1 | 40.4 / 16.1 | 40.4 / 16.1 |

The goals for the mailbox are at most 1 in 500 after one tip with equal popularity, and at most 1 in 4 after 1,000
under Zipf. The worst rows give 1 in 1,100 and 24.3%. These are averages: a source that writes to the most popular
newsroom of a bucket is guessed right whenever the bucket is known.

## What slices cost

**Fewer private groups hide a tip among fewer packets.** Suppose a flood forces 8 slices, and the only packets that the adversary
does not know are one tip and 1,050 of honest cover. These are its odds of guessing the tip's output, over 100 batches cut by the
product's code. Without slices they are 1 in 1,051. The model leaves out a leader that tries several inputs to bias the cut.

| Groups with at most two cheaters | Median | Worst |
|---|---|---|
| All three, as assumed above | 1 in 1,025 | 1 in 988 |
| Two | 1 in 811 | 1 in 594 |
| One | 1 in 132 | 1 in 111 |

**If only the exit group is private, a repeated sender shows about eight times sooner,** because the adversary
counts each bucket's entries in the source's slice alone. With equal popularity, an idle network and no client cover, it names the
bucket after one tip with a chance of 2.1% instead of 0.73%, and after ten with 100% instead of 18%. With client cover the chance after 1,000
tips is 24% instead of 1.8%.

```sh
cargo test -p qmix-lab --test privacy independent_cuts -- --nocapture
qmix-lab repeated-sender --only-exit-private
```
