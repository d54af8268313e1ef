# The directory in chunks

## Problem

With 1,008 relays and 4,000 mailboxes the directory has 640 KB. It was one static file already, but every new version cost a
source all of it, and an interrupted download started again.

## Options

| Option | Outcome |
|---|---|
| HTTP `Range` | Rejected on paper. Not every static host has it, and the offset that a mirror chooses is a mark of 19 bits. |
| A patch from each old version | Rejected on paper. Bridges and relays keep no history. |
| BLAKE3's tree under the existing signature | Rejected on paper. It verifies a prefix, but an insertion shifts every later block. |
| A signed index | Rejected on paper. It needs a second signature, which relays and bridges would have to carry. |
| An unsigned index of content-defined chunks | Chosen. The assembled file goes through the old verification, so nothing changes for forks and rollbacks. |

A first start still requests the whole file. Its 80 chunks would take 14 round trips on six connections, which does not fit
the fixed wait of 4 s.

## Marks

An ETag was rejected because a mirror can recognize a source by it. An unsigned index brings that back three times:

| Mark | Rule |
|---|---|
| An invalid extra signature in a valid file, which a later index lists | Only the signed part is reused. |
| Junk chunks in an interrupted download. One later index could list the junk of every source. | No store of chunks. The prefix must equal the start of the file, or is deleted. |
| The point of the interruption | Steps of 32 KiB, and of 64 KiB above 512 KiB, which leave 18 values at 640 KB. |

Any delta shows which version the source had. The threat model has both costs.

## What failed

The first version distrusted the index in every search for a newer version, and then requested the whole file, which it closes after
48 bytes. The benchmark has no relays, so every `send` searched, and the server had written 640 KB by then: 1.28 MB for a
first start. Now only a version that members name overrides the index. So if an operator leaves an old index beside a new file, and
all relays of that old version are gone, its sources must delete their cache.

## Timing every command

`tools/measure_directory.py` on a busy machine, with 1 cascade and 16 mailboxes, then with 48 and 4,000:

| Command | Small | Large | Large, after 200 versions |
|---|---|---|---|
| An edit of the authority | 0.06 to 0.12 s | 0.16 to 0.19 s | 2.0 to 3.8 s |
| `sign` | 0.03 to 0.09 s | 0.3 to 0.5 s | 0.8 to 1.2 s |
| `publish --force` | 0.04 to 0.07 s | 0.18 to 0.23 s | 0.4 to 0.5 s |
| `source send`, until it is refused | 4.0 to 7.0 s | 4.3 to 7.3 s | 4.4 to 7.7 s |
| A request of the source's page, median | 1 ms | 2 to 7 ms | 1 to 12 ms |

The last column ran at a much higher load. The time of `send` is its fixed waits for the mirror. The worst gap was the edit, which decoded
every published version twice, so 4,000 newsrooms that join one by one would have made it take a minute. It now caches
two values of each version. With 200 versions, an edit takes 0.14 s of processor time, or 0.54 s without the cache file.
