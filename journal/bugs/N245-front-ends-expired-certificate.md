# N245: a front-end node's expired certificate was in no status

**Found by** the tester of the operator's tools.

**How it showed.** No client could connect, and the status said that announces were acknowledged.

**Cause.** The link carried nothing about that certificate.

**Fix.** Such a front-end node offers a protocol name of its own in the link's TLS handshake, and dials again when that changes. A new field was rejected, since the last release refuses any change of the link's coding. Dropping the links would have shut out clients that check no certificate.

**Test.** `TestTheStatusNamesAFrontEndNodesExpiredCertificateUntilItIsRenewed`.

**Cost.** The links break once at the expiry and once at the renewal, when a few requests may get 503.
