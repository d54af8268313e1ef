# How a source gets and uses a passphrase

## A checksum inside seven words

A word list finds most typing mistakes, but not a wrong word of the list or a wrong order. Those would read as "no answer", and a
follow-up would start a thread that nobody can read. An eighth word costs every source more; instead generation repeats until one byte
of a hash is zero. That misses 1 mistake in 256 and leaves 82 of 90 bits, or 61 Argon2id bits against 2 million sources at once.

No word is a prefix of another, so the parser can ignore spaces. Many words are compounds, which people write as two.

## When the words appear

| Option | Outcome |
|---|---|
| In the response to the tip | A lost response loses the passphrase of a tip that still leaves. |
| The page fetches them first, and shows them after it submits (chosen) | It can show them even without a response. |

`source send` prints them with its outcome, since a refused tip has no use for them. If it is killed before that, the tip
still arrives, but its answers cannot be read.

## What browsers store

Without `autocomplete="off"`, Chromium wrote the draft and a typed passphrase to `Default/Sessions` in its profile. With it, a
search of the profile found neither. The field is no password field, because browsers offer to save those.

## Search time

Each stored reply costs one X25519 operation. `measure_reply_search`, with 4,000 newsrooms and 2,016 files, in the test profile
and with three searches each. The machine was heavily overloaded, most of all in the last row, so the figures are upper bounds.

| Replies | X25519 | One thread | Four threads (8 cores) |
|---|---|---|---|
| 56,000 | IFMA | 0.34 to 0.42 s | 0.15 to 0.18 s |
| 56,000 | Library | 1.7 to 2.2 s | 0.76 to 0.81 s |
| 900,000 | IFMA | 4.2 to 6.1 s | 1.7 to 2.3 s |
| 900,000 | Library | 57 to 99 s | 9 to 14 s |

Argon2id adds 0.2 to 0.4 s. Verifying the files takes 2 to 7 s, once at the start and before any passphrase.

The search has its own thread pool, with half of the cores. On rayon's global pool it would delay the next cover packet, and the
gateway would see that delay between its health answer and the post.

Searching one named newsroom would take milliseconds, but the source would have to remember its exact name.
