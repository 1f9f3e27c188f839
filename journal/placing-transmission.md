# Placing Transmission's announces by their heads

This follows [the tracker id](tracker-id.md). Nine known bugs of stock Transmission had one cause: an announce without an id, or with an old one, went to the counter for deaf clients,
which guesses tiers from values alone. Whether it followed another URL instead hung on two flags for the whole launch.

## The rule

A tier's counters are the client's totals less a base, and a base only rises. So each announce needs a lower bound of its tier's base, and the heads give these.

- An announce follows its own line, by its id or else by its URL.
- It follows other lines if it has none, if its own was superseded, or if it goes on after a pause that its own line never reported. Of the live heads, the lowest counts.
- A line is superseded only by a URL that could follow no other head.
- A resume goes on from the totals of the pause, whichever tier has reported them.
- A change of the URLs loses all ids, so what has none because of it was sent after the lines before.

The counter still decides for a client that has never echoed, and for two tiers under one name. Where an announce may be a straggler it has to agree, or the reply only offers the bytes.

## Options

| option | outcome |
| --- | --- |
| Add the order of a change, and the lowest of the heads, to the two flags | Tried first. With slow tiers 7 to 9 of 1,000 histories stayed too high, and edits lost their start's bytes. |
| **A head for each line, which knows its pauses and whether it was superseded** | Kept. |
| Give each line a number in its id | Not built. The time in the id finds its head. |
| Release withheld bytes once the first URL falls silent | Not built. A slow start and a dead node would count twice. |

These are the same 3,000 histories of version 3 for each habit, from seed 500,000,000 and before [one rule was undone](bugs/a-stopped-from-an-added-tier-counts-twice.md), as "too high, too low, bytes lost". To rearrange is to add, edit and remove any of up to three tiers, also in a pause. A slow tier takes up to 8 s.

| habit | before | after |
| --- | --- | --- |
| the URL is edited | 0, 22, 0.13% | 0, 0, 0% |
| it is edited back | 0, 14, 0.09% | 0, 0, 0% |
| rearranges | 0, 6, 0.01% | 0, 0, 0% |
| rearranges, with slow tiers | 72, 54, 0.06% | 0, 71, 0.06% |
| rearranges, with backups | 0, 18, 0.04% | 0, 17, 0.03% |
| rearranges, with both | 119, 93, 0.15% | 1, 135, 0.20% |
| rearranges, and a twentieth of requests or replies are lost | 5, 57, 0.01% | 0, 47, 0.01% |
| URLs are added, and a fifth are lost | 29, 131, 0.04% | 6, 161, 0.04% |
| a URL and its backup, and a fifth are lost | 0, 23, 0.03% | 0, 17, 0.03% |

So the excess is nearly gone, and where changes meet faults more histories are low. Of those with slow tiers, the ones that were read resume at an edited URL before the old one's `stopped` has arrived.

## Wrong guesses

- That an announce whose reply was missed follows the newest head of its line. A start that overtook it made that count a run twice. It does so only after a failover.
- That a repeat is a copy. A further tier repeats what another has reported, and without a head of its own its next announce was misplaced.
- That an announce may cross a pause for 150 s. At an interval of 20 s stock Transmission then lost a run, so it is the grace.
- That a late `stopped` of its own line shows two tiers. With a backup URL and losses that made half as many histories again too low.
- That the heads can cap the counter for a deaf client. They go stale without ids, so they do so only in its first run.

## The test's excuse

A history of tiers was excused any loss once it was marked ambiguous, which was up to 59% of a client's, and edits and new passkeys excused all. With tracker ids the generator now adds up the bytes that another history could lack.
That is about 0.5% of the bytes, in 14% of histories, for a backup URL with losses, and under 0.01% for edits. It found [one more bug](bugs/a-backup-url-returns-after-a-lost-reply.md).

## The campaign

It had 100,000 histories of up to 150 announces on each network. Those with ids ran from seed 620,000,000 on the final rules. The deaf ones ran from 610,000,000, before a last mend that they do not reach. **Neither passed.**

