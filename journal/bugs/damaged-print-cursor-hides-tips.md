# A flipped bit in the print cursor made `fetch` omit tips

- **Found by:** a model tester who followed earlier leads.
- **How it showed:** "Fetched 0 tips" for 3 new ones, with exit code 0.
- **Cause:** The row had no checksum.
- **Fix:** It has one in format 4. After a mismatch, all tips are printed with `may_repeat`.
- **Test:** `flipped_bit_in_the_print_cursor_hides_no_tip`.
- **Other instances:** See `inbox-rows-without-checksums.md`.
