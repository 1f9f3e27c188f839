# The journal

Each file records one decision: the problem, the options with their numbers, and what failed. It describes the code of its day, and [the manual](../README.md#documentation) describes today's.
Rules that a later feature level superseded still apply to the logs of earlier ones. [`bugs/`](bugs) has a note on each bug, and [`patches/`](patches) the designs that lost.

## The product's shape

- [The job and its size](job-and-size.md)
- [Being the tracker, not a service beside it](being-the-tracker.md)
- [One pure core behind one blocking interface](pure-core.md)
- [What the code assumes of its libraries and of the BEPs](library-assumptions.md)
- [Four edges: hybrids, spikes, removed nodes and the peer limit](edge-decisions.md)
- [Leads that nobody has followed](untried.md)

## Speed

- [Where the time of an announce goes](where-the-time-goes.md)
- [The baseline](baseline.md)
- [One lane for background work](background-lane.md) **Superseded in part** by [what-replication-costs](what-replication-costs.md).
- [What replication costs, and what the slowest announces wait for](what-replication-costs.md)
- [Pacing windows by the load, and what is left of the tail](pacing-by-load.md) **Superseded in part** by [a-share-of-the-beat](a-share-of-the-beat.md).
- [A share of the beat for background commands](a-share-of-the-beat.md)
- [Collections, after the lane](rare-collections.md)
- [Large deletions and writes](paced-deletion.md)
- [The pace of snapshots and compactions](pace-of-snapshots.md)
- [The cost of a census](census-cost.md)
- [A beat as short as the machines allow, and fewer hand-offs](beat-by-need.md)
- [The short path of an announce](the-short-path.md)
- [What an announce costs a shard that has aged](an-aged-shard.md)
- [What holds up a torrent of 200,000 peers](stalls-of-a-hot-torrent.md)
- [A hot torrent, traced call by call](a-hot-torrent-traced.md)
- [A hot torrent is bound by one core](a-hot-torrents-one-core.md)
- [What an announce costs after it is acknowledged](after-the-announce.md) **Superseded in part** by [archive-by-group](archive-by-group.md) and [accounts-in-place](accounts-in-place.md).
- [Usage in place, and why members' reads were late](accounts-in-place.md)
- [What a window costs from its seal to its verdicts](from-seal-to-verdict.md)
- [One loop for a plain request, from accept to close](port-loops.md)
- [An announce's own memory is cold](cold-requests.md)
- [Shorter slices for a node's threads](thread-slices.md)
- [The parts of a torrent shard](parts-of-a-torrent-shard.md)
- [Ladders against 0.7.0](ladders-against-0.7.md)
- [A rate must hold through a whole window](whole-windows.md) **Superseded in part** by [ladders-against-0.7](ladders-against-0.7.md).
- [The ceilings after the lane, the short path and the new swarms](ceilings-after-the-lane.md) **Superseded in part** by [whole-windows](whole-windows.md).
- [The announce port's HTTP server](announce-server.md)
- [Background work that announces do not feel](background-work.md) **Superseded in part** by [background-lane](background-lane.md).
- [Followers can wait](spare-processors.md) **Superseded in part** by [background-lane](background-lane.md).
- [The tail at window boundaries, memory, and the number of shards](tail-latency.md)
- [One beat for the whole cluster](one-beat.md) **Superseded in part** by [beat-by-need](beat-by-need.md).
- [Go's monitor thread, and other wake-ups](monitor-thread.md)
- [What an announce costs after replication](cost-after-replication.md)
- [The way of an announce at level 4](way-of-an-announce.md)
- [The parts of a shard and of a buffer](parts-of-a-shard.md) **Superseded in part** by [parts-of-a-torrent-shard](parts-of-a-torrent-shard.md).
- [A storm on two cores](storm.md)
- [Snapshots that do not hold up a shard](snapshot-stalls.md)
- [Getting the plain ceiling back at feature level 2](plain-ceiling.md)
- [The speed of a backtest](backtest-speed.md)
- [The cost of the staff's and the site's interfaces](other-interfaces.md)
- [Handshakes that yield, and refusal before the cryptography](tls-handshakes.md)
- [What an HTTPS announce waits for](what-https-waits-for.md) **Superseded in part** by [whole-windows](whole-windows.md) and [sizing-for-https](sizing-for-https.md).
- [The cores that HTTPS needs, and its beat](sizing-for-https.md)
- [TLS in a process of its own](tls-process.md) **Superseded in part** by [what-https-waits-for](what-https-waits-for.md).
- [Which library shakes hands](tls-libraries.md)
- [Front-end nodes](front-end-nodes.md)
- [Fifteen nodes, and where their tail comes from](scaling-out.md)
- [The tail at fifteen nodes, traced](tenfold-tail.md)

## Memory and disk

- [The largest site on separate machines](largest-site-on-machines.md)
- [The peak at full size with a node dead](peak-with-a-node-dead.md)
- [When free heap goes back to the system](giving-memory-back.md)
- [Restarts at full size](restarts-at-full-size.md)
- [Restoring the directory](restoring-the-directory.md)
- [A node that returns, and the two that went on](a-returning-node.md)
- [Swarms that change in place](swarms-in-place.md)
- [The account of a client that has just started](brief-beginnings.md)
- [The directory's rows, imports and scrapes](directory-rows.md)
- [What a restart loads, and what stays in memory](restarts.md) **Superseded in part** by [reading-the-log-back](reading-the-log-back.md).
- [Reading the log back](reading-the-log-back.md)
- [The log or a snapshot](the-log-or-a-snapshot.md), for a node that returns
- [Crossing every size threshold in the simulator](tiny-thresholds.md)
- [Peer state: in memory, or in Pebble](peer-state.md)
- [Memory after three days](steady-memory.md)
- [Cold records, and one hot torrent](cold-records.md)
- [Ten million records on two cores](aged-state.md)
- [Packed swarms](packed-swarms.md) **Superseded** by [swarms-in-place](swarms-in-place.md).
- [The memory budget](memory-budget.md)
- [Twenty-five million peers](twenty-five-million-peers.md)
- [How the ledger stores members and verdicts](ledger-storage.md)
- [History in Pebble, sent by log index](archive.md)
- [A buffer for each group before Pebble](archive-by-group.md)
- [From 2.2 GB a day to under 1](disk-a-day.md)
- [Findings for a member shard that is down](outbox-spill.md)
- [Splitting torrent shards while they serve](splitting-shards.md) **Superseded in part** by [unsaved-children](unsaved-children.md).
- [A split's child serves before it is saved](unsaved-children.md)

## Overload, and slow machines

- [Refusing a bounded surplus](bounded-surplus.md)
- [Overload when the cores are full](overload-and-cores.md) **Superseded in part** by [bounded-surplus](bounded-surplus.md).
- [Shedding](overload.md)
- [One member's rate](rate-limit.md)
- [What one member or one witness machine can cost a shard](one-senders-cost.md)
- [Lanes and admission](admission.md)
- [When the network is full](saturated-network.md)
- [A window for each leader](leader-window.md) **Largely superseded** by [admission](admission.md).
- [Throttling connections on a full link](throttling-connections.md) **Largely superseded** by [admission](admission.md).
- [Telling a queue from a route](queue-or-route.md) **Superseded in part** by [shape-and-yield](shape-and-yield.md).
- [Throttling by shape and yield](shape-and-yield.md)
- [A node that is sick but not dead](sick-nodes.md)
- [Healthy nodes that were found sick, and the choked leader](own-work.md)
- [One slow disk, on real machines](slow-disk.md)
- [Work that is overdue](overdue-work.md) **Superseded in part** by [runs-of-batches](runs-of-batches.md).
- [Catching up by runs of batches, and couriers that never stopped](runs-of-batches.md)
- [When a node is ready](readiness.md)
- [Five faults of the announce port](port-faults.md)
- [The PROXY protocol](proxy-protocol.md)
- [A silent proxy, a cut-off node's scraper, and a lapsed rotation](trust-at-the-edges.md)

## Replication and upgrades

- [One event machine for all of a node's Raft groups](replication-host.md)
- [The Raft log: segment files, not Pebble](raft-log.md)
- [Doubt after a restart](doubt-after-restart.md) **Superseded in part** by [recovery-by-a-majority](recovery-by-a-majority.md).
- [Recovery by a majority](recovery-by-a-majority.md)
- [Incarnations](incarnations.md)
- [Old disks, moved disks and the backup](old-disks-and-the-backup.md)
- [A dead voter is suspended](a-dead-voter.md) **Superseded in part** by [one-notion-of-death](one-notion-of-death.md).
- [One notion of a dead voter](one-notion-of-death.md)
- [Replacing a voter](replacing-a-voter.md)
- [Zones and five replicas](zones.md)
- [Losing a provider](losing-a-provider.md)
- [Replicas that stop or differ](comparing-replicas.md)
- [Damage costs only the part that it touched](damage.md)
- [Large commands travel in fragments](large-commands.md)
- [A late attempt at a write undoes nothing](late-attempts.md)
- [Remembering every idempotency key](old-outcomes.md)
- [Writes of several steps](writes-of-several-steps.md)
- [Switching feature levels](feature-levels.md)
- [Keeping level 1 exact while level 2 is built beside it](feature-level-pin.md)
- [A held upgrade](held-upgrade.md)
- [Renames, cloned machines, copied starts and one byte](renames-clones-and-copied-starts.md)

## Backups and restores

- [A consistent backup without stopping](backup.md)
- [A restore is cut by causal time](causal-time.md)
- [A continuous backup, and restoring to a moment](continuous-backup.md)
- [Mending from a backup, and trusting one](mending-and-trusting-backups.md)
- [What the site already has after a restore](repeats-after-a-restore.md)
- [Cursors, counters and sequences that outlive a restore](what-outlives-a-restore.md)
- [Restoring within a node's budget](restoring-within-a-budget.md)
- [Queues and holds in replicated state, and their bounds](queues-and-their-bounds.md)
- [A download across a restore is free](free-across-a-restore.md)

## Counting

- [Counting by proof](counting-by-proof.md)
- [What the axioms prove](counting-rules.md)
- [Sorting a deaf client's readings into runs](counting-by-series.md)
- [A deaf client's plain restarts](plain-histories.md)
- [Counting a relaunch's first announce](first-announces.md)
- [The last nine bugs of counting](counting-ends.md)
- [Where a redirect points](redirects.md)
- [Counting by the tracker id](tracker-id.md) **Superseded in part** by [counting-by-proof](counting-by-proof.md).
- [Deciding who is present apart from the bytes](presence.md)
- [One identity for a hybrid](hybrid-turns.md)
- [A hybrid that is registered as two torrents](unpaired-hybrids.md)
- [aria2 and Transmission 3.00 cannot use a hybrid torrent](hybrids-in-older-clients.md)
- [Tiers that this tracker cannot see](hidden-tiers.md)
- [Where a counter of Transmission's can have begun](origins-of-counters.md)
- [Can a tier overtake its own request?](turns-of-a-tier.md)
- [Courses of Transmission's announcer](courses-of-the-announcer.md)
- [A change of URLs while a reply is under way](edits-amid-replies.md)
- [Three more remedies for deaf Transmissions](deaf-remedies.md)
- [A search over three or more requests](longer-search.md)
- [Counting a script's quick runs](quick-scripts.md)
- [Five stricter rules for the counter, one at a time](five-stricter-rules.md)
- [Small remedies for measured clients](remedies-for-measured-clients.md)
- [Reviewed twins](reviewed-twins.md)
- [Recordings of real clients](recordings.md)
- [What a record carries over](carrying-records-over.md)
- [The switch to the counter that proves](switch-to-level-4.md)
- [Counting exactly once without a sequence number](counting-without-seq.md) **Superseded** by [counting-by-proof](counting-by-proof.md).
- [Counting by value, at feature level 2](counting-by-value.md) **Superseded** by [counting-by-proof](counting-by-proof.md).
- [Totals that were too high under delay or loss](counting-too-high.md) **Superseded** by [counting-by-proof](counting-by-proof.md).
- [Counting a Transmission with several URLs](counting-tiers.md) **Superseded** by [counting-by-proof](counting-by-proof.md).
- [Summing runs without ordering them](counting-runs.md)
- [Placing Transmission's announces by their heads](placing-transmission.md) **Superseded** by [counting-by-proof](counting-by-proof.md).
- [Rules for late requests and second addresses](late-requests.md) **Superseded** by [counting-by-proof](counting-by-proof.md).
- [The 31 failures of the last campaign](campaign-failures.md) **Superseded** by [counting-by-proof](counting-by-proof.md).
- [Attempts and twins for the counter's open bugs](last-counting-attempts.md) **Superseded** by [counting-by-proof](counting-by-proof.md).
- [Ordering quick runs by tickets](counting-by-turns.md) **Withdrawn**.

## Prices and peers

- [What an announce does besides counting bytes](announce-terms.md)
- [Terms belong to bytes](terms-on-bytes.md) **Superseded in part** by [free-across-a-restore](free-across-a-restore.md).
- [Old copies set no price](prices-of-copies.md)
- [Letting bytes name the change that priced them](price-revisions.md)
- [Keeping each download's charge, by the window that priced it](bills-by-window.md)
- [Corrections and repricing](corrections.md) **Superseded in part** by [price-revisions](price-revisions.md).
- [Repricing upload beside other changes](repricing-beside-other-changes.md) **Superseded** by [price-revisions](price-revisions.md).
- [A grant says when its token was bought](dated-purchases.md)
- [Counting download slots without asking every shard](download-slots.md)
- [Peer changes are read from the peer table](peer-changes.md)
- [Harvesting addresses: deposits for peer lists (not taken)](deposits-for-peer-lists.md)

## Windows, scoring and credit

- [Windows, stays and the outbox](windows.md)
- [One rule for gaps, and a model to hold it against](gaps.md) **Superseded in part** by [gaps-by-logged-time](gaps-by-logged-time.md).
- [Placing missing reports by the tracker's time](gaps-by-logged-time.md)
- [A missing report touches every claim that spans it](missing-reports.md)
- [Telling a retried join from another stay's](equal-joins.md)
- [Judging findings in a fixed order](ordered-findings.md) **Superseded in part** by [waiting-for-a-late-shard](waiting-for-a-late-shard.md).
- [Waiting for a torrent shard that is late](waiting-for-a-late-shard.md)
- [Reads wait for the outbox](reads-wait-for-the-outbox.md)
- [Why a median is not enough](median-is-not-enough.md)
- [Median, Huber or biweight](estimators.md)
- [Who gets paid when the books do not balance](credit.md) **Superseded in part** by [scorer-version-2](scorer-version-2.md).
- [The second scorer](scorer-version-2.md)
- [Changing the judge under a live ledger](judge-version-2.md)
- [Pinning version 1 of the scorer and the judge](pinning-version-1.md)
- [Backing keeps its downloader](lots.md)
- [Backing that outlives its bytes, or its rules](late-backing.md)
- [Late backing pays the bytes that it backs](named-releases.md)
- [Pay only after every rival has been heard](rivals.md)
- [Paying inflaters last](inflaters.md)
- [Regulars and the gaps of strangers](regulars.md)
- [Who gets the slack](who-gets-the-slack.md)
- [Free copies by pair](free-copies-by-pair.md)
- [A free download waits for proof](proof-of-possession.md) **Superseded in part** by [own-pieces](own-pieces.md).
- [A free download waits for a piece of its own torrent](own-pieces.md) **Superseded in part** by [proof-records](proof-records.md).
- [One record of each free download's proof](proof-records.md)
- [Paying the honest sooner](paying-the-honest-sooner.md)
- [A bound on excused fakers that failed at level 6](excused-fakers.md)
- [Further attempts at the scorer](attempts-at-the-scorer.md)
- [The limits of estimation, and what was tried on each](limits-of-estimation.md)
- [Fixed neighbours or plain lists in a storm](storm-neighbours.md)
- [A storm's regression alone is thin ground for suspicion](unaudited-suspects.md)
- [Who is suspect](standing.md)

## Witnesses, audits and conviction

- [What may convict](conviction.md)
- [Building the closed audit](closed-audit.md)
- [An order of the bets that nobody can move](order-of-bets.md)
- [Claims that allow no bet](claims-without-a-bet.md)
- [Trials that the member's address called](called-trials.md)
- [Keeping a trial's length from the member's machine](concealed-trials.md)
- [A higher bar beside a ring](patient-bar.md)
- [Convict only on evidence that is secret, the owner's, and can be replayed](owners-evidence.md)
- [Requests that show an owner is active](sightings.md)
- [Where witnesses go](audit-placement.md)
- [What the planner spends on](audit-budget.md)
- [Which piece proves possession](drawn-pieces.md)
- [What a foreseen or early piece proves](partial-proofs.md)
- [Storage audits](storage-audits.md)
- [Who is audited in a storm, and whose word counts](storm-audits.md)
- [Can a storm ask for a piece before it pays?](storm-possession.md)
- [Tours: one witness asks a storm's members for a piece](storm-tours.md)
- [Canaries for ghost leechers](canaries.md)
- [A small peer of our own, which takes each piece from one remote](witness-peer.md)
- [The witness's side of a closed audit](witness-trial.md)
- [The witness's own errors must never look like a lie](witness-errors.md)
- [Running fifty witness machines](witness-fleet.md)
- [Pausing, draining and capping witness machines](fleet-control.md)
- [Trying to beat the verdicts](adversary.md)
- [A second adversary, with version 2's source in view](second-adversary.md)
- [A third adversary: slots, sightings, late backing and storms](third-adversary.md)

## Sites and staff

- [One operation for the API, the console and the command line](api-and-console.md)
- [The change feed sends running totals](change-feed.md)
- [Totals by member and torrent](totals-by-torrent.md)
- [What an import, a proxy and a client mean](moving-in-rules.md)
- [The bridges, and a ratio that waits for its verdict](bridge.md)
- [A bridge for NexusPHP](nexusphp-bridge.md)
- [Which of a site's addresses are the member's own](bridge-addresses.md)
- [One lease for the bridges, and nothing taken from the database's defaults](bridge-lease.md)
- [A table that is being loaded looks like one that was emptied](bridge-removals.md)
- [The bridges against the sites' scheduled jobs](bridges-against-the-sites-jobs.md)
- [Ordering the site's calls and the reconciler's passes](calls-and-passes.md)
- [A UNIT3D site's time zone, stops and immunity](a-sites-zone-and-stops.md)
- [Refusals that members' tools take for a removal](refusal-wording.md)
- [A member's latest announces](latest-announces.md)
- [Shared passkeys and accounts](shared-passkeys.md)
- [Every charge waits for staff](charges-by-staff.md)
- [A form is one decision, and a pardon pays what it showed](a-form-is-one-decision.md)
- [Notices and refused forms in the console](console-forms.md)
- [Old values and undo](undo.md)
- [Webhooks, and rotating the operator's token](webhooks.md)
- [Ending a rotation of the operator's token](ending-a-rotation.md)
- [Addresses, readiness and figures that were false](true-statements.md)
- [Following the operator's pages as written](operator-walk.md)
- [A trial beside the old tracker, and its report](a-trial-that-answers.md)
- [Moving in without silent faults, and leaving](moving-in-and-leaving.md)
- [The cluster's own certificate](own-certificate.md)
- [The cluster's certificate on front-end nodes](certificates-for-front-ends.md)
- [What a member may learn of its held bytes](members-statements.md)
- [Releasing held bytes in bulk](releases-in-bulk.md)
- [Tracing a flood](tracing-floods.md)
- [Three things that were not taken apart](what-stays-in-one-piece.md)
- [Workflows leave package api](workflows-out-of-api.md)

## Tests and promises

- [What the testers of level 7 found, and what they left](testing-level-7.md)
- [A simulator to judge the verdicts by](simulator.md)
- [Light peers that share a plan, and what running them showed](swarm.md)
- [What the fault simulator found](fault-simulator.md)
- [Checking the repairs that the status names](checking-the-repairs.md)
- [What the black-box check found](blackbox.md)
- [A model of the black box](a-model-of-the-black-box.md)
- [One queue for CI, and clusters in virtual time](ci-queue.md)
- [The load of CI's real-time steps](load-in-ci.md) **Superseded** by [ci-queue](ci-queue.md).
- [Whole clusters under the race detector](race-detector-in-ci.md)
- [Why the checks missed the bugs](why-the-checks-missed.md)
- [Do the new tests fail on the release that had the faults?](tests-against-the-release.md)
- [Tests of the open bugs outside counting](tests-of-open-bugs.md)
- [Tests that had weakened since 79328b7](tests-that-had-weakened.md)
- [Fault tests that changed since 79328b7](changed-fault-tests.md)
- [Tests that changed between fcb8111c and level 5](changed-tests-of-level-5.md)
- [How much margin the test of proxies has](margins-of-one-seed.md)
- [Promises that were weakened or dropped](promises-given-back.md)
- [Stated limits, and the promise that each touches](limits-that-break-no-promise.md)
- [The last check of level 4](last-check-of-level-4.md)
- [The last check of 0.7.0](last-check-of-0.7.md)
- [The state of every bug at release 2b0a0042](states.md)

## Measurements of earlier versions

- [Speed at feature level 1](speed-at-level-1.md)
- [Speed when feature level 2 was first complete](speed-before-tuning.md)
- [What feature level 3 cost along the way](cost-of-level-3.md)
- [What feature level 4 cost, before and after the speed work](cost-of-level-4.md)
- [What the fixes of level 5 cost](cost-of-level-5.md)
- [Earlier measurements](earlier-measurements.md)
- [The run at full size, at feature level 2](full-size.md)
- [Runs of the real-byte swarm under feature level 1](swarm-runs.md)
- [Tables behind the evaluation](evaluation-tables.md)
