# Each Delete during a backup stopped `serve` for 30 s

- **Found by:** a model tester of the newsroom's commands.
- **How it showed:** A new tip appeared 60 s after its receipt.
- **Cause:** The erasure waited for the backup's snapshot while it held the only connection.
- **Fix:** It tries for 250 ms each second, and releases the connection in between. The snapshot no longer includes an
  fsync.
- **Test:** `deletion_during_a_backup_does_not_block_new_tips`.
