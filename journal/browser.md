# The source in a browser

## Problem

A source had to download a program, which is evidence and does not run on a phone. The core without I/O type-checked for
WebAssembly, but had never been linked. blst and ring compiled with clang 14 at the first attempt.

## What is shared

| Part | Choice |
|---|---|
| The page's API | axum's router builds for WebAssembly without its default features. So `qmix-source-api` is the old `api.rs` behind a trait, and the worker calls it as a service. |
| TLS and HTTP | rustls and hyper over any stream, in `qmix-http`. Only the provider differs: ring in place of AWS-LC. |
| A task's event loop | `Task::run`, for both drivers. |
| HTML, CSS and scripts | The same files. Only `edition.js` and `closing.js` exist twice. |
| Not shared | The scheduler's driver, since most of the local one concerns other processes. The mirror, which asks one bridge after another without hedging. |

Running all of `qmix-client` in the browser was rejected on paper: Tokio's timers need a clock and a thread that may block.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How `qmix` gets the WebAssembly | `npm run build` writes `dist/`, which the next Cargo build embeds. | A nested Cargo call in `build.rs` would make each build depend on what happens to be installed. A file next to the program is lost by `cargo install`. |
| The first directory | It is in the file, so the form needs no network. With 4,000 newsrooms that adds 0.37 MB. | A download first, with the mirror's fixed wait of 4 s. |
| A newer directory | Stored in the browser before it is used. | Only in memory. After a reload, an entry could then name a cascade or key that the page's copy lacks. |
| The outbox | IndexedDB. Each entry names its owner, and a write checks that in its transaction. | `sessionStorage`: a duplicated tab has a copy of the tip, and builds a second packet. Web Locks: a suspended tab keeps its lock, and outside Tor Browser an onion page has none. |
| Argon2 | A new worker for each passphrase or stamp. | The worker that sends would delay cover just when the user acts. |
| Which bridge | The one with the fewest unanswered handshakes and requests. | The last one that completed a handshake, since a bridge can forward that and withhold the receipt. |

## One WebSocket per connection failed

The first version opened a WebSocket for each connection, and passed every test on loopback. But a browser opens only one
WebSocket to a host at a time (RFC 6455, 4.1), and each takes three round trips. A proxy that added delay showed it. These
are the cover packets saved in 40 s, of about 32 slots, and the time to a tip's receipt, in one run each:

| Round trip | Chromium before | Firefox before | Chromium after | Firefox after |
|---|---|---|---|---|
| 0.3 s | 30, 3.3 s | 32, 5.3 s | 30, 2.9 s | 31, 3.5 s |
| 0.7 s | 10, 27.9 s | 2, none | 31, 3.0 s | 31, 4.6 s |
| 1.2 s | not run | not run | 37 with a backlog, 8.8 s | 37, 9.0 s |

So it would have failed in Tor Browser. Now a WebSocket carries one connection after another, and a page opened 3 to 9 in a
minute. The runs after the change also had the signed status, but those before already used about one connection per packet.
Multiplexing would need only one WebSocket, but also flow control and buffers in the bridge.

## Time

Chromium's throttling of the processor is for pages, so `tests/browser/measure_web_page.py` stops the renderer for three quarters
of the time. A profile without slowing, on a busy machine, showed 25 to 40 ms for a packet, nearly all X25519, and 22 to 34 ms for its
receipt. The longest task, about 120 ms, is the first packet together with its epoch's certificates. Slowed, that took 340 to 400 ms.

In both browsers, a tip of 16 KB in parts arrived whole during 200 s of cover, across the renewal of the WebSockets.

A trace of the worker's processor time split the first packet's task of 115 ms into 17 to 22 ms for TLS and the status, 46 to 57 ms for three
certificates, and 28 to 30 ms for the packet. They are now separate tasks, but their sum is the same. Inlining blst's multiplication took a pairing from 15.4 to
12.3 ms, which was not worth a forced header. Slowed 4 times at a load of about 150, the certificates took 228 to 321 ms, and the first packet 111 to 153 ms.
One pairing check for the three certificates then took 193 to 243 ms instead of 228 to 321 ms (three runs each, not interleaved, the later ones at a load of 35 to 62).

