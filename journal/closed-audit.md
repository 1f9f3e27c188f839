# Building the closed audit

## Problem

Version 1 convicted honest members in five ways, each reproduced: an enemy could have unfavourable trials discarded, a witness that never arrived counted as refused, a stolen
passkey convicted its owner, a lossy path looked like an excess, and the stated assumption was weaker than the bet needed. The design fixes the bet, the bar and the passkey rule.
What it leaves open is how a cluster with separate torrent and member shards can keep them. The options below were weighed on paper unless they have numbers.

## Judging in the order of assignment

A member's trials run in many torrent shards, and each result travels with its own window.

| option | |
| --- | --- |
| Sort by time of assignment, and wait a fixed four intervals for stragglers | Every bet waits two hours, and twice for a cheat that needs a new passkey. A straggler after that is lost silently. |
| Each torrent shard sends a watermark | One missing trial holds up every member. |
| **The member's shard numbers each trial first** | Chosen. A result waits only for that member's lower numbers, and a gap is visible. |

Every number must get a result, so a shard that declines a trial reports it as discarded. A number that never gets one, because the planner died between its two commands, is a lost bet
after about eight intervals. The counter lies beside the account and not in the judged record, since a history step for each assignment would double what trials cost on disk.

My first numbering command was not idempotent. The test host that applies each command twice caught it.

## Bounds on memory can choose bets

The record keeps the swarms in which the next trial is a bet, and recent multiples. I first dropped the oldest of each silently, as harmless. It is not. A trial with a lower number can end
after a later one, whose result the site has shown by then. An enemy could use the earlier trial to push the later one's swarm off the list exactly when its bet had lost. Now whatever a
bound makes the record forget costs a lost bet.

## Telling passkeys and endpoints apart

| option | |
| --- | --- |
| Hash the endpoint with the passkey at the front end | Eight more bytes and a hash in every announce, and peer records from before the switch have no passkey to hash with. |
| A table in each torrent shard | Twelve copies of 400,000 rows. |
| **Send a digest through the outbox when a peer's endpoint is new, and then daily** | Chosen. The member's shard keys it with a secret that the planner brings once. |

Sending only changes is wrong: an owner who idles at one endpoint for 90 days would be forgotten while a thief announces from another. The daily repeat can be a day behind, so the
shard waits 91 days. A trial carries a 32-bit tag of the passkey, which the planner reads from the directory, so no announce changed. The endpoint row is the member's and not one
passkey's. That is stricter than needed for 90 days after a member changes both, and it needs no agreement between shards on when the passkey changed.

## A trial is no session

Sessions are kept for three days, so that late reports can be told from repeats. At a million trials a day that is too much. A trial has one report, and one that is late is missing for
good, so nothing need be kept. Only trials that lack their report are remembered, to label the verdicts that they touch.

Putting swarms with a trial on the shard's list of watched swarms was my wrong guess. With 400,000 members, every poll by a witness host then visited thousands of swarms, and took 1.2 ms
a shard; every tick visited them too. A flat list of trials with their due times replaced that.

## Chaining

A trial can open on the reply that ended the last one. Assigning the next trial in advance would do that, but its number would hold up the member's other results for another interval.
Instead, replies go on counting five leechers for half an interval after a trial, and an assignment that comes in that time opens at once. A member that cannot be dialled still needs two
intervals for each trial, because the port may be named only after this trial's own dial has failed.

## Hosts in turn

The bar leaves out the two hosts with the most wins, so a member's trials go round the hosts by number. Twelve hosts then need exactly 18 wins.

One host of twelve that never reported cut convictions in a community of 200 to 14 of 24 in two days. Each of its trials is a lost bet, and makes the member's later results wait for its
window's deadline. The shard's own refusal needs 64 silent tasks in each shard, which a small site takes days to reach. The planner now sums over shards, and passes over a host with 8
unreported tasks that are a fifth of all. Finalizing such windows early would also have helped, but promise 2 says that they wait.
