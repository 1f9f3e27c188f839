# A site that leaves pays its last claims unchecked

**Found by** the review of the known bugs.

**How it showed.** `bridge leave` set `observe`, so every claim that still waited for its verdict was paid, a convict's too.

**Cause.** The downloaders of the last uploads announce to the old tracker. Under any other stage those uploads are held, and nothing would have released them.

**A wrong guess.** We took it that the remedy needed a new stage of the ledger, in which a leecher's `left` backs claims, and that the last claims would otherwise make honest members suspect. The scorer has that bound already: a gap that silent leechers could still close is held as `downloads_awaited`. Backtests of 300 members, cut off at several hours as a closing would, gave these figures (seed 12):

| scenario | honest upload in the last two hours | honest upload held at the cut, earlier holds included | honest suspects | cheats' claims in the last two hours |
|---|---|---|---|---|
| `ordinary+fakers`, five cuts | 38 to 167 GB | 0.7 to 3.5 GB | 0 | 44 to 60 GB, of which at most 2.5 in good standing |
| `freeleech-site`, three cuts | 13 to 94 GB | 0.4 to 3.2 GB | 0 | |
| `hard`, three cuts | 44 to 72 GB | 33 to 67 GB, and 66 without a cut | 0 | |

**Fix.** The stage stays, and the command pauses convictions. After the last verdict it releases the bytes with that code, for members in good standing. The bridge pays that release before it ends.

**Cost.** The command must run at the end, since the bridge's token may not release. Honest last uploads that are held for another reason, such as a piece that no witness can now fetch or a cheat in the swarm, stay unpaid like earlier ones, unless staff release them meanwhile. Earlier bytes with that code are paid too. A cheat in good standing is paid up to what its swarm's leechers lacked.

**Test.** `TestASiteThatLeavesPaysOnlyTheLastClaimsThatItsLeechersCouldBack`.
