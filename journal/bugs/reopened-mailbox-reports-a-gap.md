# A reopened mailbox reports a gap for its retired key

**Found by** a model tester of the operators' tools, from the code. A test reproduced it. It is not fixed.

**How it shows.** A mailbox is retired, and gets a new key more than a week later. The next fetch reports that the batches in
between are deleted, although none of them had a tip for the old key. The notice can be dismissed, and does not return.

**Why the inbox cannot tell.** `mailbox retire` checks that the newsroom has fetched past the closure, but `--force` skips that, and
a restored inbox can be behind. The directory has neither the version of the closure nor the result of that check. So the inbox sees
the same directory and the same answers when it has lost tips, and omitting the notice would hide that loss. A fix needs the last
batch of each retired key and cascade in the directory, which is a new format for every client.

**Test.** `known_issue_reopened_mailbox_has_no_gap_for_its_retired_key`.
