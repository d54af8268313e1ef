# Keeping a mirror or one gateway from choosing a source's view

All options were compared on paper. Only the chosen ones were built, and their cost was not measured under load.

## Problem

The threat model listed four leaks under default settings. The controls in
`crates/qmix-lab/tests/privacy/{mirror,cover}.rs` and `crates/qmix-client/tests/source/{mirror,attacks}.rs`
reproduce the first three.

1. A source chose its cascade from its own directory, and a standby cascade accepted packets. So a mirror could put
   a few sources in a cascade of their own. It could also keep new buckets from entry members.
2. An opening proof never expired, so one gateway could offer a closed epoch for ever.
3. Nobody signs an exclusion for an epoch that is no longer retained, so the client built a second packet on 2f+1
   unsigned answers.
4. `fetch --wait` disconnects at the first tip.

Reading the code showed two more. A source addressed cover to the buckets of its own version, where an early
version made it stand out. And `fetch` printed while connected, so a slow reader of its output showed that it had tips.

## Which cascade is active

| Option | Outcome |
|---|---|
| Use the states of the version that the epoch's keys name | Rejected. A source would need old versions, and activating a cascade for breaking news would take 20 minutes. |
| Add an activation time or an expiry to the directory | Rejected. It changes a stored format, and offline keys would have to sign on a schedule. |
| Ask f+1 members for every tip | Rejected. It triples the connections, which limit throughput. |
| Sources upload their newer version | Rejected. The victim would be the first sender in the new cascade. |
| Members refuse the health check, and sign no opening proof, unless they list their cascade as active | Chosen. It adds no request. |

A proof lasts for its epoch, so a cascade that goes to standby ends the epoch at once, as a draining one does.
A source that is ahead of the relays would now be refused during every replacement of a member, so it falls back on
the cascades that f+1 members still call active. Its five retries first checked every cascade, which took 864
health requests per tip if all 48 refused. Each now checks a random sample, which takes 174.

## Spreading a version

Downloads alone fail: the old version may list none of the relays that have the new one. So relays also upload,
without authentication, since the receiver may not know the sender. Uploads count toward the server's memory budget.
One upload at a time would have been simpler, but a single slow client could have blocked it.

Every relay contacting every other would take a million handshakes for 1,008 relays. Each instead contacts one random
relay at a time, every 100 ms after a change and slowing to every 10 s.

The health answer names the gateway's version. A source tries the mirror first, because 100,000 running clients
would otherwise draw 60 GB from a few gateways within two minutes.

Spreading does not protect cover from an adversary that drops those connections. So a member also builds no cover
until it has the version that the epoch's keys name. The price is that such a member cannot report. This entry first
claimed that a stall takes more than f of them, but with f other members silent, one is enough, and saved tips wait.
So a relay whose entry member lacks the version asks every member of its group at once, and again 200 ms after each
failure. An honest one has it, since f+1 entry members reported it. A stall now lasts only while neither the mirror
nor their public ports can be reached. A bucket count in the key certificate would avoid even that, but it changes a
stored format. The simulator used to keep a version from some members for ever. It does not run these requests, and
instead gives the version to them when that fault ends.

## Closed epochs

Freshness needs a nonce or a clock, and a nonce needs a round trip to f+1 members.

| Option | Outcome |
|---|---|
| Remember the highest epoch seen | Rejected. It does nothing for a source that sends once. |
| Put a time in the opening proof | Rejected. Members would have to agree on one, and the state machine has no wall clock. |
| The gateway shows f+1 signed timestamps | Chosen. It adds 235 bytes to the health answer, and three cached signature checks. |

A timestamp covers all later epochs too, so an epoch change needs no new ones. Without valid timestamps the client
asks f+1 members, so a wrong clock refuses nothing. An epoch that nobody retains can no longer be offered, which made
the unsigned rule unnecessary.

Members first signed their cached epoch with the current time. After a long pause, or with a blocked driver, that gave
f faulty members the last signature that they needed for a closed epoch.

| Option | Outcome |
|---|---|
| Sign the time of the status snapshot | Not enough. A resumed member makes new snapshots of its old state. |
| Also require recent heartbeats | Not enough. They carry no epoch, and buffered ones arrive after a pause. |
| Read the clock, then ask until 2f+1 members are in no later epoch | Chosen. It costs each entry member 6 more connections a minute. With f members down and one more abstaining, no timestamps are renewed. |

The directory does not refuse a hash retention under 3 hours. Test networks have epochs of 2 to 10 s, and epochs also
end early, so `epoch_seconds` times `retained_epoch_count` is no lower bound on the retention.

## `fetch --wait`

