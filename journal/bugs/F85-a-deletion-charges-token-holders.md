# F85: deleting a torrent charges those who download it with a token

**Found by.** The tester of the bridges.

**How it showed.** The client's last announce, after the deletion, was charged in full.

**Cause.** The site lists only live torrents' tokens, so a pass removed the others. A refused announce is still counted. The same happened to a member who was disabled.

**Fix.** A token that is gone only with its torrent or member is given an end three days later, the least time for which the counters are kept. If the torrent returns, the next pass removes it.

**Test.** `TestATokenOutlastsItsTorrentAndItsMembersAccount`.
