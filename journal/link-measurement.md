# Measuring the uplink

## Problem

A relay declared the capacity of its `bandwidth_mbit`, which is 1,000 unless the operator changes it. On links of 50 Mbit/s
the simulator then saved 76% of 200 tips/s, and the slowest took 72 s. On 400 Mbit/s under `silent`, twice the capacity gave 49 s.

## Options

| Option | Outcome |
|---|---|
| Require `bandwidth_mbit` | Not built. It breaks released configurations, and a stated value can be wrong too. |
| The cascade admits tips after a timely batch of cover | Not built. That shows the capacity only at one load, and slows every start. |
| Start with a small window | Not built. It refuses a ramp. |
| Members acknowledge probe messages | Not built. Two members that take the data and say nothing lower the result by 2/7. |
| Count the datagrams that QUIC acknowledges while padding fills the links to the group | Chosen. A peer that does not acknowledge gets almost nothing. |

A probe lasts 6 s, or about 2 s if it confirms the configured value. Relays on loopback have no link, and measure only behind
an emulated cap. The simulator models the result, not the padding.

## Results

21 processes with the default configuration, and delays of 50 to 300 ms:

| Emulated link | Measured by the entry members | Outcome |
|---|---|---|
| 50 Mbit/s | 53 to 54 | All 598 tips refused, and every entry member reports why |
| 250 Mbit/s | 251 to 255, and up to 266 after two further probes | See below |

The highest of many samples is too high, because acknowledgements arrive in groups. With two peers on 10 Mbit/s the excess was up to 22%.

At 250 Mbit/s, twice the capacity under `silent` gave 40 s, and 57 s in a second run that also sent no faster than the measured rate.
With the true bandwidth configured it gave 43 s, and the simulator predicts 26 s. The machine had a load average of 150 to 440 on
32 cores, so these runs show nothing about the latency, or about the gain of that pacing. Nothing was run between machines.

## What it does not cover

- The receiving direction, unless the peers' own links limit the probe.
- A link that becomes slower later. Only the window finds that.
- Paths that are fast in a long transfer and slow in bursts. `worst-unlimited-rate.toml` still gives 36.5 s with 2,400 Mbit/s and no
  `admission_rate`, and 26.9 s with the default 1,000. Its load ends before any batch is late, so no feedback can prevent that.
