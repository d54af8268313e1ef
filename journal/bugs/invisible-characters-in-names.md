# A mailbox name could differ from another only by an invisible character

**Found by:** a model tester of the operators' tools.

**Symptom:** `mailbox add` accepted a listed name followed by U+1D159 or U+FFF9.

**Cause:** Neither is whitespace or default ignorable.

**Fix:** Names are compared without format characters, and without the null notehead and the Khitan filler.

**Test:** `confusable_names_are_refused`.
