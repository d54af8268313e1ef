# A slow DELETE could remove an object that was uploaded again

**Found by** a model tester of the operators' tools, from the code. A test reproduced the early deletion. Four disk losses of a real
relay, with a delay of 12 s for each DELETE, did not: its first scan deleted nothing.

**How it showed.** A member that had lost its disk deleted its old objects of acknowledged pages, while it refilled the same pages and
uploaded them, possibly under the same names. A deletion that took effect after the upload would leave an index entry without an object, until
a later check had it replaced.

**Cause.** The scan deleted every unindexed object up to the floor, also those whose pages were about to return.

**Fix.** It deletes such an object only once the refill has passed its batch, or will not take place. A lock would not do, since a
request can take effect after its timeout.

**Cost.** After a disk loss, unused objects can stay until the next hourly listing.

**Test.** `unindexed_object_is_not_deleted_before_its_pages_are_refilled`.

**Other instances.** Expired objects are deleted by the task that uploads, and their pages are not refilled.
