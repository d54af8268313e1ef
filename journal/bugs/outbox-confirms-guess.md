# A seized outbox confirms a guess of a waiting tip

**Found in** the project's own records. The outbox's salted hash confirms an exact guess of the recipient and text.

**No fix is possible while copies are refused.** After a restart, the program must decide from the disk and a text alone
whether that text is waiting. Whoever has the disk can run the same program on a guess. A slower hash does not stop one
guess, and a shorter one refuses unrelated tips. A tip that arrives twice is the worse failure, so the hash stays, and
`--no-stored-text` omits it.

Two designs avoid that decision, and each breaks another promise. Refusing every new tip while an earlier one waits lets
the copy through once the original is saved. Letting the inbox merge copies sends the tip in two batches, whose senders
a newsroom and an observer can intersect.

A key in the system's credential store would protect the hash on a seized disk, though not in an unlocked session. It
differs on each system, is often absent, and was not built.

**Test.** `known_issue_outbox_confirms_a_guess_of_a_waiting_tip`.
