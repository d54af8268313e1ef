# A reused data directory kept another network's hash lists and archives

**Found by** a model that read the recovery after discarded records, and reproduced by the test below.

**Cause.** A member that joins a new network with its old data directory finds its records invalid, and discards them. It
kept its blobs, whose names are only a batch's or an epoch's number. It took them for its replay filter and its epoch
archives, and so was faulty while it showed as healthy.

**Fix.** A member that discards invalid records deletes its blobs first. It does so only while 2f+1 others are healthy, so
they hold every blob. Records that are corrupt or unreadable still leave the blobs, which may then be the last copies.

**Cost.** Such a member downloads as much as a wiped one.

**Test.** `member_keeps_no_hash_list_of_another_network`.

**What remains.** An operator who deletes only `records` of such a directory leaves nothing that shows the blobs' origin.
The guide says to delete the data directory.
