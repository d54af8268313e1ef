# A replaced key opened a part of a new key's thread

**Found by** a model tester of the clients, with two active cascades during a key replacement.

**Cause.** Each part of a long tip went to the key of its own epoch, with the reply key of the first part. The cascades'
epochs name a new version at different times. So a later part could go to the old key, whose thief then had the reply key
of a thread that the inbox shows as the new key's.

**Fix.** A part is never sealed to an older key than the first. Its slot carries cover, and the part waits for a later one.
Tips of one packet derive their reply key for the key that they are sealed to, and stored entries are for the newest key.

**Cost.** Such a tip takes longer until every cascade has the new key.

**Test.** `long_tip_that_starts_with_the_new_key_sends_no_part_to_the_old_one`.
