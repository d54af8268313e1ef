# A flipped bit in a segment's version stopped all tips

- **Found by:** a model tester of the newsroom's commands.
- **How it showed:** Every `fetch` reported format version 258.
- **Cause:** The version was trusted before the checksum that covers it.
- **Fix:** The checksum is tried with each known version. A segment that matches none and names a higher version is
  still refused and kept.
- **Test:** `flipped_bit_in_the_version_of_a_segment_delays_no_tip`. The test of a newer format had used that very bit,
  and now also changes the checksum.
- **Other instances:** The version in the inbox's header has no checksum, so its error names both possible causes.
