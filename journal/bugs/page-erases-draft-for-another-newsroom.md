# The source page erased a draft for a second newsroom

**Found by** a model tester of the clients.

**How it showed.** A source pasted a waiting tip again, got "No second copy was sent", and then chose another newsroom.
When the first tip was saved, the page erased the text and said "Your text is saved as tip 1". The second newsroom got nothing.

**Cause.** The page removes a refused copy once its original is saved, since a later run would accept it. It compared
only the text.

**Fix.** It also compares the newsroom, and whether the draft is a follow-up. It keeps any other draft, and refuses to send
it if the source turns it back into the saved tip.

**Test.** `test_refused_copy_stays_in_the_form_for_another_newsroom`, in Chromium and Firefox. It fails without the fix.
