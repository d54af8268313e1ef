# Without `retained/`, acknowledged batches were deleted

**Found by** a model checker, from the code. Tests and a real relay reproduced it.

**How it showed.** If `retained/` was deleted, or was a link to a disk that was not mounted, the member deleted each acknowledged
batch at once, with an alarm. A restored inbox could then get it only from other members.

**Cause.** The rename failed with `NotFound`, which the store took for the loss of the output file itself.

**Fix.** The store creates the directory before the rename. If it cannot, as for a link without a target, it keeps the output file.

**Cost.** One `stat` for each batch.

**Tests.** `deleted_retained_directory_is_created_again`, `output_file_is_kept_while_the_target_of_the_retained_link_is_missing`.

**Other instances.** Without `outputs/`, the write of an output fails, so nothing is confirmed. An archive directory has a marker.
