# R48: many cheats are never convicted (open)

**Found by** the developers of the scorer, in simulation.

**How it showed.** About four in ten are only referred.

**Cause.** A neighbour can give an honest member the same trials, unless a witness dialled it by uTP.

**No fix is possible** for those without uTP, or that cannot be dialled. For those that split their claims, serve nothing or know the witnesses there is no twin test. [Stricter rules](../claims-without-a-bet.md#a-trials-tail) for the first two referred honest members.

**Test.** `TestKnownBugACheatThatCannotBeDialledIsNeverConvicted`, and the twin `TestTheseHonestMembersSendWhatATriplerDoes`.

**Cost.** None, since nothing changed.
