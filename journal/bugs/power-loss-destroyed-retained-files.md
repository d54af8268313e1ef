# A power loss destroyed the newest retained files

**Found.** A model tester of the core cut the power of the exit members' volumes 8 s after they had retained a batch. A
restored inbox got 0 of 3 tips.

**Cause.** The certificate was appended to the file without an fsync, and its copy in the database was then deleted
durably. All members do that at the same time.

**Fix.** The file is synced before its rename, and the directory after it.

**Cost.** Two fsyncs for each batch, in the background.

**Tests.** `output_file_is_retained_only_once_its_certificate_is_durable`.