| Option | Outcome |
|---|---|
| Always wait for the whole time | Sound, but it no longer returns at the first tip. |
| Return at the bucket's first entry | Sound, but cover would end almost every wait without a tip. |
| Exit only at multiples of some interval | Unsound. The adversary delays batches so that one arrives per interval. |
| Leave a background process that follows until the deadline | Rejected. The next command's connections show the same, unless it becomes a daemon, which `serve` already is. |

The leak stays, and the guide now uses `fetch` without `--wait`.

## Senders per batch during a change

Measured with `crates/qmix-lab/tests/privacy/transition.rs`: two cascades of 4 relays, default batch timing, 20 tips/s
from fresh sources on the old version, and the new version given to one cascade's relays only. Four runs each.

| Change | First batch of the activated cascade | Last two batches of the deactivated one |
|---|---|---|
| One to two active | 52, 58, 45, 40 (steady state 50) | |
| Switch | 85, 112, 102, 89 (100) | 22+3, 78+6, 71+8, 29+0 |
| Two to one | | 18+0, 24+7, 13+5, 18+9 (50) |

Activation is no worse than the steady state, because a batch waits 5 s from its first packet. That holds only while
the version spreads faster. A model of the gossip with 1,008 relays, and 9 round trips of 100 to 600 ms per transfer,
reaches half of them in 10 s and all in 15 to 17 s.

Deactivation is worse. The epoch's last batch holds only what was posted after the flagged reports, and packets for
the old epoch got receipts for 1 to 3 s after every relay had the version. So a cheating gateway with the mirror's help
chooses who is in that batch. The threat model's adversary gets the same at any time by blocking other clients, but
this one needs no control of the network.

A first run showed batches of 5 to 24 after an activation. That was the harness: 120 sources per second in one task.

| Option, on paper | Outcome |
|---|---|
| A signed activation time | Rejected. Clocks may be an hour apart, so the split would last an hour instead of seconds, and the last batch would be as small. |
| A source that was refused as inactive asks for f+1 votes | Not enough. The chance of using one of 2 cheating gateways falls only from 5/7 to 2/7. |
| A member of an inactive cascade acknowledges no new block | Built. Late packets are excluded and rebuilt for an active cascade, which empties the last batch. |
| Stay active until the next regular batch, so that it is full | Rejected. Sources that get the version from the mirror leave anyway, and a cheating gateway gains up to 5 s. |

The same measurement afterwards, with the late packets timed from the moment that all members refuse:

| Change | Last two batches of the deactivated cascade | Late packets saved | Slowest receipt |
|---|---|---|---|
| One to two active | | | 2.1 to 2.2 s |
| Switch | 16+0, 58+0, 18+0, 79+0 | 0 of 40 | 1.9 to 5.2 s |
| Two to one | 28+0, 9+0, 4+0, 10+0 | 0 of 40 | 4.8 to 5.9 s |

The batch before the last is still cut short. A certificate that a gateway withholds from before the deactivation
still lands in the last batch (`entry/tests/drain.rs` shows it), because no member can tell that it has no receipt.

Refusing was the small part. These were needed too:

- A refused packet is pending until its epoch ends, which took 10 minutes in a standby cascade and for ever in a
  draining one. So a post, a block or an inclusion query for the open epoch ends it. The query reaches all members
  at once and is repeated, so nothing is stored. The client sends it at the first `Inactive`.
- Answering `EpochClosed` instead was rejected. The client stops posting, so a reactivation would leave it pending.
- Anyone can post, and 1,008 quick epochs would erase the week of packet hashes. So these ends share the rate limit
  of recovering members. The first version charged only the members that were asked: posting to them in turn ended 6
  epochs instead of 4. Now every member counts each early end.
- The flagged report waits one round trip, or blocks acknowledged just before it would have the last batch to themselves.
- The 60 s of grace for acknowledgements became a delay of `is_drained`, so that the cascade is not removed before
  the exclusions are fetched. Waiting for the member's last active epoch to close was rejected: a member that got
  the version late may wait for an epoch that the others never end.

## Closing follows the log

The design above left the docs with a warning: one batch was cut short, and a withheld certificate had the last batch to
itself. Measuring showed the same at every ordinary epoch change, and reading showed a worse case. A mirror could give a
deactivation to all sources but one, and to no relay. The others left at once, so the rejection of "stay active" above
had found a flaw of the client and not of that option.

