# The authority and the reply store took a failed `stat` for an absent file

**Found.** A model that searched the code for errors that count as facts. Symbolic link loops reproduced it.

**Cause.** `Path::exists` is false after any error. The authority then worked without `versions/` or its draft. A store
that could not examine `expiry-epoch` applied release 0.2's limit on the number of reply files.

**Fix.** The authority and `relay init` report the error. The store treats the file as damaged, and asks its peers.

**Cost.** None.

**Tests.** `unreadable_versions_or_draft_are_not_taken_for_absent_ones`,
`unreadable_expiry_epoch_is_not_taken_for_that_of_release_0_2`.
