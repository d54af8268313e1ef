# An old directory marked a pending tip as expired

**Found by** model testers of the source and reports groups. A run whose cached directory was older than the tip's
cascade stored the state `expired` without asking a relay. The tip never arrived.

**Cause.** A cascade that the directory did not list counted as removed.

**Fix.** The entry stores the directory version of its packet. With an older one, the tip stays pending and the source
asks the mirrors and relays for a newer version. Entries of earlier formats have no version, so the cascade's identifier
decides: new cascades have higher ones. Their stored `is_expired` is ignored, and the relays are asked again. The outbox
now shows a directory version, which says no more about the time than the packet's epoch.

**Tests.** `pending_tip_expires_only_if_a_later_directory_lacks_its_cascade`,
`expiry_that_format_3_has_stored_is_checked_again`.

**Other instances.** `resume` deleted a tip of format 1 whose mailbox an old directory lacked, and stopped before any
request if a sealed tip's candidates were not listed, so it never got a newer version. Both now stay pending and run the
health check.
