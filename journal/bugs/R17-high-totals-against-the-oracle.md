# R17: Transmission's totals above the oracle's least world

**Found by.** Campaigns of random histories.

**How it showed.** Fresh seeds gave three histories that were one byte too high, among 400,000.

**Cause.** In one, a tie joined a tier to another that was ahead of it, so its counter seemed to fall. In the second, a `completed` went on from the later of two `stopped`s whose order was unknown.
In the third the oracle was wrong. It let version 4 go on before either copy of a request had arrived.

**Fix.** At level 5 no line is joined to one that is ahead of it in the run, and a `completed` gets nothing of what those `stopped`s add up to. The oracle needs the faster copy to come first. No generated history lost bytes by the second change.
Another 320,000, half of them from the same seeds, had one history too high in both versions. It is a partial seed with two tiers under one name, and bytes before its first echo, which is [R10](R10-two-tiers-under-one-name.md)'s open part.

A tester then found 6 too high among 40,000 generated histories with delays or losses, by up to 72%. A run had ended unheard, and a late request of the next was put after a later `stopped` of its own chain of ids.
The reply to that would have replaced its tracker id, so level 5 no longer does so. The comparison of both counters had also stayed at level 4, and now runs the newest level.

**Test.** `TestACopiedStartDoesNotFollowItsOwnRunsStopped`, `TestATierThatIsBehindAnotherIsNotJoinedToIt` and `TestACompletedAfterTwoUnorderedStoppedsFollowsNeither`.

**Cost.** No generated history lost bytes by the second change. The others were not measured alone.
