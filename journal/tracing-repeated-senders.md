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
