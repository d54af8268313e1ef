# One file for sources

A source had to build `qmix`, obtain a `client.toml` and type a command.

## Where the configuration goes

| Option | Result |
|---|---|
| `include_str!` at build time | Rejected: the authority would need a compiler for each system, and a test would rebuild the program for each devnet. |
| Appended to the executable | Rejected: code signatures also claim the end of the file. |
| A 64 KiB array that `authority embed-config` overwrites | Chosen. One command on Linux fills the executable of any system. |

On Linux x86-64 the file has 11.4 MB, 3.6 MB with xz, and uses 12 MB of memory. It is ready after 4.05 to 4.08 s at the
first start and 2.04 to 2.08 s later (3 runs each). Nearly all of that is the fixed wait for the mirror (`source-client.md`).

## Opening the browser

On Linux, `xdg-open URL` shows the token to every user through `ps`. With a single-use URL, that user can still be first.
So the browser gets a temporary file with mode 0600 that redirects. It is in the home directory for 30 s, since Ubuntu's
confined browsers read neither `/tmp` nor hidden files. A kill within that time leaves the file, with an invalid token.

## Other systems

| Check | Result |
|---|---|
| Type check for `x86_64-pc-windows-msvc` and `aarch64-apple-darwin` | In CI. File modes, signals, `AsFd` and `nlink` needed changes. The newsroom's code stays specific to Unix. |
| Build for `x86_64-pc-windows-gnu`, run under Wine 8 on a devnet | Passed: embedding, the browser call, a second start, a tip that waits across a kill, delivery, Ctrl-C. Wine 8 needed a substitute for `bcryptprimitives.dll`. |
| Real Windows, linking or running on macOS, code signing, a desktop's default browser | Not run. |

## Certificates

The verifiers of Windows and macOS fetch the URLs in a certificate outside the proxy, so a mirror could learn a Tor user's
address. Every download now uses the verifier of rustls, with or without a proxy. The cost is that revocation is not checked,
which matters little for signed files. Under Wine, the old verifier connected directly to the URL in the certificate of
`tests/deployment/test_certificates.py`, and the new one passes.
