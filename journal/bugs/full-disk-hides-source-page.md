# The downloadable program showed nothing on a full disk

**Found by** a model tester of the clients. Neither the page nor an error opened, so a waiting tip could not be
discarded.

**Cause.** Each start wrote the configuration, the page's URL and a document for the browser into the home directory.

**Fix.** The configuration is written only if it has changed, the URL is optional, and the document falls back to the
runtime or temporary directory. A confined browser may be unable to read those.

**Test.** `test_page_opens_if_the_home_directory_takes_no_file`.
