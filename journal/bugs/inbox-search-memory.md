# The first search had no bound on its memory

- **Found by:** a model tester of the newsroom's commands, by reading. It was not reproduced.
- **Cause:** 64 blocks of 1,024 tips were folded at once, whatever their length. Folding makes U+FDFA 11 times as long,
  so the longest tips could take about 12 GB.
- **Fix:** a step ends once its blocks have 64 MiB of text.
- **Test:** none. Showing the difference takes gigabytes.
