# An export called a claim withheld after it was paid in full

**Found by** the tester of the API's changes.

**How it showed.** A seeder's leecher reported late. Nothing was held any more, and its one claim still read `withheld`.

**Cause.** The fix for F25 hid releases, and kept each verdict's own outcome.

**Fix.** Releases count for a torrent's oldest claims first, and a claim that they cover reads `credited`. A pardon on a later page shows too.

**Cost.** Each page reads the member's whole history.

**Test.** `TestAnExportSaysWhatBecameOfEachClaim` in `internal/api`.
