# The source page's interval

## Problem

In 0.2 a page sent at Poisson times, every 120 s on average. With 200 open pages and a batch every 5 s, a batch has
about 8 of them. A newsroom knows the batches of a long tip's parts and an observer knows each batch's senders, so two
parts identify the source. A quiet batch has room for all 200.

## Model

`qmix-lab open-pages` draws slots and gaps with the client's own `Pacing`. Round trips are 100 to 600 ms, and batches
are cut every 5 s. The adversary computes each page's exact likelihood for the observed batches, given that page's slots
and receipts. I first meant to count the pages that are present in all nine batches. That would have passed every
design below, and missed two attacks:

- **Two parts in one batch** rule out each page that has one packet in it.
- **The distances between the batches** rule out pages by their phase, if the wait between parts has sharp limits.

## Options

Mean candidates of 200 after 9 parts; 400 trials, seed 1. The gap is the time after a part's receipt in which slots
carry only cover. `m` is the smaller of the batch wait and two intervals.

| Interval | Gap | Honest | 2 silent gateways | 2 censoring gateways |
|---|---|---|---|---|
| Poisson, 120 s (0.2) | none | 1.0 | | |
| 3 s | none | 29 | | |
| 3 s | uniform, m to 3m | 146 | 141 | 57 |
| 2 s | none | 16 | | |
| 2 s | uniform, m to 3m | 189 | 167 | 109 |
| 3 s | m, plus three exponentials of mean m | 198 | 189 | 103 |
| 2.5 s | the same | 200 | 197 | 148 |
| **2 s** | **the same** | **199** | **198** | **174** |
| 1.5 s | the same | 200 | 199 | 191 |

My first guess, 3 s with a uniform gap, missed the goal of 150 even with honest gateways. A censoring gateway delays a
packet by the 3.7 s hedge, which empties a batch of that page unless the interval is short. 2 s is the longest interval
tried that meets the goal in all three cases. Seed 2, which I did not use for the choice, gives 199, 198 and 174.

The best guess is still right in 2.6% of the trials, against 0.5% by chance: a page with three packets in a batch is
likelier than one with two.

## Costs

- 200 pages send 100 packets/s, and each writes and deletes an outbox entry per slot. A slot took 6.0 KB of TCP
  payload, counted at a proxy on a development network, which makes 260 MB a day.
- A tip of 9 parts takes about 3 minutes, against 18 before. A short one waits 1 s instead of 120.
- A tip can hardly be discarded once it is written. So an earlier run's tips wait 10 slots after a start.
- Unsettled cover could pile up 60 times as fast, each with an open lock file. From 64 on, every slot is a retry.
- Through Tor each packet builds a circuit, so that interval is 15 s. The model leaves 4 candidates at that interval, if
  the observer can tell a page's packets in Tor traffic.

## The outbox's hash

Recognising a second copy of a waiting tip after a restart needs a stored function of its text that the program can
evaluate without a secret. Whoever takes the disk can evaluate it too. A short hash only weakens the confirmation while
it refuses unrelated tips, and a slow hash does not stop one exact guess. Removing duplicates at the newsroom would send
two linked packets, with different passphrases. So the page now stores the hash as `source send` does, until the
receipt, and `--no-stored-text` stores none.
