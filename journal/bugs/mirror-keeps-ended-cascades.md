# `mirror-replies` never deleted the files of an ended cascade

**Found by** a model tester of the operators' tools, from the code. A test reproduced it.

**Cause.** The mirror expired files only in the cascades that the directory still lists for replies. So each replacement of a
member left at least 2,016 files on the web server for good.

**Fix.** It deletes the reply files of every cascade that no exit group serves. It keeps those of a cascade with a higher
identifier than its directory knows, since that directory may be stale.

**Cost.** None.

**Test.** `mirror_deletes_the_reply_files_of_ended_cascades_only`.