### The first packet

The browser first runs WebAssembly unoptimized, so the first packet took about 1.6 times as long as later ones. The page now decodes two cascades' keys, and computes a
pairing and a packet that it discards, while it waits for the mirror. The build also specializes blst's field arithmetic, with the forced header that was rejected above.

| Slowed 4 times, in ms, at a load of 25 to 66 | Runs | The members' keys | Certificates | Packet | The last two together |
|---|---|---|---|---|---|
| Before | 6 | 160 to 189 | 161 to 263 | 135 to 190 | 305 to 442 |
| With the warm-up | 3 | During the wait | 212 to 252 | 98 to 228 | 310 to 480 |
| And the header | 6 | During the wait | 188 to 225 | 94 to 117 | 290 to 329 |

Three of the first row's runs were at a load of up to 83, and the other three alternated with the last row's. No idle machine was measured. The page was usable after 1.1 to 1.6 s,
and the tab's longest task took 64 ms.

**A packet takes about 100 ms, but with its certificates it still exceeds 300 ms in four of six runs.** The first cover packet pays for them, 2 to 3 s after the page opens.
A tip pays only if it is the page's first packet for its cascade and epoch, which is usual with many open cascades. A cascade that the page has not prepared adds its keys.

| Tried on the cryptography alone | Outcome |
|---|---|
| `opt-level = 3` for AES, GHASH and `subtle` | No gain |
| Higher thresholds for inlining and unrolling in all of blst | No gain, and 98 KB more |
| Inlining blst's multiplication, addition and subtraction | A pairing takes 8 ms instead of 10 in Chromium, and about the same in Firefox. The page grows by 3 KB. |
| Unrolling those too | No further gain |

What remains is the batched pairing check, of about 47,000 field multiplications by my count. Random factors of 64 bits instead of 128 would save a twelfth. A second worker could
build the packet meanwhile. Neither is built.

## Stalling bridges

The core asks f+1 members and then waits 20 s, so one dead member and a stalling bridge could cost that. A handshake is now repeated through
another bridge after 2 s. A fast bridge that withholds receipts would win every such race against a slow honest one, so four unanswered requests in a row exclude it.
A bridge that forged a refusal at once cancelled the slow handshake each time. A genuine refusal behind a stalling bridge looks the same and must stay fast,
so a bridge's error may cancel an earlier handshake twice between two responses.

Seconds to a saved tip on a first visit, with two liars among three bridges, on a busy machine:

| The liars | Chromium, 5 runs | Firefox, 5 runs |
|---|---|---|
| Forward everything | 2.5 to 3.4 | 2.6 to 3.2 |
| Stall after the WebSocket opens | 3.4 to 6.5 | 3.3 to 6.6 |
| Corrupt bytes | 2.9 to 3.7 | 2.1 to 3.8 |
| Withhold receipts | 2.5 to 7.4 | 2.8 to 7.3 |
| Ignore the WebSocket's handshake | 2.4 to 5.6 | 5.3 to 34.7 |

The last cell fits Firefox's queue of one opening WebSocket per IP address, since all bridges were on loopback. A timeout of 4 s that doubles gave 4.5 to 6.9 s
and once 53.5 s: the honest bridge can time out in the queue together with the liars, although the machine was also overloaded then. With one timer running at a time, 12 runs took 2.9 to 17.3 s.

## Size

With 1,008 relays the file had 2.08 MB. A TLS provider without RSA and the NIST curves saved 37 KB of the compressed core, `opt-level = "z"` 81 KB, and
base 85 in place of Base64 115 KB of the file, which now has 1.82 MB.

## Not done

A page cannot ask Tor Browser for a new circuit, so a bridge still links the packets of one visit. Not run: Safari, a real phone, and Tor Browser itself,
for which Firefox with some of its preferences stands in. `tests/browser/check_web_page_stamps.py` covers stamps.
