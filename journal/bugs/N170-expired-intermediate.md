# N170. The status did not name an expired intermediate certificate

**Found by** the tester of the fixes to the status.

**How it showed.** No client could connect, and the status said that announces were acknowledged.

**Cause.** The status and the metric read only the server's own certificate.

**Fix.** Both also go by the intermediate that signed it. Those further up are left out, since an expired cross-signature harms no client that trusts the root.

**Test.** `TestACertificateExpiresWithItsIntermediate` in `internal/frontend/certs`.

**Cost.** None.
