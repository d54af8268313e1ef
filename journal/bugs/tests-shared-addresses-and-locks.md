# Tests could share an address, or restart a relay before its lock was free

- **Found by:** a model that read the Rust tests for causes of failures by chance. None of these was seen failing.
- **Subnets:** Each test of the operators' commands drew one of 65,024 loopback subnets and used the default ports in it. With about 30
  networks at a time, two share a subnet in up to 0.7% of the runs. A test now holds a socket in its subnet, and draws again if that is taken.
- **A closed port:** `new_batches_from_one_member_do_not_delay_the_report_of_an_outage` closed a listener to get a port that refuses
  connections. Another test's mock group, which has the same identities, could get that port and answer. The socket now stays bound.
- **The lock of a data directory:** The tasks of a stopped relay's connections hold it until the runtime drops them. The relay's tests
  restarted a relay at once, and `bucket_store_serves_no_altered_page` after 10 ms. They now wait for the lock. A relay process releases
  it when it exits.
