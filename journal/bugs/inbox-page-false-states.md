# Five small false states on the inbox page

- **Found by:** a model tester of the pages, in Chromium.
- **How it showed:** A sent reply stayed in the box after a second Enter. The warning about an unsent draft vanished. A
  tab said that the program was not running after nine restarts. "No tip matches" outlasted its search. A double click
  in the dialog opened the tip beneath it.
- **Cause:** The second Enter changed the draft. Any later success cleared the warning. The program keeps only eight
  earlier ports. The empty result ignored a pending search. The dialog closed between the two clicks.
- **Fix:** Drafts are compared without surrounding white space. Failed drafts have their own notice. The tab says that
  no program answers at its address, and what to do. The empty result is hidden while a search is pending. The second
  click is discarded.
- **Cost:** A tab still has to be reopened after nine restarts, and its badge says Unreachable instead of Stopped,
  since a tab cannot tell a stopped program from one at another port.
- **Test:** `test_reply_form_shows_whether_a_draft_was_sent`, `test_pending_search_does_not_claim_that_nothing_matches`,
  `test_double_click_in_the_dialog_opens_no_tip`,
  `test_tab_at_a_forgotten_port_does_not_claim_that_the_program_is_stopped`.
