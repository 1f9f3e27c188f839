# Lanes and admission

## Problem

Eleven known bugs came from two mechanisms. [The throttle](queue-or-route.md) guessed from a delay's shape whether its port caused it, with 33 constants, and was wrong both ways.
And all traffic between two nodes shared one queue, so [the leader's window](leader-window.md) had grown excuses that hid sick nodes.

## The rig

Three nodes ran in network namespaces, with 24,000 impatient peers that offer 2,400 announces a second. Each link carried 15,000 packets a second behind a deep queue.
That is [the earlier rig](throttling-connections.md) at two fifths of its size. Two runs shared three cores, often with tests beside them, so single runs are noisy.
In the **lost leader** the storm's leader loses power at 30 s. In the **squeeze** the links carry a tenth from 30 to 40 s. The cells give each run's acknowledgements a second from 60 to 80 s.

## The port

The throttle of this section was withdrawn, for the regressions at its end. [Its successor](shape-and-yield.md) goes by shape and yield together.

| design | lost leader | squeeze |
| --- | --- | --- |
| The old throttle | 95, 0, 2,390 | 2,388 |
| A cap of 512 open connections, past which SYNs are ignored | 2,358 | 0 |
| That cap, with the nodes' own traffic going around the queue | 2,246 | 1,499 |
| Behind a queue, take the rate that is acknowledged | 1,695, 2,398 | 2,391 |
| The same, with growth that starts slowly | 2,344, 1,563 | 2,403, 2,401 |
| The same, with cuts that do not compound | 1,917, 2,394, 2,253, 1,877 | not run |
| **The same, which also sees a collapse and can rest** | 1,956, 2,380, 2,055, 2,413 | 2,392, 2,396 |

The cap is the simplest design, and it does well when a leader is lost. It fails the squeeze, since the handshakes that fill the link never become connections that it could count.
Going around the queue is more than any packet priority could give, and the clients were then still down for 30 s. So we kept a rate.

The new throttle asks whether announces fail, and not what shape the delay has. The gate knows that already, so it passes its yield to both ports. The throttle has three states and 19 constants.
Its first five seconds of recovery from the squeeze are slower: about 1,100 a second, against 1,909.

The first form had no rest. The fluid model of a link and the model of a route then showed what it lacked.

| what showed | change |
| --- | --- |
| On a link of a twentieth so few connections arrive that the gate sheds none. | Under a quarter of the usual connections is a collapse too. |
| A route of 600 ms or more makes the gate shed at 3,000 a second, and limiting then cost up to 59% of the rest. | It rests once the delay has stayed for 2.5 s while announces succeed. |
| It then rested while a true queue was draining, and the link collapsed. | A delay that grows or drains does not count toward resting. |
| It let a queue of 0.4 s build before each cut. | While it limits, a growing queue cuts the rate at once. So one test of shape came back. |

The old model of a route counted every client that connected as served. By that measure the new throttle drops no SYN on any route, which is true by construction.
So we put the real gate behind 48 such routes, each after a surge and a rising delay.

| port | acknowledged | clients not connected in 10 s | routes under nine tenths of an open port |
| --- | --- | --- | --- |
| Always open | 5,055,498 | 0 | |
| The old throttle | 4,881,081 | 107,340 | 8 |
| The new one | 4,913,837 | 74,137 | 5 |

That is better in sum and not mended: `TestKnownBugARouteThatMakesTheGateShedCostsMoreAcknowledgements`. The gate allows for at most 300 ms of distance, and raising that was not tried.

We had called the throttle's two false alarms mended. A tester then put the real gate behind the old routes too, and showed that they are not. Two cases are worse than before, and all three got known-bug tests.

| clients not connected in 10 s | old | new |
| --- | --- | --- |
| Jitter after a false alarm in a surge | about 55,000 | 15,107 |
| A route of 4 s, and one that swells to 3 s. Few announces get through either. | under 4,000 | 64,733 |
| A stall of 4 s, and then a longer route, at 1,500 a second | 0 | 1,635 |

Letting a new queue cut the limit only above the usual rate brought the first down to 3,778. The lost leader then ended at 637, 2,387 and 2,395, so that was not kept.

The gate had one bug of its own. A node that was behind got no room for an election. A silent shard may now use the places by which the usual pool can shrink, so the test's node holds all 8,000 announces, where it held about 5,400.

## The lanes

| option | verdict |
| --- | --- |
| A connection for each lane | Not built. It passes no queue in a switch, and it needs a new greeting. A choked leader would also keep sending prompt heartbeats. |
| Packet priorities | Measured at their best in the table above. Few hosts honour them. |
| **The lower lanes wait at the sender while probes show a queue** | Chosen. It shortens every queue on the way, and changes nothing on the wire. |

The window for announces was already such a lane. The new one is for entries that no majority waits for. Appends are cut to fit its budget.
Each row below is the deterministic test of a former known bug. They were measured with all changes together, unless the text says otherwise.

| case | change | before | after |
| --- | --- | --- | --- |
| A follower catches up on a narrow link | The third lane | 14,625 of 30,000 acknowledged | 29,250 |
| A leader has little room | The third lane also takes a late follower's new entries | 2,250 of 3,000 | 3,000, and 2,775 if that needs another link to be prompt |
| A storm's leader is choked | A backlog is excused only if another link was full at a similar rate | found after 2.25 s | 1.25 s |
| A second leader's link narrows | That rate is forgotten once a link has passed it without a queue | 82,500 of 120,000 | 119,790 |
| A node slows during an import | Work that is not the peer's own excuses no delay | it leads 4 shards | none |
| A pause beside a choked node | A node blames its own link only for two backlogs | the third is out of service | it is in service |
| Every round trip takes 3 s | Elections wait for the measured round trip | 500 of 500 refused | 363 |

In the last case the longer elections alone kept every leader and still acknowledged nothing. A leader sent its own batches again after 1.5 s, which voided their answers.
Forwarded announces still fail there, since they need 6 s. A link that breaks cannot be dialled again at that distance either.

Real processes ran at 3,000 announces a second, the old build beside the new. Each cell is one run, unless it lists more.

| case | old | new |
| --- | --- | --- |
| A follower's inbound link has 1.5 Mbit/s for 15 s, and then 9 | It still refused half 30 s later. | It acknowledged all after 3 s. |
| All links have 5 Mbit/s for 15 s, and then 18 | About 280 a second were acknowledged meanwhile. Attempts failed for 3 s more, and 394 did 28 s later. | About 640 were. Attempts failed for 7 s more, and 122 did 17 s later. |
| The same narrow inbound link on a node taken for the leader: announces that the others refused | 0, 1,429, 0, 1,490 | 1,678, 272, 988, 520 |
| 10% loss on the leader, at 4,000 a second | The lossy node refused 1,668. | Nothing was refused. |
| 200 ms more on one of three sites, at 1,100 a second | It was relieved. | It was relieved. |

The third row shows no clear gain. We suspect that the two zeros choked a follower by mistake, and did not check.

## Zones

A link's delay now counts from the shortest round trip that this node has had to the peer's zone, and the median is taken over what the links add to that. Without zones that is the old rule.
We did not compare a node only with others of its zone, since a zone may have one node, and a whole zone that slows should still lose its leaders.
A node that is alone in its zone and slow from its start passes for distant.

## Wrong guesses

- We expected the third lane to yield always. On a full link it then let 98% of a storm through by leaving one follower behind for good, which gives up a copy for speed.
  A follower that would fall further behind now shares the link with the announces.
- One test of the window fell from 32,250 to 29,100 of 60,000. We blamed old announces. Keeping those of over 3 s back gave 26,850, and serving the newest first gave 28,950.
  The cause was a convoy: the window filled in one burst, was answered in one, and left the link idle. Spreading it over four ticks gave 33,300.

## Not done

- The leader's window is still a limit of its own. It reaches the gate only through the announces that wait for it.
- Snapshots and imports have no lane, so their sender's delay is still excused: `TestKnownBugTheSenderOfAnImportKeepsItsShardsWhenItFallsSick`.
- The kernel's account of a lagging link, and the pacing of a sick node's bursts, stay as they were.
- HTTPS on a full link, the rig's full size and separate machines were not measured.
