# An invitation came from a machine that the client would not call

**Found by** CI, in which `TestClientsBehindAProxyAreSeenToServe` failed twice. It had been added after too few runs. Ten runs side by side then gave seven failures.

**How it showed.** libtorrent or rTorrent, behind a proxy for announces alone, sent no piece in 15 to 18 audits and 8 minutes. Its bytes stayed held, and it stayed suspect.

**Cause.** A client keeps one entry for each address in a swarm, and does not call a new port there soon after a try. libtorrent 2.0.8 waits a minute, and a minute more for each failure (`peer_list.cpp`).
rTorrent 0.9.8 waits ten minutes (`peer_list.cc`), and Transmission 3 until it restarts. In the logs, each swarm had three closed audits and one plain audit, all of which refused the client's call, before its first invitation.
Closed audits already avoided the machines that the member had been shown. Other audits drew theirs at random, so the invitation nearly always came from a machine that had just refused the client.
At the default interval the first two clients have forgotten by then, but Transmission 3 has not.

**Fix.** Every audit of a member that cannot be dialled prefers a machine that it has not been shown, and from level 3 is noted among those. The first audit invites if closed audits got no call, so that a refusal does not use up another machine. No format changes.

| version | runs that passed | time of a run | audits of a client behind its own proxy |
| --- | --- | --- | --- |
| before | 3 of 10 | 162 to 488 s | 10 to 20 |
| with a shuffle of the machines | 12 of 12 | 120 to 130 s | 2 to 6 |
| as landed | 10 of 10 | 124 to 134 s | |
| with the last machine kept, as below | 8 of 8 | 122 s | |

The test is unchanged.

| option | verdict |
| --- | --- |
| Machines take turns, by a hash of the member | Not built. A cheat could pick the torrent in which its accomplice's machine comes first. |
| Swap the plain audits and the invitations for such a member | Wrong. In a third of the swarms a plain audit comes before the closed ones, and the next would have been plain too. |
| Shuffle the machines before the shown ones go last | It evens out the draw among the rest, and gained nothing that we could measure. |

**What it does to seeded simulations.** Another machine means another history, so single seeds move. These are the fake bytes paid in 400 members, on seeds 1 to 24.

| scenario | before | with the shuffle | as landed |
| --- | --- | --- | --- |
| `gleaners` | 3.2%, 4 seeds over 5% | 2.2%, 4 seeds | 2.7%, 5 seeds |
| `outage-cheats` | 13.6%, 17 seeds | | 14.8%, 18 seeds |

The differences are within the seeds' spread. With the shuffle, the one seed of `TestFakersThatHideInTheTimingErrorAreNotPaid` was among those over 5%, and without it that seed is not. So that test passes by the luck of its seed, as it did before, and about one seed in five would fail it.
Seed 1 of `outage-cheats` fell from 5.5% to 2.6%, also by luck, and so moved from the known bug to an ordinary test.

**Three machines.** Closed audits still showed them all before the first invitation, as the tester of this change confirmed. So a member whose held bytes wait for a piece is now asked before they use up the last one.
These are Transmission 3 clients behind their own proxies that sent a piece in ten minutes, each with one torrent, at an interval of 30 s.

| version | three machines | five machines |
| --- | --- | --- |
| before | 0 of 6 | 3 of 6 |
| with the preference | 0 of 6 | 6 of 6 |
| and the last machine kept | 5 of 6 | 6 of 6 |

**What is left.** A plain audit that comes before any closed one is not noted, so the machine that is kept may have been shown already. That is probably why the sixth client failed. A witness of release 79328b7 can also draw an invitation, which it cannot make.
A suspect in a swarm of four or more seeders is also put in drawn isolations, and its third and later audits wait for those, so they came minutes apart in the failed runs.

**Tests.** `TestAMemberThatCannotBeDialledIsShownEachHostBeforeAnyTwice` in `internal/core/audit` fails without the preference, and without the note. `TestTrialsLeaveTheLastHostToAMemberThatOwesAPiece` is there too. `TestTheFirstAuditInvitesAMemberThatNoTrialReached` is in `internal/core/torrent`.
