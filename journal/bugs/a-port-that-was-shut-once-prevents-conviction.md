# A port that was shut once prevented a conviction

**Found by** the tester of the choice of machines. Release 79328b7 has it too.

**How it showed.** Stock libtorrent behind a tripling proxy seeded one torrent, beside three witness machines. Its port was shut for the first 25 to 40 s, and then open.
The tracker won over 70 bets on dialled trials and lost none, yet four of four such cheats were only suspect. With the port always open they were convicted after 18.

**Cause.** Trials pass over the machines whose ports a member has been told, while there is another. That list was never cleared, and a dialled trial adds nothing to it.
So all later trials went to the same one or two machines, and the bar leaves out the two with the most wins.

**Fix.** From level 3, the first trial that dials the member clears the list. A machine that misses it after that is taken to be blocked, and is passed over as before. The swarm's snapshot keeps one more flag for each member on trial.
With real clients, all five cheats whose port was shut for 25 to 70 s were then convicted, and so were all twelve that blocked one or three machines.

**The first fix was wrong.** It cleared the list at every dialled trial. That convicted all five cheats whose port was shut for 25 to 70 s, but the tester of the last check showed that trials then return to a machine that the cheat blocks.
With one of four machines blocked, none of six cheats was convicted in nine minutes, where all six had been.

**What is left.** A port that is shut after the first dial still has its machines passed over. The planner could ignore the list while fewer than three machines are outside it, but it is not told who can be dialled. That was not built.

**Tests.** `TestTheFirstDialledTrialForgetsTheHostsThatWereShown` in `internal/core/torrent` fails with no clearing, and with clearing at every dial. `TestKnownBugAPortThatIsShutBetweenTrialsCanPreventConviction` in `internal/core/audit` shows the rest.

**At level 4** the planner ignores that list for a member that was once dialled, while under three machines are outside it. See `TestAPortThatIsShutBetweenTrialsPreventsNoConviction`.
