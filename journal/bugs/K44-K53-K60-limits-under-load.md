# K44 to K46, K48 to K53 and K60: limits under load

These come from earlier measurements and from reading. None loses an acknowledged announce or gives a wrong total or verdict.

## Tried again

Three real nodes shared a few cores with their load, on a busy machine.

| | what was tried | what was seen |
| --- | --- | --- |
| K49 | 10% loss on one node's links, for 27 s at 12,000 a second | That node refused 15,251 of 324,000, all from 11 s into the loss on, when its announces took 0.2 to 2.3 s at p99. The other two refused none. A sick node may say "try again", and its `/readyz` is meant to steer clients away, so no promise is broken. |
| K50 | Eight pauses of 5 s at 12,000 a second, each a second after the last | No running node refused an announce during another's pause. |
| K51 | Three kills of all nodes with their restart markers lost, at 3,000 a second | Every shard served 0.9 to 1.1 s after the start. |
| K51 | Three times: C is down, A returns with an old disk, and B comes back later | Every shard served 1.0 to 1.2 s after B's return. The state had 20,000 peers, so this says nothing of the restart of 18.9 s on aged state. |

## K50 on busy cores

The same eight pauses were run again on four cores that other work shared. Running nodes refused 1,705 and 679 announces in two runs of 79328b7, and 3,234, 0 and 0 in three of the present code.
In the one such run that counted by node, all were refused by the node whose own pause had just ended, in the first second of the next one.

By reading, that node's last replies were late, so its gate takes it to be overloaded and does not open the room for elections. `TestKnownBugANodeThatIsStillBehindShedsDuringAnElection` in `internal/frontend/admit` shows that much. The real refusals were not traced to it.

We tried opening that room for any silent shard. It mends the test, but in the model an overloaded node then held 31,700 announces and answered after up to 3.9 s, and two tests of overload failed. It was not kept.

## Which promise each breaks

| | promise | state |
| --- | --- | --- |
| K44, a storm's audits began a collapse | The storm must be withstood, and announces must not starve replication. | Broken then. The audits were made cheaper, [witnesses' fetches](F77-witnesses-fetch-files.md) are bounded, and the collapse itself is [K42](K42-K43-a-full-link-stays-full.md). The run on 1,000 machines has not been repeated. |
| K45, 2.2% unacknowledged over HTTPS with one node dead | The design's target of 20,000 a second on nodes of 4 cores. None of the five. | Still missed. Only cheaper handshakes would meet it, which is speed work. The manual asks for 6 cores. |
| K46, 0.3 to 0.5% shed on three sites | Other nodes hold announces through a failover of about 2 s. | Those runs had 20,000 descriptors, and so 14,532 places, which 7,500 a second fill in 1.94 s. The manual's 65,536 give 32,768 places, or about 4 s. In the gate's model, 2.2 s at that rate shed 1,690 announces with the first and none with the second. It was not run on processes. |
| K48, a node that falls sick during an import | The others take over within about 10 s. | The manual calls a node sick only if its own work does not explain it. An import causes delay, loss and stalls too, so the probes of the two cases are alike, and [judging them](../own-work.md) found well nodes sick. A dead leader is replaced as usual. It is unchanged, and `TestKnownBugANodeThatFallsSickDuringAnImportKeepsItsShards` shows it. |
| K52, refusals at 50,000 a second on one torrent, and at tenfold | The first is beyond the stated size. The second misses the design's target for tenfold. None of the five. | Still unmeasured, and speed work. |
| K53, a reboot beside a missing replica, or two clocks that disagree | None. | Both waits keep a promise. Without them an old disk could lose acknowledged writes, or a clock that runs ahead could end every deadline. |
| K60, a flood that names 200,000 torrents | None. | It is within the stated rate, and [looks like a seedbox's restart](../rate-limit.md). |
| K60, honest members at a flood's address wait for handshakes | None. | The manual states it. They wait only while others do, and the address is all that is known before a handshake. |
| K60, invented user agents | The peer feed gives each peer's user agent. | [Fixed](K60-invented-user-agents.md). |

## Why five have no expected-fail test

Such a test must fail in the same way on every run. These are rates and times of real machines, and the simulator has no model of processor time.

| | why |
| --- | --- |
| K44 | It took 1,000 machines, and did not show on 256 with the cheaper audits. What followed the stall has a test, `TestKnownBugAQueueOfSecondsLeavesNoLeader`. |
| K45 | It is the processor time of a handshake against a number of cores, so a test would pass or fail with the machine. What an overloaded port then does is `TestKnownBugAnOverloadedHTTPSPortResetsInPlaceOfAnswering`. |
| K46 | The shedding is explained, and is gone with the manual's descriptors: see `TestAFailoverBetweenSitesShedsOnlyForWantOfDescriptors`. The 0.2 s beyond the target were not traced, and need real TCP over delayed links. |
| K51 | No cause or trigger is known, and six tries did not show it. |
| K52 | It showed in one run of five at 50,000 a second, and on 15 nodes at 201,000. Both are limits of speed, beyond one test machine. |

**Later.** [Lanes and admission](../admission.md) says what has been mended since.
