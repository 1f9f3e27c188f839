# The last check of level 4

A model that wrote none of the code recorded what clients sent and got back while nodes failed under load, and checked the record against the promises.

**The check is incomplete.** Every run below is of 336e7844. The checker missed its time on the quiet machine, so it did not repeat them on the frozen code.
They shared 32 cores with other work, at load averages of about 170 to 520, and much of that load was the checker's own.
No run with five nodes, five replicas, zones or a held upgrade passed, and no judged record has a redirect.

No judged record shows a lost or doubled byte, a read that went backwards, a changed verdict, a replay that differs, a convicted honest member, or an acknowledgement by a minority.

## The promises

A record has 60 checks, in these groups. A check also fails if it saw too few cases.

| group | promise | source |
| --- | --- | --- |
| 1 | An acknowledged announce is counted exactly once, and shows within 5 s. No total is ahead of what was sent. | the brief; [promises](../docs/promises.md) |
| 2 | A verdict waits for its witnesses or its deadline. A missing report never gives `guilty`. No honest member is convicted. | the same |
| 3 | Replay is identical through every node, and verdicts add up to the claims. | the same |
| 4 | Totals, verdicts and credit entries never go backwards, through any node. | the same |
| 5 | A minority answers 503 within 10 s, is unready, and gives no final refusal. | the same |
| 6 | A ban holds everywhere within 4 s, and a pardon at once. | promises |
| 7 | A fault costs only the stated time, and the other nodes hold announces meanwhile. A read is fresh or says `delayed`. | promises |
| 8 | A write under one idempotency key takes effect once. Multipliers are fixed when an announce arrives. | [API](../docs/api.md), [site](../docs/site.md) |
| 9 | The feed, totals by torrent, scrapes and peer lists agree with what clients did. | site, [announce](../docs/announce.md) |

The faults themselves check that a zone or two of five replicas can be lost, that a split changes no total, and that a held upgrade can go back.
Further checks are that a restore holds just what was acknowledged before its moment, and that a bridge writes each figure once.
Speed, scale, wrong clocks and the share of cheats that are found were not checked here, and no simulator seeds were run.

## The runs

Each has seed 1. All but the bridges' had 265 s of load, at 830 to 1,250 acknowledged announces a second and an interval of 6 s. Most clients echo tracker ids.

| run | what it played | result |
| --- | --- | --- |
| faults | Three nodes; 11 kills, pauses, cuts and lost disks; a backup restored | Passed. Three further faults were not reached. |
| split | 12 to 24 to 48 shards, with one node and then all killed during a split; a continuous backup restored to three moments and its end | Passed. |
| gazelle, unit3d | Two bridges, while nodes, bridges and the database fail | Both passed. |
| upgrade | From 2b0a0042 node by node, among faults | **Failed** group 1 on two feed rows, before any node was upgraded. See the checker's errors. |
| disks | HTTPS; power cuts, and full, stalled, failing and damaged disks | **Failed** group 7: two announces got 503 through another node after a kill. Three faults were not reached. |
| five | Five nodes, two dead at a time | **Failed** group 7 with 442 such 503s. It was not ready and fully replicated 60 s after an empty disk. 18 checks saw too few cases. |
| zones | Six nodes in three zones 30 ms apart; HTTPS | **Failed** group 7 with 55 such 503s and 127 slow refusals, and group 1 with 269 late feed rows. It had not recovered 60 s after a zone was destroyed. 13 checks saw too few cases. |
| replicas | Five replicas in three zones; power cuts | **Failed** group 7 with 53 such 503s, and group 1 with 274 late feed rows. Serving after a power cut took 28 s, and full recovery over 60 s. 12 checks saw too few cases. |
| held | A held upgrade of five nodes, and the way back | **Failed** group 7 with 197 such 503s. It never reached the switch, and 11 checks saw too few cases. |
| vouch | HTTPS; clients that need redirects; a vouch, lost disks and overlapping faults | **Unjudged**, since it ran out of time and saved no record. See the checker's errors. |

Lack of CPU probably explains the late answers and slow recoveries, and the logs report slow disks and nodes. No quiet run has confirmed that.
The records do not say whether the late feed rows came on pages marked `delayed`.

### The checker's errors

- For a client that sends `seq` out of order, it expects bytes of earlier runs that the tracker has not yet been sent. That fits both rows of `upgrade`, 7 of `zones` and 15 of `replicas`: each had every byte before the first missing number. The check was not eased.
- In `vouch`, one node rebooted beside an empty disk. The status asked for a vouch, as documented, and the script gave none. It now gives one, but that has not been run.
- The earlier checker's clients were never redirected. A record must now have 50 redirects, but only the unjudged run had the new clients.

## The scripts of earlier bugs

All 16 scripts for the faults found at 2b0a0042 passed. Of 97 bugs found at 79328b7, the scripts of 93 passed. Of the two long ones, F40 and F43, 2 passed.
The six that need a quiet machine (F77 to F79, K42 with K43, K47 and K67) were not run, and seven have no script.

| bug | what its script saw | kind |
| --- | --- | --- |
| [F61](bugs/F61-late-backing-multiplier.md) | In 4 of 16 cases `awarded` was 1 to 2% too low, at worst 4,263 MiB for 4,352. In all four the multiplier rose from 100% to 200%, and a leecher reported every fourth window. | **Probably a product fault, and open.** Its cause is unknown, and neither the control nor the release was run. |
| [F49](bugs/F49-decoy-peer.md) | Neither the cheat nor its control was convicted. They had 32 and 60 closed audits, so the decoy no longer prevents those. | Outdated: it confirms no address, which a conviction now needs. |
| K1, K2, K3, K67 in counting | Clients that echo no tracker id are counted too low after a restart. K1 and K2 had been listed as fixed. | [Documented limits](../docs/counting.md#the-limit), judged by reading the requests |
| K13, K17 | Such clients are counted too high: 130 for 80, and 240 for 140. | Documented limits: they break the axioms Resume and Grace. |
| K64 | A write whose client has shut its sending side gets 503. | Documented limit |

## The rewrite of the promises

Against ad1883ec, the rewritten page had dropped four promises: a refusal after at most 4 s of trying, one at once after 3 s without a leader, that the leader has applied what it acknowledges, and that a missing report counts however old it is.
It had also dropped limits, such as that a total is never ahead only while the axioms hold. 4455ee79 put those back.
The page still allows refusals during a failover at any interval under 15 s, where the old one allowed them only for an announce that may have been overtaken. The checker keeps the older rule.

## A slow conviction

On starved cores `TestPromisesHoldThroughFaults` once took 160 s to convict its inflater, and failed. Here it took 125 s, and passed.
The test's drain of one minute begins when the load ends, even if nobody is convicted yet, and the convict's further claims begin only at the conviction. So a late conviction leaves their verdicts no time.
Staff's order also lapses after 48 intervals, which is 96 s there, and a swarm whose trials told nothing rests as long. Those may lengthen a slow case, but that was not shown.
