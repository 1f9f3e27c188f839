# J39. A certificate for the API alone never came

**Found by** the tester of the operator's tools, with Pebble as the authority.

**How it showed.** With `--acme-name` and `--tls-ports api`, nothing listened on port 80.

**Cause.** Only an announce port with TLS gets a second, plain port. A plain one answers the challenge itself, on its own number.

**Fix.** `init` refuses those flags unless the announce port is 80 or a proxy is listed, and names the three remedies.

**Test.** `TestBadSettingsCreateNothing` in `cmd/lanternhold`.
