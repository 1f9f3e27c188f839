# A possession audit that never met its member counted as failed

**Found by** the tester who followed up the other reports' leads.

**How it showed.** A newcomer was offline, or the witness was stopped, or another member served the piece. Its honest seeder turned suspect with a whole copy held.

**Cause.** Any audit without a verified piece refuted possession.

**Fix.** An audit fails only if the member sent junk or kept the witness waiting for 30 s. Any other is unmet: the download excuses the gap, backs nothing, and is asked about again. See [proof of possession](../proof-of-possession.md).

**Cost.** A ring without data that refuses every connection is unpaid for its own downloads, and no longer suspect for them.

**Test.** `TestAFreeDownloadWaitsForItsMembersFirstPiece` in `internal/core/score/v2`.
