# A site that leaves pays its last claims unchecked (open)

**Found by** the review of the known bugs.

**How it shows.** `bridge leave` sets `observe`, so every claim that still waits for its verdict is paid, a cheat's too. Upload that earlier verdicts held stays unpaid unless staff release it first, which the command says.

**Cause.** The downloaders of the last uploads announce to the old tracker. Under any other stage those uploads would stay held for good.

**Not fixed.** There was no time for an attempt. The remedy is to pay the last claims only of members in good standing, up to what each torrent's leechers still lacked. The bridge cannot do that alone, since it sees awards by member, and only after the verdict. It needs a stage of the ledger, in which a leecher's `left` at the closing backs claims as download would. Leaving the stage alone and ending with the default release would spare only the cheats that are suspect already, and the unbacked last claims could make honest members so.

**Test.** `TestKnownBugASiteThatLeavesPaysItsLastClaimsUnchecked`.
