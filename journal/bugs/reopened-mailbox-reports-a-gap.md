# A reopened mailbox reports a gap for its retired key

**Found by** a model tester of the operators' tools, from the code. A test reproduced it. It is not fixed.

**How it shows.** A mailbox is retired, and gets a new key more than a week later. The next fetch reports that the batches in
between are deleted, although none of them had a tip for the old key. The notice can be dismissed, and does not return.

**Why the inbox cannot tell.** `mailbox retire` checks that the newsroom has fetched past the closure, but `--force` skips that, and
a restored inbox can be behind. The directory has neither the version of the closure nor the result of that check. So the inbox sees
the same directory and the same answers when it has lost tips, and omitting the notice would hide that loss. A fix needs the last
batch of each retired key and cascade in the directory, which is a new format for every client.

**Attempt.** The follower skipped a retired key once the ring had a newer one. The expected failure then passed. But a copy of that test
with one tip in the deleted batch, as after a forced retirement, got neither the tip nor a notice. Without the change it gets the notice.
The two tests give the inbox the same directories, and differ only in a batch that every member has deleted, so no change of the inbox
alone passes both. The attempt was discarded, because a silent loss is worse than a false notice. The new directory format was not tried.

**Test.** `known_issue_reopened_mailbox_has_no_gap_for_its_retired_key`.
