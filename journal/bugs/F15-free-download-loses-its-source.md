# An account with no data earned a copy of every freeleech torrent

**Found by** the tester of verdicts and credit.

**How it showed.** A free download was reported, and a seeder announced later in that window and claimed a copy in the next. It was paid 12 copies of 12, past the limit of four and past a failed audit.

**Cause.** Backing was carried from window to window as a bare number. Its downloaders were guessed afterwards from overlapping times, and bytes with no guess passed for charged ones.

**Fix.** From level 3 backing moves only as [lots](../lots.md) that name their downloader and terms.

**Cost.** A swarm's scorer state has a new format, and lists its downloaders of the last three days.

**Test.** `TestAFreeDownloadKeepsItsDownloaderIntoTheNextWindow` and the property `TestAccountsWithNoDataGainNoMoreThanTheDesignAllows`, in `internal/core/score/v2`.
