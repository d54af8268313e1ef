# One 404 for an existing S3 object counted as its loss

**Found by** a model checker, from the code. A test and a real relay reproduced it.

**How it showed.** The member reported the object as damaged, and fetched its pages from its group again. If that repair is late or
fails, the member tells readers that acknowledged pages are deleted. No run has shown a lost tip.

**Cause.** After a 404, a successful probe counted as proof of the loss, although the outage could have ended in between.

**Fix.** After the probe, the store downloads the object again. It counts as lost only after a second 404 and a second successful probe.
A server that answers 404 to both downloads and serves both probes is still believed.

**Cost.** A read of a lost object takes eight requests instead of four.

**Test.** `one_404_for_an_existing_object_is_no_loss`.

**Other instances.** A 404 for a listing is an outage. One for a deletion leaves an object, which the hourly listing finds.
