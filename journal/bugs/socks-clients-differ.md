# Mirrors and relays were reached with different SOCKS clients

**Found by:** model testers of users' reports and of privacy.

**Symptom:** Through a proxy without passwords, such as `ssh -D`, no directory could be downloaded. Through Tor, up to
12 connections to a reply mirror shared one set of credentials, and so one circuit.

**Cause:** reqwest offers only passwords once it has one, and keeps one for all connections of a client.

**Fix:** Mirrors are reached through hyper and the connector for relays, which offers both methods and draws credentials
for each connection. reqwest is no longer a dependency of the clients.

**Test:** `mirror_is_reached_through_a_proxy_without_passwords`.
`concurrent_connections_have_different_proxy_credentials` tests the new client, and so has no run without the fix.

**Independent check:** The new client did not send the credentials of a URL (`credentials_in_a_mirrors_url_are_sent`).

**Other instances:** The records list the offer of "no authentication" as a defect, since a proxy might then share
circuits. No client can prevent that: a proxy can just as well accept credentials and ignore them. Tor selects passwords
when they are offered.
