# A model of the black box

## The problem

A run of the black box has no seed, takes two minutes, and plays about 150 clients. A client that is miscounted once in 2,000 times therefore fails one run in a dozen, and leaves only a member's number. Two such failures were explained by guesses, and checks were eased to fit them.

## The decision

`blackbox/workload`'s tests play the workload's own clients, from a seed, against one real torrent shard behind a network that refuses, repeats and delays. They start at each feature level, switch at a random moment, and apply the checks of promise 1. A client takes about 4 ms.

The earlier models in `internal/core/torrent` had copies of some clients. They checked only final totals, and none sent `seq` across a switch, so they could not show [N340](bugs/N340-download-behind-a-missing-start.md).

The program `blackbox` still shares no code with the product. Only these tests import it.

## What it found

Its faults are far more frequent than a real run's.

| client | failed before | cause | after the fix |
| --- | --- | --- | --- |
| Shuffled `seq`, from level 1 or 2 | 5 of 2,500 | [N340](bugs/N340-download-behind-a-missing-start.md) | 0 of 8,000 |
| Long-lived, with a key for each run | 5 of 1,500 | [N341](bugs/N341-fingerprints-collide.md) | Those five pass. |
| Several keys | 4 of 20,000 | [N342](bugs/N342-a-key-at-two-urls.md) | 0 of 30,000 |
| Fresh keys and deaf, from levels 1 to 3 | A third | [N343](bugs/N343-first-keyed-run-after-an-upgrade.md) | None of 10,000 is low, and 3 wait for an announce. |
| Echoing restarter, from level 3 | 1 of 8,000 | [N344](bugs/N344-a-replay-after-two-equal-runs.md) | 0 of 60,000 |
| Deaf restarter | 1 of 6,000 | It drew the same counter in two runs, which is a replay byte for byte. The workload meant to avoid that, and now does. | That seed passes. |
| Deaf restarter, from level 3 | 3 of 14,000 | The switch falls just after its first resume, and the second run passes the first. That is among the known losses at the switch. A real run has made several resumes by then. | Not fixed. `TestKnownBugADeafClientsFirstResumeJustBeforeTheSwitchLosesARun` shows it. |
| Deaf with one key, from level 4 | 1 of 6,000 | [N347](bugs/N347-a-run-that-level-4-has-paid-in-part.md) | That seed passes. |
| aria2, if its start were due at once | 120 of 300 | A start that is logged twice gets no second redirect, and counts with the next announce. The promise allows that. | 0 of 2,500 with that wait |

Short histories hid N341, so the clients now play for as long as in a run.

## The eased checks

| easing | now |
| --- | --- |
| A crashed trader's second run was due only at its third start. | The twin's total is due at once. After a fall, the rest is due at the next announce. |
| A single crash with no fall excused the whole second run. | The twin's total is required. |
| A deaf restarter's announces were due at its `stopped`. | They are due at the next announce, unless a reply of that run has come late or the peer is from an earlier level. The known bug `ClaimedLagsAfterADeafClientsResume` shows the first wait. |
| No trial named its stay, and retried joins were skipped. | Half name theirs at level 5, and those are never skipped. |
| Traders echoed in upgrades. | Half become new, deaf peers after the switch. **They still echo across it.** Level 4 loses their runs, and from earlier levels about 1 long-lived trader in 150 counts late. |
| The simulator's `heal` vouches. | Unchanged. It has a reviewed twin, and the known bug `ARebootBesideAMissingReplicaStopsTheShard`. |

One check became weaker. A third start ends the doubt only if a key has been heard at two URLs, since three URLs may have three keys. Without that condition about 1 trader with several keys in 3,000 failed. [N345](bugs/N345-a-crash-between-two-urls.md) is the bug that remains there.
