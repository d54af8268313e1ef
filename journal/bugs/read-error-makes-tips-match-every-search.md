# After a temporary read error, intact tips matched every search

- **Found by:** a model tester of the clients, who made the reads of one page fail during the first 10 s of `serve`.
- **How it showed:** 15 s later, a search showed two intact tips without its word. Deleting all results erased them.
- **Cause:** An unreadable tip matches every search, and the search cached that state until a tip of the same block changed.
- **Fix:** A block with an unreadable tip is read again in each search. That includes the filter for unread tips.
- **Cost:** Each search reads up to 1,024 tips for each block with such a tip, until that is deleted.
- **Test:** `tip_that_is_readable_again_does_not_match_every_search`.
