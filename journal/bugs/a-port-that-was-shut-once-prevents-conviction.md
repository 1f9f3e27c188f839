# A port that was shut once prevented a conviction

**Found by** the tester of the choice of machines. Release 79328b7 has it too.

**How it showed.** Stock libtorrent behind a tripling proxy seeded one torrent, beside three witness machines. Its port was shut for the first 25 to 40 s, and then open.
The tracker won over 70 bets on dialled trials and lost none, yet four of four such cheats were only suspect. With the port always open they were convicted after 18.

**Cause.** Trials pass over the machines whose ports a member has been told, while there is another. That list was never cleared, and a dialled trial adds nothing to it.
So all later trials went to the same one or two machines, and the bar leaves out the two with the most wins.

**Fix.** From level 3, a trial that dials the member clears the list. A member whose port closes again may then be shown a machine for the second time.
In the tester's script, all five cheats whose port was shut for 25 to 70 s were then convicted after 18 trials.

**Test.** `TestADialledTrialForgetsTheHostsThatWereShown` in `internal/core/torrent`.
