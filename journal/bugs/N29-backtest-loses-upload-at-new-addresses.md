# N29: backtest loses upload at new addresses

**Found by.** The tester of the operator's tools.

**How it showed.** A backtest counted 89.64% of uTorrent's upload behind a CDN, and 87.32% with a new address at each resume.

**Cause.** Not traced. A repeated `started` from another address is probably taken for a replay.

**Fix.** None. It is open.

**Test.** `TestKnownBugAResumeAtANewAddressLosesARunWithoutRedirects`.
