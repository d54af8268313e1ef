# The source's rules without I/O

## Problem

The source's rules were `async` functions on Tokio, in one crate with the newsroom's inbox. They read the system clock,
opened sockets and wrote files. So a browser could not run them, and the simulator had its own copy, which had no health check,
votes or hedging. No seed ran the product's source against real members. The tests with sockets could check that a hedge
happens, but not when.

## Design

`qmix-source-core` has two state machines, each with `handle_event`, `poll_action` and `poll_timeout`.

- A `Task` is one packet from the health check to the receipt, or one query. Its actions start and cancel operations:
  connect, handshake, request, store, compute. Each operation carries a typed responder, so a driver cannot return a result of the wrong kind.
- `SchedulerCore` is an open page. It holds the driver's entry handles without calling them, so dropping a job releases its lock.

Options for the task. Only the chosen one was built.

| Option | Outcome |
|---|---|
| Write every state by hand | The choice of a cascade and the directory update wait at about 20 places, in nested loops. Each would be a state, with its variables and its cancellation. It would have rewritten the fixes of about a hundred bugs, and hidden their order. |
| Make the `async` code generic over a runtime trait | The least work. But each driver must then supply an executor, and determinism would depend on that executor. |
| `async` steps that await only the task's own operations and timers (chosen) | The compiler generates the states, and the rules moved nearly line by line. The task polls its steps itself, inside `handle_event`. |

The parts that were event loops already became plain structs: `HealthCheck`, `PostSchedule` and the scheduler.

| Other option | Why it lost |
|---|---|
| One state machine for all packets of a source | The lab sends thousands of tips per second through one source, and they would share one lock. With a task for each packet, tasks need a way to wake each other (`poll_wakeup`), because they share certificate verifications and the wait for the mirror. |
| Batch packets in the core | Batching only helps load generators, and needs threads. The driver keeps its queue of 30 ms. |
| Move the outbox into the core | Locks, markers and probes concern processes that share a directory. The core has the entry's encoding and every decision about its content. |
| No operating system generator at all | `Tip::new` and `Passphrase::generate` are the library's interface. They are in `system_rng.rs`, and Clippy forbids that generator, clocks and files elsewhere in the crate. |

Still outside the core: the hedging between mirrors and the directory's verification (`DirectoryLoader`, which relays use too), reading
replies, and the sources of the timed simulator.

One behavior changed. A page creates a cover's entry after it has filled the slot. If it cannot lock a released cover entry again,
that slot now carries new cover, where it could take a tip before.

## A mistake in the first driver

It kept a task's operations in a `FuturesUnordered`, so the order of wakeups decided which member got the first TLS handshake. No rule depends on
that, but the mock members take their faults in that order. `posted_tip_is_pending_and_cannot_be_discarded` failed in 21 of 400 runs, and in
2 of 400 with the code before the extraction. A system call trace showed it: with delayed acknowledgements, a listener sees a connection only
with its first data. The driver now polls operations in the order of their start, and 1,000 of 1,000 runs passed.

## Cost

Release builds of the commit before the extraction, and of that commit with only the extraction, the driver's fix and the entry's enum. They ran
alternately against one development network of 3 groups of 7 without delays, on a shared machine with a load of about 90.

| | Before | After |
|---|---|---|
| `source send`, wall time, median of 20 (range) | 183 ms (174 to 397) | 185 ms (177 to 402) |
| `source send`, CPU time | 85 ms (73 to 116) | 87 ms (75 to 117) |
| CPU time per tip, 2,500 tips at 500 per second from one process, 3 connections each | 1.92, 2.09, 2.09, 2.20 ms | 2.05, 2.15, 2.19, 2.25 ms |

So a packet costs 0.05 to 0.12 ms more, or 2 to 6%. That was not profiled.

## The entry's state

`packet`, `is_expired`, `receipt` and `final_progress` became the enum `EntryState`, and two flags `ProxyRequirement`. The file keeps format 5,
since a new format would gain a user nothing. The side files and the lock file's length stay too. The markers and probes are written by a
process that does not hold the lock, and so cannot be fields of the entry. The length describes the lock's holder, and ends with it.

The samples in `crates/qmix-client/tests/source/samples` were written by the last commit of each format (b95baa48, 65366183, 34720c56,
d2a3cda4, 4e40054f), against that commit's mock members with a fixed mailbox key.

## The simulator

A seed's sources now run the core. The old ones were also the attacker: they posted again every 0.3 to 1.5 s, with modified copies, a second
body under one key, and early inclusion queries. A real source does none of that, so an eavesdropper now does. Gateways conceal their
refusals from the health check, so that packets still arrive during faults.

Seeds 0 to 1,199 passed. Twelve mutations were run again, the three of CI and nine on replays, receipts, exclusions and admission.
All were detected: five by seed 0, and the others by seeds 1, 3, 5, 13, 31, 66 and 226. The remaining ones were not run.

## WebAssembly

AWS-LC does not build for `wasm32-unknown-unknown`. `qmix_crypto::primitives` has AES-GCM, Ed25519 and X25519 on AWS-LC, or with the feature
`portable` on `aes-gcm` and the dalek crates. Native programs keep AWS-LC, which their TLS needs anyway, and on which the relay's speed was
measured. The portable backend was not timed. Unit tests compare the two, including Ed25519 keys of small order and in encodings that are not canonical.

```sh
cargo test -p qmix-crypto --features portable --test vectors
```

`.ci/check-platforms` type-checks the core for that target. Nothing has been linked or run there, and the C code of blst was not compiled.
