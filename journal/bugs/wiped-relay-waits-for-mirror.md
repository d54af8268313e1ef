# A wiped relay did not start while the mirror was down

**Found by** a model tester of the core, by reading, and reproduced by the test below.

**Cause.** Without its cached directory a relay knows no peer. The others would have uploaded theirs, but it served its
public port only once it had a directory.

**Fix.** After a failed download it serves the routes for directory files, with version 0, until one arrives either way.

**Cost.** None. An upload is verified like the mirror's file.

**Test.** `relay_without_a_directory_gets_it_from_other_relays_while_the_mirror_is_down`.
