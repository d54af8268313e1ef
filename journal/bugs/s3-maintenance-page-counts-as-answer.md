# A maintenance page with status 200 counted as S3's answer

**Found by** a model tester of the operators' tools, with relays as separate processes.

**How it showed.** A proxy of the members' common provider answered every GET with an HTML page. After 30 s the members reported their
archived pages as deleted, and a restored inbox got none of its three tips. Tests then showed two more effects: the page decodes as an
empty listing, and with an `ETag` it confirms an upload, after which the store deleted its only copy of unfetched pages.

**Cause.** Only [a 404](s3-outage-with-404.md) made the store check that the archive works.

**Fix.** The store writes and reads its probe object before it believes that an object is damaged or unlisted, and before it deletes
uploaded pages from its disk. A damaged S3 object is downloaded twice.

**Cost.** Three more requests for each round of uploads. An archive that takes no writes has its damaged objects replaced only later.

**Tests.** `maintenance_page_is_no_damaged_object`, `maintenance_page_is_no_empty_listing`, `maintenance_page_confirms_no_upload`.

**Other instances.** A false confirmation of a deletion leaves an object, which the hourly listing finds. An outage that ends between an
upload and its probe leaves a missing object, which that listing has replaced from the other members.
