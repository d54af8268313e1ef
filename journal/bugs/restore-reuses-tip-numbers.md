# After a restore, a reply reached another source

- **Found by:** a model tester of the newsroom's commands.
- **How it showed:** 8 to 12 of 12 printed numbers named other tips.
- **Cause:** The restored inbox gave the same numbers again, in another order.
- **Fix:** `restore` advances the numbers of tips, threads and replies by a random multiple of a million, so earlier
  ones are refused.
- **Cost:** Numbers of 10 or 11 digits.
- **Test:** `restored_inbox_reuses_no_number_of_a_tip_or_a_reply`. An earlier test had required the reuse.
- **Other instances:** A new inbox at the path of a lost one skips numbers too, also after `serve` alone, which a
  checker found missing
  (`successor_of_a_lost_inbox_reuses_no_printed_number`). A model tester of the clients then showed that an empty file, or a
  kill during the creation, escaped this: the numbers were skipped in a second transaction, and only by the process that had
  created the file. Now the transaction that creates the tables does it
  (`empty_file_in_place_of_an_inbox_reuses_no_printed_number`). A file that is copied back by hand continues its own count.
