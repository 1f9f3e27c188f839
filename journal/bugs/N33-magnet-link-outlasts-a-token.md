# N33: magnet link outlasts a token

**Found by.** The tester of real clients.

**How it showed.** After a magnet link had spent a token, a second download of 4 MiB was charged nothing.

**Cause.** The token covers all that was lacking, and Transmission announces a magnet link with a huge `left`.

**Fix.** None. It is open.

**Test.** `TestKnownBugAMagnetLinkKeepsASpentTokensDownloadsFree`.
