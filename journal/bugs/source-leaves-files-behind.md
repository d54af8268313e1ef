# The source's program left files behind

**Found by** model testers, by reading.

| File | Cause | Fix | Test |
|---|---|---|---|
| Cover of 0.1 or 0.2 | It may have been written for Tor, and only tips are shown to the user. | A page without a proxy removes it once no tip waits, with which a run through Tor would send it. | `cover_of_an_unknown_route_is_removed_once_no_tip_waits` |
| `~/tmp*.html`, with the page's address | SIGHUP ended the program in the 30 s in which a browser reads the file. | The program handles SIGHUP, unless `nohup` ignores it. | `test_hangup_leaves_no_file_and_ends_the_program_unless_it_is_ignored` |

A third lead was that an entry's temporary file blocks its writes. That takes a file that cannot be removed, such as a
directory of that name. The page then names it, and continues once it is gone
(`temporary_file_that_cannot_be_removed_is_named_and_blocks_only_while_it_exists`).
