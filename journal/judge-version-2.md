# Changing the judge under a live ledger

The judge runs inside the member shard's Apply, and every step of history must replay. So version 1 is frozen, and each step's recorded policy selects the rules.

**Records convert at their next step.** Converting all at the switch would write 400,000 steps in one command, to say nothing. Conversion is a pure function of the
old record, so replay repeats it. Only convictions are converted at once, each with a step, because staff must see them. Sweeps leave a record as it is, or one revocation
would give every member a step.

**Conversion drops what cannot be trusted.** Old bets could convict honest members. Old witness evidence does not name its hosts, so a later revocation could not
remove it. Old backed bytes could be minted, so they earn no allowance. The cost is that every member starts with no allowance, and earns it again by uploading.

**A shard can be behind its senders.** A torrent shard may reach level 2 first. Judging its findings by version 1 would lose their trials, so the member shard answers "try again".

**The allowance is a sliding sum.** A token bucket of 10 GiB that refills in 30 days would pay 20 GiB in some periods of 30 days. The record keeps up to eleven sums,
each dated by its last payment, so the bound is exact and errs toward paying late. An advance whose download arrives after all is refunded, or a busy seeder with slow
leechers would use its 10 GiB on bytes that were backed.

**The limit on speed has a burst.** A plain 25 Gbit/s would hold ordinary test traffic in a cluster with windows of seconds, so each window may have 256 GiB more.
Rates are averaged over the window before they are summed, since a seedbox that serves a hundred torrents in turn is fast in each.

**A revocation takes the member's word** for the bytes that the host was assigned and denied getting. Scoring the old windows again without the host was the other way,
but their books have closed, and no download would back those bytes anyway. A cheat gains at most the host's assigned takes, which that host could have minted.

## Bans

The ledger owns a ban, and the directory holds the copy that announces consult. A background round listed the accounts and wrote their flags later, over a newer decision:
pardoned members were refused in up to 85 of 520 tries. Reading again before the write only narrows that, and a lock does not reach across nodes. Each copy now carries
a fencing token, the length of the history that it was read from, and a decision always writes one. The token includes the cluster's id, because a restored cluster may have shorter histories.
Until the switch only the second read protects, since old replicas know no token.

A ban on staff's judgment needs its own flag. Otherwise a script that bans a whole ring, and relies on a refusal for those not convicted, would start banning suspects.

## Cost

In one run on a busy machine, a verdict took 14 µs of a shard's time against 6.5 in version 1, and an account 252 bytes of snapshot against 199. Most of that is decoding
and encoding a larger record for each step.
