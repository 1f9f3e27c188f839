# F1: a neighbour at the member's address gets an honest member convicted

**Found by** the tester of witnesses and conviction.

**How it showed.** An honest libtorrent that could not be dialled shared its address with a neighbour. The neighbour found each one-time port, crowded the member's own call out
or relied on there being none, read t, and downloaded 3 t from the member. The member reached the bar, got a new passkey, and was convicted: 3 of 3 runs, in 141 to 186 s.

**Cause.** The design took "exactly one connection came" for proof that the caller was the member. That holds only if the member's call is sure to come and to be counted.
A retest then convicted whether or not it was dialled.

**Fix.** From feature level 3 a record has two books of bets (`journal/called-trials.md`). Only the book of dialled trials stops credit or convicts. The other can make
the member suspect, and at the bar gives the referral `not_dialled`. The switch removes every win that the record does not show to have been dialled. A conviction that then falls is referred as `earlier_conviction`, and a stop of credit that falls as `not_dialled`.

**Cost.** A cheat who cannot be dialled is never convicted, and a cheat can choose that. In the three simulated communities of
`TestProxiesAreConvictedAtTheBarOfALargeSite`, 38 of 73 liars are convicted in two days, which is 38 of the 41 that can be dialled. Of the other 32, 28 are referred, and
at most 1.5% of their fake bytes are paid. On seeds 25000 to 25005, convictions in time fall from 96.8%, 100% and 98.8% to 70.6%, 62.2% and 65.6% in `ring`, `triplers` and `ghosts`, while at least 98.9% are convicted or referred in time.
Fake bytes paid rise from 0.06%, 0.40% and 0.29% to 0.18%, 1.1% and 2.3%, since a referred cheat goes on earning its backed bytes and its allowance. Those runs also have the other rules of level 3.
Level 2 recorded only whether a win had dialled the passkey's *sole* endpoint, so the switch also refers a dialled
retest of a member with several endpoints.

**Tests.** `TestTrialsThatWereNotDialledOnlyRefer`, `TestANeighboursWinsAddNothingToDialledOnes` and `TestARetestConvictsOnlyOnDialledBets` in package `conviction`, and
`TestAMemberThatCannotBeDialledIsReferredAndStillPaid` and `TestTheSwitchToLevel3RefersWhatANeighbourMayHaveWon` in `ledger`. The last also shows the conviction under level 2's rules.
