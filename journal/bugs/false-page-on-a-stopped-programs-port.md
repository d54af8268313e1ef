# Another local user can serve a false page on a stopped program's port

**Found in** the project's own records. A reload shows that user's page. It can leave a service worker, which with
`--port` also replaces the page of later runs.

**No fix is possible for a reused address.** A browser trusts a loopback origin by its address alone, and any user may
bind a free port. The service worker answers before a request reaches qmix, so no header such as `Clear-Site-Data` can
remove it. A service worker of qmix would be replaced by an update from the same origin. A certificate would have to be
installed in the browser.

Only a new origin helps, and by default each run prints one with a new port. With `--port`, that would take another
address in 127.0.0.0/8, which macOS lacks, and which breaks the tunnels that a fixed port is for. A random name under
`.localhost` would work if the program also bound `::1`. It was not built: system resolvers and some browsers do not know
such names, so scripts could no longer use the printed address.

**Tests.** `test_known_issue_false_page_outlasts_a_restart_on_a_fixed_port`. That the default is safe:
`test_token_from_a_reload_is_invalid_after_the_restart_and_an_open_tab_continues`,
`test_open_tab_gives_no_token_to_a_service_worker`.
