# Released bytes named no torrent

**Found by** reading the stated limits.

**How it showed.** The feed's transfer for a release, pardon or forfeit had no `info_hash`, so a site's totals by torrent left those bytes out. The bridges spread them over the member's torrents with held bytes, in order of id.

**Cause.** The judge keeps a member's held bytes in one pool.

**Fix.** From level 3, while `transfer_feed` is on, the ledger lists which verdicts left bytes held or forfeited. Late backing goes to its own torrent and window. A pardon, expiry, conviction or advance takes the oldest first. The list is no part of the judge's record, so no verdict and no history changes.

**Cost.** About 35 bytes for each listed verdict. A member has at most 128 held and 128 forfeited. Past that, two of one torrent merge, or the smallest is forgotten. Its bytes then name no torrent, and neither do those that were held before the list began.

**Test.** `TestLaterTransfersNameTheirTorrents` and `TestTransfersAddUpPastTheLimitOnHolds` in `internal/core/ledger`, and `TestReleasedBytesNameTheirTorrent` in `internal/api`.
