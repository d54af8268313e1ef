# The page's advice after a lost response delivered a tip twice

**Found by** model testers. The program was killed after it had stored a tip and before it answered. The form kept the
text, and said to send it again if it was not listed. The next run saved the tip, and the run after that did not list it.
A tip that was saved just before a stop vanished in the same way, under a text that called it unsaved.

**Cause.** The page took "not listed" for "not sent", but a saved tip leaves no record. It recognised tips across runs by
their numbers, and only after a refusal. The [first fix](repeated-tip-arrives-twice.md) had added that special case.

**Options.**

| Option | Result |
|---|---|
| Keep a record of a saved tip until a tab has seen it | Rejected: a seized disk would show a tip after its tab was closed. |
| Store the tip as held until the tab confirms that its form is cleared | Exact, but it needs a new outbox format, and strands a tip whose tab is closed in between. |
| Derive the entry's name from the tip's identifier | Rejected: the newsroom knows that, and a file system may keep the name. |
| The tab draws the identifier and the entry's name | Chosen. Nothing new is stored, and the name was random before. |

**Fix.** A submission is idempotent by the entry's name, and the tab finds its tip by that name in every run. The text
leaves the form when any run lists the tip. If none does, the page says that it cannot know. A repetition then has the
same identifier and passphrase, so the inbox keeps one copy, and the page warns that a second packet can be traced. A
request that never left the tab is reported as not sent. The tab keeps the rows that a later run omits, as **Saved** or
**Probably saved**.

**What stays.** The identifiers end with the tab, as the text does. If the newsroom replaces its key in between, the
inbox stores a repetition separately if it has a passphrase or several parts, since the reply key and the manifest depend on that
key. The page states this condition for exactly those tips. It cannot rule it out, because the key may change while the repetition waits.

| Way to one copy | Why not |
|---|---|
| The inbox compares only the identifier and the text | The thief of the replaced key reads both. A copy with the thief's reply key that is opened first would suppress the source's, and get the replies. |
| The repetition derives its reply key for the first attempt's key | The tab does not know which key an unseen run used. An entry of one part also cannot mark its reply key as that of a replaced key. |

**Tests.** `test_text_leaves_the_form_once_a_later_run_lists_its_unanswered_submission`,
`test_repetition_of_a_submission_that_an_unseen_run_has_delivered_arrives_once` (two copies with 0.4),
`test_submission_to_a_stopped_program_is_reported_as_not_sent`, `test_tip_whose_receipt_the_page_has_not_seen_stays_listed`,
`submission_with_the_same_identifiers_is_one_tip_in_every_run`,
`test_one_copy_is_promised_only_if_a_key_replacement_cannot_make_two`.

**Other instances,** from reading every message of the page and the commands. These changed only a text, and have no test.

- A discard without a response was reported as "not discarded".
- A failed tip whose expired first packet may have arrived was shown as "Not sent", with the advice to write it again.
  `source send` gave the same advice.
- With `--no-stored-text`, closing the program did not say that a tip which waits for a decision is lost.
- A program that did not answer was said to send nothing.
