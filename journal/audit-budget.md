# What the planner spends on

## Problem

The first planner looked at the 128 members with the most held bytes in each shard. Fakers are now never convicted, so they would have held those places for good. It also replaced every
ordered watcher that had finished, outside the budget: one default watch downloaded a torrent 190 times, paid its seeder for that, and stopped all other audits.

## Whom to look at

Keeping a time of last visit for each suspect would rotate them exactly, but needs a write for each one in every round. A weighted draw needs no state, and survives a change of leader.
The weight is the held bytes, so a claim of 2^60 takes one place and no more.

My first version copied every qualifying member's rows and drew afterwards. With 100,000 members due a trial that stalled a member shard for 80 ms. Drawing first takes 6 ms.

A member shard hears of a usable trial only when its window is final, about an hour later. So torrent shards name such members to the planner themselves, and the chain of bets begins
in the next round.

## Orders

Counting an order's watchers would end a watch that was ordered before the release, since those leave with nothing. So the swarm remembers what watchers took, and the order ends when that
reaches its watchers' shares. A watcher that joined and lacks a report counts as having taken all, or a host could mint by falling silent.

Keeping ordered bytes out of the spend would need a second sum in every shard, and would not help against a host that reports huge receipts. Instead, when the budget is overdrawn, other
audits go on at half the even pace.

## The budget is a ceiling

In simulated communities of 1,000 members, witnesses take 0.4 to 0.6% of the bytes, against a budget of 0.9%. The planner runs out of questions first: one serving audit settles an idle swarm for
three days. Repeating those would spend the rest, and pay members for bytes that nobody wanted.

## Below level 2

The planner does nothing until the cluster switches. Keeping the old one would have kept its survey and its closed audits, whose convictions become suspects' cases at the switch anyway.

## Drawn enclosures

A series of eight draws is one assignment with a secret seed. One draw for each assignment would have left every other interval idle, since the planner hears of an end only in its next round.

I first drew enclosures only in fresh swarms, to spare honest suspects their uploads. Over 14 days the owners of 71% of `ring-informed`'s fake bytes passed a confidence of 0.99, and none of ten
`fakers-informed` did. Old swarms are now used too when most of a member's claims are held, which gave 68% and 82% on two tuning seeds. The ring stays short of 75%. I did not find out why; the
rule that skips a bet with a leecher from an earlier one probably costs much in a community of 1,000.
