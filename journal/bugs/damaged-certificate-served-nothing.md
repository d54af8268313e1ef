# A member with one damaged certificate served no page

**Found.** A model tester of the exit group flipped a bit in the stored latest certificate of an idle cascade. The
member was healthy, and answered every read with an empty list.

**Cause.** The highest served batch came from the stored certificates, and later rose only with an output file or a
download.

**Fix.** It also rises to the saved floors at a start, and to the last batch of each refill round.

**Cost.** None.

**Tests.** `store_with_a_damaged_latest_certificate_serves_its_backlog`.