| Option | Outcome |
|---|---|
| A source keeps its cascade when the health check tells it a newer version | Rejected on paper. It does nothing for sources that get the version from the mirror. At an activation it keeps sources with an old version out of the new cascade, where the victim would be alone. |
| Sources choose among all cascades | Rejected on paper: about 70 connections per tip with 1 of 48 active. |
| Sources choose among active and draining cascades, and standby requires a drained one | Built. A closed one costs a connection for its share of the packets. |
| Each member stays open for every epoch in which it saw the cascade active | Rejected on paper. With three honest members open, cheaters choose whose blocks are certified. |
| The same, and it joins when f+1 others signed the opening | Rejected on paper. Cheaters and one stale member choose the moment, such as just before the reports. |
| The ledger records the median directory version | Rejected on paper. A member does not know the state in a version that it skipped. |
| Reports vote, and the ledger records the result | Built. Two stored booleans became enums whose first two values are the old ones, so old logs and digests are unchanged. |

One stale member and f cheaters can vote a cascade open again. That is harmless while all members follow, but `cascade
remove` needs a final answer. So a member stops following only in an epoch whose keys name the new version, where no
stale member can report. That costs two more batches of cover. In return no source can have a packet for the idle epoch,
so the rules for late packets and queries are gone, and they no longer delay a removal.

The last batch first advertised the next epoch after its wait but signed the opening proof at once. One gateway could
then have held a receipt for 7 s, so the proof waits too. With many packets the wait ends 0.95 s after the previous
report. The effect on latency at high load was not measured.

Human senders in the epoch's last two batches, in four simultaneous runs of each build, one build after the other:

| Change (steady state) | 777c173 | Now | Slowest receipt |
|---|---|---|---|
| Epoch change (100) | 43+15, 24+19, 49+16, 40+21 | 100+115, 114+118, 104+122, 78+130 | 3.5 s, now 3.3 |
| Switch (100) | 15+0, 57+0, 32+0, 63+0 | 56+56, 85+43, 102+51, 68+50 | 4.9 s, now 2.1 |
| Two to one (50) | 26+0, 16+0, 32+0, 10+0 | 40+63, 41+64, 41+71, 29+57 | 4.6 s, now 1.7 |
| The same, with the version at the sources' mirror (50) | 23+0, 7+0, 41+0, 0+0 | 59+72, 48+55, 60+49, 58+65 | 0.7 s, now 0.8 |

In the run with 0+0 a victim's packet was alone without any cheating member. In `entry/tests/batch_wait.rs`, where a
regular batch has 15 senders, the old code gave the victim 7 others at an epoch change and none at a deactivation.
A first run of the old build shared its cores with a compiler, had receipts of 29 s, and was discarded.

## Outbox file names

An entry was named after its tip's identifier, which the newsroom has, and file systems keep deleted names. A hash
of the identifier links just as well, and so does a keyed hash whose key is on the same disk. Names are now random, in
the same format, so old outboxes open unchanged. The identifier is stored only with the text. The price is that
`resume` cannot name a tip without text, and that the library detects a repeated identifier only if the text is stored.

## A concealed retirement

A source on a concealed version can get a receipt for a retired mailbox, whose entries the relays delete. Relays cannot
keep them, because retirement exists to free the space of a newsroom that is gone. So refusing new tips and deleting old
ones have to be two versions, which is why a mailbox is closed before it is retired.

## Review of the deactivation

| Finding | Fix |
|---|---|
| A source drew once among all listed cascades, so 46 that refuse left an open draining one 0 to 1 of 40 senders. | It takes the first that accepts, in random order: 20 to 21 of 40. |
| `cascade remove` counted members that had drained under an old version. A withheld activation could then save tips in a removed cascade. | Only members with the published version count. |
| A feigned recovery used up the early epoch ends, and packets were saved 450 s after a deactivation. | Deactivations have their own allowance. Every member counts each other early end. |

## Senders per batch, with closing in the log

These are the human senders per batch on two cascades of 4 relays, at 20 tips/s, in 4 runs of each change:

| Change | Steady state before, after | First batch of the activated cascade | Last two batches of the closed epoch |
|---|---|---|---|
| A regular epoch change | 100, 100 | | 78 to 114, then 115 to 130 |
| Activate a second cascade | 100, 50 | 46 to 62 | |
| Switch to another cascade | 100, 100 | 43 to 55 | 56 to 102, then 43 to 56 |
| Drain one of two | 50, 100 | | 29 to 41, then 57 to 71 |
| The same, and the mirror serves the version to sources too | 50, 100 | | 48 to 60, then 49 to 72 |

```sh
cargo test -p qmix-lab --test privacy measure_ -- --ignored --nocapture
```

During a switch both cascades are open, and each has half of the senders. A source that must fetch the version from a
gateway posts 1 to 2 s later, which makes one batch smaller. Packets for the old epoch were saved for 9 to 13 s after the
publication, and excluded after that. Every tip got a receipt, the slowest after 3.3 s.
