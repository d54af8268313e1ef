# A cheating gateway made members sign its receipts again and again

**Found by** a model tester of cheating members. With two such lanes, an honest member's thread used 16% of a core
instead of 4%.

**Cause.** Each `Resynchronize` made a member sign every unretired receipt of the sender's lane again.

**Fix.** The member keeps each share, and sends it again.

**Cost.** One signature in memory for each unretired block.

**Test.** `repeated_receipt_share_is_not_signed_again`.
