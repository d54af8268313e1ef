# Mistakes that recur

The bugs of 0.3 repeat seven mistakes. This is what a search for their other instances found, after the first fixes. The
first, second and fifth were searched by pattern in the product's code. The others have no pattern: their instances came
from the fixes of each area, and from model testers.

| Mistake | Search | Further instances |
|---|---|---|
| "Healthy" before the member holds everything | Every user of the status: `qmix status`, `/health`, the gauge and the reset of an invalid state all call `find_recovery_reason`. | A member that hears nobody, a large exit store during its content check, and a damaged backlog |
| An error or an absence is taken for a fact | Every `exists`, `is_file`, `is_dir`, and every `ok` or `unwrap_or` on a read | `Path::exists` in the authority's workspace, in `relay init` and in the expiry of replies. The remaining ones skip an optional cache, precede a write that never replaces a file, or are repeated by a poll. |
| A client decides from an old directory | | `qmix status` behind a stale mirror; a page that was offline during an activation |
| One or two members' claim is believed | | [One gateway's health check](one-gateway-decides-health-check.md); [one slow answer](slow-answer-closes-draining-cascade.md); one peer's retention during a refill |
| Memory follows the sender's choice | Every collected body, and every decoding of bytes from the network | None. Bodies are copied into one buffer with a limit. The only `collect` left reads the relay's own response. |
| A restored or replaced file is trusted | | A restored inbox's print cursor and withdrawn replies; a restore while `serve` runs; the authority's disk snapshot |
| A page acts on what the user has not seen | | [A draft for another newsroom](page-erases-draft-for-another-newsroom.md) |