| network | no echo: low, high, lost | failures | echo: low, high, lost | failures |
| --- | --- | --- | --- | --- |
| perfect | 1,323, 0, 0.18% | 0 | 933, 0, 0.14% | 0 |
| copied and replayed | 1,312, 0, 0.18% | 0 | 919, 0, 0.14% | 2 low |
| also delayed | 9,424, 48, 1.12% | 1 high | 11,035, 22, 0.92% | 3 high |
| also lost | 25,520, 61, 2.82% | 1 high | 25,628, 32, 2.28% | 4 high |

So there are no fewer failures than [before](tracker-id.md#after-the-fixes-for-failovers), though fewer histories with ids are high: 54 against 71.

- Without ids the seeds are 610072934, a Transmission, and 610073458, two machines.
- With ids 620018797 and 620082967 are low. 620021386, 620086394 on both networks, 620025098 and 620069626 are high. All of those fail under the earlier rules too.
- **620065446 and 620072554 are high, and were not under the earlier rules.** Both are a Transmission that announces every 20 s.

None of these was read, so their known-bug tests group them by client and network alone.

An earlier run with ids, from seed 610,000,000 and before the last two mends, had one low failure and four high. One of those is a straggler after a replay from an old address.
The habits of tiers ran on those seeds, 10,000 each, and were stopped for lack of time after 17 of 29. They had six low failures under one name, of which the one that was compared is new, nine low with a backup URL and losses, and one high with two tiers and losses.

### A further campaign

[The last one](last-counting-attempts.md#the-last-campaign) came later. This had 100,000 histories of up to 150 announces on each network, from seed 730,000,000. Its rules are those above. **Neither run passed.** The habits of tiers were not run at this size.

    go test ./internal/core/torrent -run '^TestGeneratedHistories(WithTrackerIDs)?$' -v -timeout 0 -histories 100000 -history-seed 730000000

| network | no echo: low, high, lost | failures | echo: low, high, lost | failures |
| --- | --- | --- | --- | --- |
| perfect | 1,396, 0, 0.19% | 0 | 955, 0, 0.16% | 0 |
| copied and replayed | 1,394, 0, 0.19% | 0 | 966, 0, 0.16% | 5 low |
| also delayed | 9,416, 44, 1.15% | 0 | 11,116, 15, 0.96% | 1 high |
| also lost | 25,627, 56, 2.84% | 2 high | 25,507, 23, 2.33% | 4 high |

The failures were not read. Each seed is in the known-bug test of its client and network.

| seeds, less 730,000,000 | client | test |
| --- | --- | --- |
| 10685, 15768, 39504, 80651, 80927 | libtorrent with three addresses | `ReplaysCanCostAClientWithSeveralAddressesBytes` |
| 20850, 45759, with and without ids | two machines under one peer id | `TwoMachinesOnABadNetworkCountTooMuch` |
| 25955 on two networks, 91210 | two machines under one key, and a partial seed, that announce every 20 s | `CrossedRunsWithTrackerIDsCanCountTooMuch` |

## Cost

A Transmission's record keeps up to six heads in place of four, and the time and mark of its last pause and change. It no longer keeps the times of six ids. Speed was not measured.

## The deaf clients' cases

Nine cases of the testers' script for known limits still fail, since its clients echo nothing. Eight send the requests of a history with another total, and the ninth has had real attempts.

| case | the other history |
| --- | --- |
| K3, twice | [One run, with copies of its own announces](bugs/K03-restart-looks-like-a-replay.md) |
| K5 | [One client with two addresses](bugs/K05-K15-two-machines.md) |
| K12, K13, K14 | [Another client, undisturbed](counting-too-high.md) |
| K15 | None. [Three attempts failed](bugs/K05-K15-two-machines.md). |
| K17 | [A run that restarts unheard](bugs/K17-later-than-the-grace.md) |
| K67 | [A straggler behind a copy of the start](bugs/K67-claimed-lags.md) |

A tier's first start that arrives after its whole run counts that run twice, which level 2 did not. [Later rules](late-requests.md) mend that for version 3 and for leechers, and a seeding version 4 has a twin.
Two more known bugs remain that level 2 counted. It was right there only by being wrong for the twin, whose requests are the same.
A regular replay of a straggler is [a client that resumes and idles](bugs/F32-idle-peer-taken-for-stale.md). A backup URL that takes a later run's `stopped` after a lost reply is a second tier that missed the pause, if the URLs were changed in between.
