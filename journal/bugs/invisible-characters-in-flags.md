# A carriage return in a host, and a byte order mark in a client list, were accepted

**Found by** the third tester of the operator's tools.

**How it showed.** With hosts from a file with CRLF, `init` and `found` succeeded and the cluster never formed. With a list from a file with a byte order mark, its first client was refused.

**Cause.** Both checks knew only of spaces.

**Fix.** One check of a node's address, for `init`, the configuration and `cluster add`, refuses what does not print. The mark is trimmed from a prefix.

**Test.** `TestBadSettingsCreateNothing` and the table of `site_test.go`, in `cmd/lanternhold`.
