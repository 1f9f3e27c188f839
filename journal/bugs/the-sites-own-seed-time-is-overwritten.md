# Seed time that the site adds is overwritten

**Found by.** The tester of the changes to the bridges. It came with those changes, and was never released.

**How it showed.** A day that was added by hand was gone at the peer's next stop.

**Cause.** The bridge assigned its own exact total.

**Fix.** It keeps what it has estimated since the last transfer, and adds only the difference.

**Test.** `TestSeedTimeWhileNoBridgeRanIsWritten`.
