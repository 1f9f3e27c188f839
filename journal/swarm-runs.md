# Runs of the real-byte swarm under feature level 1

These runs used the first scorer and the first kind of closed audit, so their verdict figures no longer describe the product.
They are kept for what they showed about storms, retries and saturated links. [The run at level 2](full-size.md) is the current one.

## Real bytes against the simulator

One recipe, played both ways: 1,000 members, 9,400 peers, and 72 releases in each of which a ring is 40% of the leechers, for 144
intervals, with four witness machines. The real run moved 41 GB in 12 minutes, on one shared 32-core AMD EPYC.

```sh
lanternhold swarm ... --duration 12m --members 1000 --old-torrents 375 --seeds-per-member 5 --releases 72 --crowd 60 \
  --uplink-bytes-per-sec 2000000 --cast ring=48
lanternhold evaluate real-bytes --audits --seeds 3
```

| | real bytes | simulated, 3 seeds |
| --- | --- | --- |
| Honest members convicted or suspect | 0 of 952 | 0 of 2,856 |
| Ring members convicted | 48 of 48 | 144 of 144 |
| Median from first lie to conviction | 17 intervals | 20 intervals |
| Fake bytes credited | 0.00% | 0.10% |
| Honest bytes credited | 99.2% | 99.7% |

The verdicts agree. Honest credit is half a point lower with real bytes, and the light peers' few connections explain only part of that.

Witnesses take far more than their usual 1% here, because so small a community gets the planner's least budget.

## At full size

One run, of commit 98493f4, on 1,000 virtual machines: nine nodes of 4 cores, 50 witness machines of 1 core with 800 witnesses, 940
machines of 1 core for the peers, and one for a bare HTTP handler. The interval was 15 s, and the peers stayed for 52 of them.

**It has nine nodes, where Lanternhold's size calls for three, because of the test network.** All of a machine's traffic passes through
one thread of a user-space tunnel. From these 940 senders it delivered at most 10,800 new connections a second to the bare handler.
Three nodes with one dead would each need 10,500, beside their own traffic. The machines also share their hosts, so speeds vary.

```sh
lanternhold swarm ... --machines 940 --seed 3 --duration 13m --members 60000 --old-torrents 6000 --seeds-per-member 1 \
  --releases 120 --crowd 50 --cast ring=40,ring-booking=20,ring-everywhere=40 --torrent-bytes 4194304 \
  --uplink-bytes-per-sec 500000 --storm-peers 60000 --storm-announce-every 3.6s
lanternhold swarm compare ... --timeline
```

The peers moved 92 GB and made 8.5 million announces, all of which were acknowledged in the end. The verdicts were read two minutes after they had left.

| | result | target |
| --- | --- | --- |
| Totals equal to what was announced | 60,000 of 60,000 | all |
| `replay --all` | 5,913 windows and 210,235 verdicts, identical | identical |
| Honest members convicted or suspect | 0 of 59,900 | 0 convicted |
| Ring members | 98 of 100 convicted, after a median of 16 to 21 intervals by kind; 2 suspect | 95% within 48 intervals: not shown, since the counts were read after 38 (85) and 61 (98) |
| Fake bytes credited | 0.03% to 0.28%, by kind of ring | at most 1% |
| Honest bytes credited | **95.8%**; the rest is [held](#held-credit), and none is forfeited | 99%: missed |
| Latency at the client over the whole run, storm | p50 22 ms, **p99 20 s** | p99 50 ms: missed |
| The same, other torrents | p50 17 ms, **p99 10 s** | p99 50 ms: missed |

The target allows 1% of announces to be later than 50 ms. The peers' retries were eager.

| from | what happened | acknowledged a second | later than 50 ms | failed attempts a second |
| --- | --- | --- | --- | --- |
| 0:00 | Two faults of the set-up: the peers started before all torrents were registered, and a quarter of their machines had no tunnel to one node until it was replaced with an empty one. | 3,800 | 8.3% | 2,300 |
| 5:05 | The storm grows. | 6,600 | 0.04% | 0 |
| 6:35 | Most of it joins, and downloads. Some peers' machines lose tunnels to each other. | 15,100 | **5.8%** | 0 |
| 8:50 | All 60,000 announce. | 20,900 | 0.83% | 0 |
| 10:35 | The storm's leader loses power for 25 s. | **6,800** | **42%** | 37,700 |
| 11:05 | One other node's tunnel is still flooded. | 17,100 | **20%** | 3,000 |
| 12:05 | Recovered, with the storm still on. | 21,000 | 0.28% | 0 |

**The power loss cost 30 s of most announces, and 90 s in all, against a target of 2 s.** A few seconds after it the nodes began to shed the storm's
announces, most likely because they took the election's late replies for overload. They now [wait it out](../docs/announce.md#limits), which was tested on one machine;
this run was not repeated. Each refused peer tried all nine nodes, which made up to 57,000 attempts a second and filled the tunnels.
The same recipe on 54 machines, where fewer senders make the tunnels cheaper, lost its leader with no node refusing anything.

## Held credit

The honest bytes that are missing above are waiting. They belong to about 4% of the members, mostly fast uploaders with no record who shared a swarm
with a ring, and so look like its members. The scorer looks at such a swarm again at growing intervals. Here are the same releases and rings without the storm
or the old torrents, among 42,000 members with ten witness machines and a 5 s interval, on one 32-core machine:

| intervals after the peers left | 4 | 24 | 48 | 96 | 200 |
| --- | --- | --- | --- | --- | --- |
| Honest bytes credited | 83.3% | 89.6% | 89.6% | 98.9% | 98.9% |

Nothing was forfeited. So where nobody has a record and every release is raided, about a tenth of honest credit comes one to two days late at the default interval,
and 99% is just missed. [Evaluation](../docs/evaluation.md) has communities whose members have records.

## A saturated network

`benchmarks/bottleneck.sh` plays a storm of 5,000 announces a second against three nodes in network namespaces. Each node's link carries 20,000 packets a
second, of which the storm needs about three quarters, and is narrowed to half for 15 s. The machine was a busy 32-core AMD EPYC, so the figures are rough.
The eager rows with shared links are three runs each, and the others one.

| links between nodes | queue at the link | `--retry` | acknowledged a second while narrow | failures end after | p99 |
| --- | --- | --- | --- | --- | --- |
| their own path (`OWN_PATH=1`) | 1,000 packets | eager | 4,100 | 5 s | 1.4 s |
| | unbounded (`QUEUE_PACKETS=1000000`) | eager | 4,300 | none failed | 0.6 s |
| shared with announces | 1,000 packets | stock | 2,400 | 5 s | 7.9 s |
| | | eager | 800 to 1,100 | 5 to 10 s | 14 to 16 s |
| | unbounded | stock | 2,200 | 5 s | 9.7 s |
| | | eager | 300 to 1,000 | **not within 40 s**, at half the rate | 27 to 37 s |

Every total was exact. On a shared link that loses packets, announces [wait](../docs/architecture.md#replication) so that Raft's messages get through. Behind a queue
that is seconds deep no leader can be kept, and eager peers keep it that deep. Give the nodes a private network if their public one can fill.
