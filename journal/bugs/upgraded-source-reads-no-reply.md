# During an upgrade from 0.2, an upgraded source could read no reply

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After step 4 of the upgrade without an outage, `source replies` said that fewer than 2f+1 exit members had
  answered, although all ran.
- **Cause:** The replies stay on the cascade of 0.2 until step 5. Its members answer `reply-expiry` with 404, and the reader
  discarded their status.
- **Fix:** That answer counts as the retention of 0.2, the newest 2,016 files. A cheater could already claim any epoch.
- **Test:** `reader_downloads_from_members_of_release_0_2`.

Release 0.5 deleted this code and its tests, since it no longer runs beside programs of 0.1 to 0.3.
