# Upgrades across peer protocols

**Problem.** Moving 21 relays one by one to a new peer protocol refused all tips from the 3rd to the 15th. Both builds
called themselves 0.1.0, and `status` blamed the peer port.

| Option | Result |
|---|---|
| Relays speak both protocols | Not built: it would keep the TCP transport and the old mixing messages |
| All operators restart at one time | Refuses tips until the slowest quorum is back |
| Drain one cascade at a time | Chosen. It needs a second cascade, and no code for the old protocol. |

Runs of `python -m tests.upgrade` from 6d2362f, on a busy 32-core machine. None had a refusal, a failed fetch, a loss or a duplicate.

| Network | Tips |
|---|---|
| 3 groups of 7, production parameters, with a new substitute cascade; the drain took 77 s | 3,473 |
| 2 groups of 4, with a new substitute cascade | 628 |
| Two old cascades of 2 groups of 4 | 408 |

What the runs showed:

- Nothing told the authority when a cascade's last batch had reached its exit group. `status` now says `drained`.
- With real old relays, `status` still blamed the majority's peer ports, because it counted the minority's accusations.
- A new newsroom said only that an old exit group "did not answer". It now names the group's release.
- An old newsroom with a cached directory only warns about format 3, and exits with 0. A released program cannot be changed, so the
  directory goes last.
