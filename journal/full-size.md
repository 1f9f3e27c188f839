# The run at full size, at feature level 2

[The summary](#summary-of-both-runs) has the recipe and the result. [The earlier run](swarm-runs.md#at-full-size) was at level 1.

## What changed in the method

- The last run began before its torrents were registered. Now `swarm --prepare` had to pass on all 940 machines first, and it did.
- Its latencies had no control. Now a bare handler gets a copy of one announce in nine, from the same peers at the same time.
- **The old recipe was no storm.** Downloads of 1 MiB finished so soon that seeders outnumbered leechers before 128 leeched at once, so no neighbours were drawn. We saw that in the
  recorded windows of a rehearsal on one machine. Uplinks are now a fifth as fast, and the peers join in 90 s.

## Rehearsal on 50 machines

The whole recipe ran on 36 machines of 2 cores, against nine nodes of 4. The peers' machines were saturated, so that even the bare handler's p99 was 5 s. One ran out of
descriptors and gave up 3,249 announces. The totals of the other 58,334 members were exact, nobody honest was convicted, and 73,051 windows replayed identically.

The storm's leader lost power at 20,000 announces a second. Of the announces begun in those five seconds the median took 180 ms and the p99 1.4 s, and the next five were like any others. At level 1
the same fault had cost 90 s.

The nodes had shed a minute before that, with no fault. We put it down to a leader with three quarters of its cores busy, on a host that took another eighth, and gave the nodes 8 cores.
A profile also showed each witness report decoding every ended session and sorting every open trial, which we mended. **That diagnosis was mostly wrong.**

## On 1,000 machines

Latencies are in ms, by when the announce began.

| from | what happened | announces a second | p50, p99 | bare handler | within 50 ms of its p50 |
| --- | --- | --- | --- | --- | --- |
| 0:00 | Old torrents and releases | 5,900 | 14, 48 | 5, 37 | 99.6% |
| 1:00 | The storm joins and downloads | 13,900 | 21, 58 | 6, 18 | 98.9% |
| 2:55 | It is calm, and audited in bulk | 21,400 | 33, 420 | 8, 46 | 79.7% |
| 3:35 | **Collapse.** The storm's former leader loses power at 3:54, for 30 s | 15,000 | 56, 20,000 | 7, 31 | 50.6% |
| 4:25 | Recovered, with all 60,000 still announcing | 21,500 | 20, 47 | 7, 20 | 99.7% |

The collapse came 17 s before the power loss, and had already moved the lead. So this run did not test a leader's loss, and only the rehearsal did.

Both runs began to shed at 3:25 and again at 3:35, so we suspected the window that carries the storm's record. In the simulator its seal holds the shard for 100 ms, which is too little. Counting by the second showed the likely cause:

| second | 183 | 187 | 191 | 195 | 199 | 203 | 207 | 211 | 215 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Thousands begun in it | 20 | 19 | 20 | 18 | 15 | 16 | 13 | 14 | 13 |
| And in the next one or two, at most | 22 | 22 | 23 | 23 | 27 | 26 | 28 | 30 | 28 |

The storm's peers announced 4 s after each reply. Those whom a short stall had held came back together, made a longer stall, and gathered more. The audits began it, with stalls of about 130 ms, and left the shard
too little spare time to break the convoy up. Its leader's host was also taking up to a core. At 3:37 a burst was shed, the eager peers made 78,000 attempts a second, and the tunnels of at least two nodes
went from 60 to 96% of a core. The links between the nodes went silent, [as before](saturated-network.md). The cluster came back by itself. The rehearsal's record has the same pattern.

The generator's period is 75 times shorter than a real storm's, so we first gave its peers a fixed schedule (2ed5e64). A review took that back: real clients also time their next announce from the reply,
so the change only hid the convoy. What starts it is that bulk audits stall the storm's shard for over 100 ms. At the default interval they would come 180 times less often.

## Credit

Honest credit was 97.7% after 11 intervals and 99.0% after 96, with nothing forfeited. The rings were paid 1.4 to 3.0% of their fake bytes at first, and 3.0 to 4.8% in the end, where the run at level 1 paid
under 0.3%. We did not trace that. Their lies in the storm were under 2% of its bytes, which is within its tolerance, and these uplinks are slower, so the two runs are not alike.
Only rings that lie everywhere were convicted. The others lie on fresh torrents alone, the run lasted 42 intervals, and nobody replaced the passkeys that the cluster asked for.

## What the bulk audits cost the shard

We looked for one step of over 100 ms, and **on the leader there was none.** We timed every command and query of a three-node cluster on one machine, with 800 witnesses and 60,000 peers at half the rate. The leader's longest was
the survey, at 23 ms of CPU time. Steps of 40 to 170 ms ran only on followers, which encode a sealed window when they accept its result. No acknowledgement waits for that, so we left it.

The cost was in many small steps, each of which walked something as large as the storm:

| step | what it walked | now |
| --- | --- | --- |
| The announces that open and end a trial, and a probe's report | All 60,000 records, for an address | A hash table by address |
| A probe's join and report | Every ended session | A list of the names' hashes |
| A trial's report, and every announce | Pointers to the open trials, or to the members on trial | The keys lie in arrays of their own |
| The survey | A sort of all members, to take 4,900 | Two heaps |
| Listing a due window, and sealing it | Lists of all its trials, grown by appending | They are sized first |

`BenchmarkBulkAudits` plays 40 s of such audits on the state machine. It ran three times before and after, on a busy machine, and always ended in the same snapshot. These are medians, in ms.

| | announces, in all | reports, in all | longest survey | longest listing | longest seal | all summed steps |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 8,400 | 3,900 | 26 | 20 | 23 | 14,000 |
| After (a203949) | 2,800 | 570 | 15 | 4 | 15 | 4,800 |

The first version of the benchmark finalized no windows. It hid the last row of the first table, and blamed a check for missing reports that a real cluster seldom makes.

## Again, on 256 machines

Commit de27736 ran the same recipe once, with the same seed. There were again nine nodes of 8 cores and 800 witnesses on 50 machines, but the peers had 196 machines of 2 cores. With no more than 256 machines the network keeps every
tunnel open. So the two runs differ in more than the code. We asked once a second who led the storm's shard, and the lead had not moved when that node lost power.

| from | what happened | announces a second | p99 in each 5 s, in ms | within 50 ms of the bare handler's p50 |
| --- | --- | --- | --- | --- |
| 0:00 | Old torrents and releases | 5,900 | 26 to 37 | 99.97% |
| 1:00 | The storm joins and downloads | 11,900 | 26 to 69 | 99.5% |
| 2:30 | All 60,000 announce. The first run's audits and collapse fell in this time | 21,500 | 36 to 76 | 99.6% |
| 3:55 | **The storm's leader loses power at 3:57, for 30 s, and the cluster sheds** | 7,000 to 23,000 | 400 to 14,000 | 0 to 63% |
| 4:30 | Recovered, with the peers still bunched | 18,000 to 24,000 | 51 to 180 | about 96% |
| | The whole run, without 2 s at the power loss | | 4,000 | **93.0%, against a target of 99%** |

The audits no longer start a convoy, but **the loss of the leader does.** Another replica led about a second later. The p99 of the next five seconds was still 710 ms, most likely because that second's peers came back together. We did not count by the second this time, nor count the audits.
From 4:05 the cluster shed in earnest, and up to 92,000 attempts failed each second. The new leader's tunnel went from 55% of a core to all of it, while three and a half of its cores were idle. At 4:18 links between the nodes
went silent and the lead moved again. Attempts stopped failing at 4:30, just after the lost node came back, so we do not know whether the cluster would have recovered without it.
The rate still swung by a tenth either way when the storm ended, 150 s later.

So the rehearsal's five seconds were no guide. Its peers' machines were saturated, which may have spread their announces. We had also taken the audits for the cause, when they were one trigger: at this rate, on this network, a pause
of a second is enough. We tried no remedy. Jitter in the interval cannot help these peers, which ignore it.

All 60,000 totals were exact, over 94 GB and 7.2 million announces, and none was given up. The 70,525 windows replayed identically. Nobody honest was convicted, and 2 were suspects. Of the 100 ring members 87 were flagged,
16 of them convicted. We did not wait the two days for credit. About a minute after the end, honest members had 97.0% with nothing forfeited, and the rings had 1.6 to 2.5% of their fake bytes.

## Summary of both runs

One run of commit 0f87f10 used 1,000 virtual machines: nine nodes of 8 cores, 800 witnesses on 50 machines, a bare handler, and 940 for the peers.
The interval was 10 s, and credit was read 96 intervals after the end.

```sh
lanternhold swarm ... --seed 3 --duration 7m --members 60000 --old-torrents 6000 --seeds-per-member 1 --releases 120 --crowd 50 \
  --cast ring=40,ring-booking=20,ring-everywhere=40 --torrent-bytes 4194304 --uplink-bytes-per-sec 100000 \
  --storm-peers 60000 --storm-after 1m --storm-join 90s --storm-announce-every 4s
```

| 94 GB and 7 million announces | target | measured |
| --- | --- | --- |
| Exact totals | all | 60,000 of 60,000, and replay is identical |
| Honest convicted | 0 | 0, and 1 suspect |
| Honest bytes credited | 98% | 99.0% |
| Ring members | | 87 of 100 flagged, 16 convicted, 3 to 5% paid |
| Announces within 50 ms of the bare handler's median | 99% | **91.9%, missed** |

The storm's audits bunched its peers, whose retries filled the network for 50 s. With cheaper audits, de27736 ran on 256 machines, again exactly and fairly. There 99.6% were in time until the storm's leader
lost power. The cluster then **shed for 30 s** in the same way, and ended at **93.0%**.
Those builds did not [throttle connections](../docs/announce.md#a-full-link), which has been measured on one machine only.
