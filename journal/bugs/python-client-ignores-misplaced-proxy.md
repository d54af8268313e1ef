# The Python client ignored a misplaced proxy

**Found by** a model tester of the clients. A `proxy` line at the end of `client.toml` is in the table `authorities`.
The client ignored it and sent directly.

**Fix.** It refuses every unknown key, as the Rust client does.

**Test.** `test_misplaced_or_misspelled_proxy_is_refused`.
