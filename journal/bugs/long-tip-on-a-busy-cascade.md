# A long tip left 12 to 22 of 200 candidates on a busy cascade

**Found by** a model tester of privacy, with 60 real pages and 1,500 packets/s, or copies of one set of packets. The
project's own model had shown 4 candidates through a proxy, and 1 after forged refusals.

**Cause.** A full batch started after 1.5 s, while pages sent every 2 s, and every 15 s through a proxy. `open-pages`
always assumed batches of 5 s and no proxy. A page also took the unauthenticated TLS alert for a report of an overload.

**Fix.** Batches are 3.5 s apart at every load, so neither a load nor copies shorten them. That is a constant of the
relays, because a cascade's parameters never change. Pages send every 1.25 s, and every 0.8 s through a proxy. After
three alerts, a page asks those gateways again on authenticated connections, and slows down only if all report it. The
model takes the batch interval from the product, varies each batch's end by a link delay, and has rows for Tor.

Where pages must miss batches, the page holds later parts and follow-ups instead of only warning: in an overload, at a
longer interval, and with [over four active cascades](long-tip-with-several-cascades.md).

Mean candidates of 200 with two censoring gateways, in 100 to 200 trials with seed 1:

| Interval, ms | 1,400 | 1,300 | **1,250** | 1,200 |
|---|---|---|---|---|
| Direct | 153 | 164 | **168** | 172 |

| Interval, ms | 1,000 | 900 | **800** | 700 |
|---|---|---|---|---|
| Through a proxy | 140 | 157 | **171** | 182 |

The delays of Tor are assumptions. A shorter batch interval would need still more cover, and a longer one breaks the
[delivery bound](delivery-bound-under-two-faults.md).

**Cost.** A page sends 1.6 times as many packets, and 19 times as many through a proxy, each on a new circuit. Under
load, a tip waits up to 2 s longer, in a larger batch.

**Tests.** `batches_are_3500_ms_apart_at_every_load`,
`default_page_interval_leaves_150_of_200_candidates_and_the_controls_do_not`, and
`refused_handshakes_slow_a_page_only_if_the_gateways_report_an_overload`. For held packets,
`crates/qmix-client/tests/source/tracing_risk.rs` and `test_long_tip_is_held_until_the_source_chooses_to_send_it`.
