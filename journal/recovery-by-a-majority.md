# Recovery by a majority

## Problem

After a reboot a replica needed every other voter's answer, or a confirmed leader's ([doubt after a restart](doubt-after-restart.md)). With five replicas, a power cut beside one dead machine would so have needed an operator, and more often than with three.
The rule is in [the package's comment](../internal/cluster/replica/doc.go), and its proof is [below](#the-proof).

## Options

| option | result |
| --- | --- |
| Take a majority's answers in place of all | Unsafe. The silent voter can be the leader, and still count the forgotten acknowledgement. The model finds it within 9,610 states. |
| Crash vectors: each message carries the restarts that its sender knows of | Not built. It changes every Raft message, and etcd raft cannot take back a counted vote. |
| Jump far ahead in terms | Rejected on paper. A candidate that only the asker hears can be any distance ahead, and so can another replica's jump. |
| Fence only without a leader. With a confirmed leader, follow it and sit out the next term's vote | Built and landed (f1c6b5b9). It passed the simulator, which then had only three replicas. **Unsafe**: see below. |
| **Always fence, and have the deposed leader stand again at once** | Chosen. It is also the least code. |

## Wrong guesses

**A confirmed leader's word is enough if the replica does not vote twice.** We had a proof on paper. The model broke it on its first run, within 650,000 states.
A votes for C in term 2 and forgets it. The leader of term 1 is confirmed by B and D, and clears A. A and B then acknowledge an entry, which commits. D votes for C, which wins without that entry.
A vote is also a promise to follow no earlier leader. With three voters the confirming majority is everybody else, so the release is not affected.
The stored abstention, its refusal message and its form of handover were deleted.

**The trial vote already bounds terms.** It does not. A voter grants one for any later term without taking it, and etcd raft counts a late grant for term t toward t + 1.
With that second check left out, the simulator shows a double vote on its first seed.

**A fence can be treated as any new term.** That reset the campaign timers at random, so new clusters elected other leaders than planned, and a test of starved nodes saw three needless elections. A fence now keeps the usual order.

**Waiting for the last voter is pointless.** It protects against two old disks, as when a provider restores both of its machines. With no wait the simulator loses an entry on its first seed.

## Costs

Every reboot now costs each of that node's groups one election, which the old leader starts at once. A restart of the process costs none. The time was not measured on real machines.
With one of five dead, every announce is acknowledged 4 s after the power returns, in simulated time. Two of those seconds are the wait.

## The model

| form | states with five voters |
| --- | --- |
| Elections in three terms | 6.7 million with only four voters, in 35 s |
| Two terms, and a check of who could win the next election | 4.4 million, in 31 s |
| The same, dropping answers from before the fence, which could only raise the floor | 1.04 million, in 7 s |

## The planted bugs

They were hunted one after another, each on all cores until five seeds had failed. Now all are hunted at once, and each stops at the first failure of its own checker. The limit of 300 seeds is the same.
The new bugs need several steps to line up, so each has a scripted fault. Three of those faults are in the random mix too.
Runs with zones have seeds of their own, so the earlier seeds still draw the same clusters and faults from the same lists.

One known bug, `ALeaderWithLittleRoomRecoversSlowly`, vanished when founding took one tick longer. Before this change it showed at 4 of 25 starting times, so its test depends on the phase of the heartbeats.

## A planted bug that escaped

Once elections allowed for the measured round trip, a candidate no longer stood again while the late trial votes of the scripted fault were arriving. So the planted bug that counts them for the next term survived all 15 seeds.
The first fault stays as it was. A second holds those votes back for 4 s more, and catches the bug on its first seed.

## The proof

A is the rebooted replica, and the steps are those of [the rule](../internal/cluster/replica/doc.go).
Assume that A is the only replica that has forgotten anything since the group was last fully replicated. Any number of others may be silent or empty; an empty one has a new id, and its answer counts as none.
A sound replica that reboots has forgotten nothing, so whatever it is told can only make it more careful.

**A has forgotten no vote after the fence.** Say that it voted in term t. That candidate had won a trial vote, or took over from the leader of t − 1. Either way a majority had t − 1 on disk before the reboot.
That majority shares a voter with those who answered in step 1, and that voter is not A. So the fence is at least t. A spends its vote in the fence's term or a later one, so it never votes twice in a term, and follows no leader from before a vote.

**A has forgotten no acknowledgement from the fence's term on.** Say that it acknowledged a leader of term t. A majority had voted in t, and one of them answered in step 1. So the fence is after t.

**The floor covers every entry that a forgotten acknowledgement commits, even later.** The majority that commits it shares a voter B with those who answered in step 4.
B acknowledges nothing of an earlier term once it has reached the fence, so it had the entry before it answered. Take the first later leader that lacks the entry. Until then B keeps the entry, so the floor is at or after it.
That leader's voters include one that acknowledged the entry. If that is A, it refuses by its floor, and any other refuses by its log. So there is no such leader.

These are all that Raft's own proof needs of A's memory. A lower floor is safe too, since the third claim holds for every majority that has reached the fence.

**Changes of membership.** A goes by the newest membership that any answer shows to be committed. Its majorities meet those of the membership before it and of the one after it.
A later one is logged only with the news that the one after is committed, which an answer would have shown. The terms and entries of earlier ones have reached the majority that committed this one.

**Progress.** With one of five voters dead, each of the other four is answered by three. Floors sink to the longest log among them, and its holder can be elected.

Feature level 3 has no fence. There A takes the [second answers](bugs/N01-old-disk-cleared-without-a-fence.md) of all the other voters, or the answer of a leader that both have since followed.

## The checks

`TestNoOrderOfStepsBreaksRecovery` in `internal/cluster/replica` tries every order of steps of a small Raft around the product's rule. It has three to five voters, one reboot, and elections in two terms, and it looks one election further.
That is about a million states, without changes of membership. `TestRecoveryNeedsEachPartOfItsRule` requires it to find a fault in five weaker rules.
The [fault simulator](../docs/testing.md#the-fault-simulator) runs the real code through changes of membership too, and has seven bugs planted against the rule.

## Changes of membership without a fence

With two voters or beside a full disk, no majority can store a fence, and the proof did not cover a voter that had just joined or left. A second model has four replicas, one change that each may learn of at any time, and elections in two terms.

| change | with the answers of proposed voters | and a fence on whoever can store it |
| --- | --- | --- |
| One joins two, or leaves them | safe | safe |
| One joins three, beside a full disk that may get room | safe, in 0.9 million states | safe |
| One leaves three, beside a disk that stays full | safe | safe |
| One leaves three, beside a full disk that gets room | **loses an entry** | **loses an entry** |

Without the answers of proposed voters the second row loses an entry, so the suspicion was right. Answers now name them.
[The partial fence](patches/partial-fence.patch) was expected to mend the last row. It changed no result, since the voter whose disk was full can itself be the late acknowledger, and it was deleted.

The last row stays open. Waiting for the voter that has left would close it, but that one has usually left because it is dead, so a plain reboot beside a full disk would need a vouch.
It takes an old disk, a full one that gets room at that moment, and a leader that has left its group without knowing it. A first form of the model had three terms and did not end in 200 s.
