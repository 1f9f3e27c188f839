# L28: An inventor can choose to be unasked

**Found by** the tester of [the record of proofs](../proof-records.md), which caused it.

**How it showed.** With healthy witnesses, 4 of 4 invented GiB were paid in two ways. A second peer repeated its `stopped`, while a new launch replaced the downloader and left. Or the member reported the rest while a witness waited for an early piece, sent that, and fell silent.

**Cause.** The record took both for a chance to ask. It noted a stop only from the peer that had made the claim, and a request that got its piece was neither a failure nor an obstacle, though no other can be made while it is open.

**The first fix** ruled out a chance after any `stopped` of the member's, and under a request that had got its piece and was still open at the seal. That left five more ways, each of which was then shown to pay:

| a cheat | what stops it now |
| --- | --- |
| Keeps a request for an early piece waiting, announces again, and leaves an interval after its report | The whole time of a request that got only a partial proof is an obstacle. |
| Has its peer refused for the interval | Each round's survey names those who owe a piece and cannot be sent a witness, and the planner logs them. |
| Announces in a family that the fleet lacks, and in another only as it leaves | The same |
| Has its own machine make up the piece, which is then revoked | That download is no miss, and backs nothing until its member has given another chance. |
| Announces `port=0`, or shuts its port, on a site so quiet that the machine meets nobody else | Before a witness says `cut_off`, it connects to the last eight peers that accepted its dials. |

The second and third have one cause: the record inferred from the peers what the planner decides by another test. The planner's own test now says whom it cannot ask, whatever the reason. It is silent only while the planner is down, when nobody is asked anyway.

**The limit of `ring-known-split`.** A patch for the first row had been held back, since that test's seed then gave 89.3% against a limit of 85. That was chance. Any change of the planner's draws makes another community, and without any fix ten seeds give 65 to 99%, four of them over 85. The seed gives 67% now. The ring's real gain is [an open bug](../../docs/known-issues.md) of its own.

**Cost.** A round logs a few bytes for each undecided download that it cannot ask about. A request that met nobody reports up to 3 s later, and a member may see a connection that sends nothing.

**What is left.** A machine that no peer has accepted since it started still says `cut_off`, as it must behind a firewall. A cheat cannot choose its machine.

**Tests.** These failed without the fix: `TestAnInventorThatAnswersAnEarlyRequestIsNotUnasked`, three histories of `TestADownloaderCannotChooseToBeLeftUnasked`, and `TestAMemberCannotMakeAQuietMachineSayThatItIsCutOff`. `TestAnotherMembersPieceDoesNotSpeakForOneThatWasNotMet` has the tester's two. With `no_port` alone, the tester's script paid in two runs of three before, and in none of three after. All five of its kinds together pay nothing.
