# J38. One dead name ends HTTPS for all names

**Found by** the reviewer of the reports, with Pebble as the authority.

**How it showed.** One of two names stopped leading to the cluster, and the certificate expired for both.

**Cause.** An order has all names and fails as a whole, and `suitable` takes no certificate that lacks one.

**Still open,** and no fix was tried. An order could be repeated without the names that failed, and a node could prefer a valid certificate for some names to an expired one for all.

**Test.** `TestKnownBugOneDeadNameEndsHTTPSForAll` in `internal/node/acme`.
