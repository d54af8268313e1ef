# The repair of a forked directory published the fork's draft, or never ended

**Found by** a model tester of the operators' tools, with relays as separate processes.

**How it showed.** The operator moved the forked version away, as the message said. `publish` imported the real one, and then
published the draft that followed from the fork. That draft lacked a cascade, whose three saved tips vanished. If the output file
still had the fork, `publish` instead imported that again, and repeated the message.

**Cause.** A draft does not name its parent, and only the version numbers were compared. And the output file and the mirrors were
imported before the relays were asked.

**Fix.** Importing a version below the draft's number moves the draft to `outdated-draft.bin`, and fails. A draft that lacks a
published cascade without a record of its removal is refused, also with `--force`. `publish` asks the relays first.

**Cost.** A valid draft must be repeated if its parent was missing from `versions/`. After an import, `publish` asks the relays twice.

**Tests.** `draft_of_a_fork_is_not_published_after_the_repair`, `repair_of_a_fork_prefers_the_relays_version_to_the_output_file`.
