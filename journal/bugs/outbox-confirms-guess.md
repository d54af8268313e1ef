# A seized outbox confirms a guess of a waiting tip

**Found in** the project's own records. The outbox's salted hash confirms an exact guess of the recipient and text.

**No fix is possible while copies are refused.** After a restart, the program must decide from the disk and a text alone
whether that text is waiting. Whoever has the disk can run the same program on a guess. A slower hash does not stop one
guess, and a shorter one refuses unrelated tips. A tip that arrives twice is the worse failure, so the hash stays, and
`--no-stored-text` omits it.

Two designs avoid that decision, and each breaks another promise. Refusing every new tip while an earlier one waits lets
the copy through once the original is saved. Letting the inbox merge copies sends the tip in two batches, whose senders
a newsroom and an observer can intersect.

**Attempt with a credential store,** as a model tester proposed (commit "Try keying the outbox's hash with a secret of the
credential store", reverted). With GNOME Keyring unlocked, a repetition was recognised. Once it was locked, the guess
failed, and so did the repetition: the pending tip was taken for a new one. Without a store, the guess still succeeded.

No implementation avoids that. A run without the secret, as over SSH, after a dismissed unlock prompt or a reset login
password, has exactly the inputs of whoever took the disk. It must send the copy, or refuse every new tip, and today it does
neither. The gain would be a disk that needs the login password, which disk encryption gives to all files.

**Test.** `known_issue_outbox_confirms_a_guess_of_a_waiting_tip`.
