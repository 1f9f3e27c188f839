# A renewal with a short key was taken

**Found by** the fifth tester of the operator's tools, as a lead.

**How it showed.** A certificate with an RSA key of 512 or 1024 bits, or one on P-224, replaced a working one. Handshakes then failed.

**Cause.** Go loads such a pair without an error, and nothing looked at its key.

**Fix.** It is refused like any other renewal that clients would refuse, and the old pair serves on.

**Test.** `TestARenewalNeedsItsWholeChain` in `internal/frontend/certs`.
