# A completed without its start was no snatch

**Found by** [a campaign of generated histories](../campaign-failures.md). It was not shown with a real client.

**How it showed.** Transmission's `stopped` failed until after a resume, and the download's snatch came late or never.

**Cause.** The tracker id counted the bytes, but the snatch was the counter's, which held the announce back.

**Fix.** The echoed id shows that the download has finished.

**Test.** `TestACompletedWithoutItsStartIsASnatch` in `internal/core/torrent`.
