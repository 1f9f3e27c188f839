# N29: a backtest loses upload where addresses change

**Found by.** The tester who played a sysop.

**How it showed.** A tenth of uTorrent's upload was lost in a log in which each resume came from a new address.

**Cause.** A lower counter from a new address was left out as a replay.

**Fix.** In [the series](../counting-by-series.md) a start from any address begins a leg, and a new address joins the last one.

**Test.** `TestAResumeAtANewAddressLosesNoRunWithoutRedirects`.

**Cost.** None of its own.
