# Another local user can serve a false page on a stopped program's port

**Found in** the project's own records. A reload shows that user's page. It can leave a service worker, which with
`--port` also replaced the page of later runs.

**Cause.** A browser trusts a loopback origin by its address alone, and any user may bind a free port. The service worker
answers before a request reaches qmix, so no header such as `Clear-Site-Data` can remove it. Only a new origin helps, and
with `--port` every run had the same one.

**Fix.** With `--port`, each run also listens on a random address in 127.0.0.0/8, and prints that one. The same token works
at 127.0.0.1, for tunnels, and open tabs continue at their earlier addresses.

A model tester proposed a random name under `.localhost`, with `::1` bound too. That also gives a new origin. But glibc's
resolver has no rule for such names: `getent hosts a.localhost` finds nothing on Debian 12 without a network. Scripts, and
browsers that rely on the system's resolver, would ask the DNS server. It would learn of the start outside Tor, and could
answer with its own address and get the token. An address needs no lookup.

**Cost.** An open tab at such an address [lasted only 8 restarts](open-tab-ends-after-eight-restarts.md).

**What stays.** macOS has only 127.0.0.1, and a tunnel's near end has a fixed address, so `--port` is unchanged there.
No fix is possible for a reload while qmix is stopped, since no code of qmix runs. A service worker of qmix would be
replaced by an update from the same origin, and a certificate would have to be installed in the browser.

**Tests.** `test_false_page_does_not_outlast_a_restart_on_a_fixed_port`,
`test_fixed_port_has_a_new_origin_in_each_run_and_keeps_tunnels_and_open_tabs`, and for the rest
`test_known_issue_reload_shows_a_false_page_while_the_program_is_stopped`.
