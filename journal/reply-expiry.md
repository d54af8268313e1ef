# Replies expire by time

## Problem

Exits kept the newest 2,016 files. Cheating entry members can double the rate of epochs, which left 7 days instead of
14. A reader must also know which files should exist, or two exits could hide the oldest ones.

## Options

Compared on paper; only the last was built.

| Option | Outcome |
|---|---|
| Keep 4,032 files | Rejected. It doubles every download, and fails for any shorter epoch. |
| A time in the certified header | Rejected. Members would have to agree on it, and it changes a stored format. |
| The replies' own `unix_seconds` | Rejected. A newsroom chooses it. |
| Each member claims the first file that it keeps | Rejected. A member that is refilling claims too little, and a refilled copy looks new, so two cheaters could pass old files around for ever. |
| Each member claims the epoch before which all files are old | Built. An honest claim is always true, also from an empty disk, so f+1 claims suffice and can be adopted. |

The claim is a new operation and not a field of `Status`, and the newest 2,016 files stay at any age. Readers of release
0.2 expect exactly those, and default epochs are slightly longer than 10 minutes.
