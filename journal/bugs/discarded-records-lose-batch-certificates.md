# A member with discarded records never fetched its batch certificates again

**Found by** a model tester of the core, by reading, and reproduced by the first test below.

**How it showed.** Three of four exit members discarded their records in turn, each once the last was healthy. The fourth
was then wiped, and never restored its replay filter.

**Cause.** A member accepts a hash list only against its batch's certificate, which is a record. The lists are blobs and
outlast the records. A member asked only for the certificates of lists that it lacked, and counted as healthy without
the others.

**Fix.** It asks for the certificate of every list that it must keep, and is recovering until it has them.

**Cost.** One request for every 64 batches of the open epoch.

**Tests.** `wiped_member_restores_the_replay_filter_after_all_others_discarded_their_records`,
`member_with_discarded_records_is_recovering_until_it_has_its_batch_certificates`.

**Other instances.** A member that filtered a batch and then skipped it by a checkpoint lacked that certificate too, and
is covered. Peers resend the certificates of keys and of open batches at every connection.
