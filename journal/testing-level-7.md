# What the testers of level 7 found, and what they left

Three testers tried 0.7.0: the core with the record checker, the clients and bridges, and the operator's tools. Further ones read the fixes, and tried to break those. Their finds are the L numbers in [`bugs/`](bugs).

These finds were faults of the fixes themselves: L22 (from J14), L23 (from J24), L26 (from J34), L27 and L29 (from J2), L28 (from the record of proofs), L31 (from the example's fixes) and L32 (from L10). L24, L25 and L30 were what a fix had left. Each fix had passed its own test and the script that first showed its bug.

## Their scripts

- [`testers-scripts-for-level-7.patch`](patches/testers-scripts-for-level-7.patch) creates a folder for each tester. The scripts build on the earlier testers' helpers, which they do not repeat: `operator` and `storage` need `rig.py` and `world.py` of round 8's operator beside them, and the `send` and `ports` that `more.py` names.
- [`record-checker-for-level-7.patch`](patches/record-checker-for-level-7.patch) applies to a copy of round 8's record checker.

## Leads that nobody has shown

These come from reading, unless they say otherwise.

**Counting**

- `go test ./internal/core/torrent -oracle-seed 777000 -oracle-histories 12000` draws a Transmission 4 without `tracker id`s whose total is too high. So does 0.7.0.
- `MergeClaim` mixes the `left` of a flooding member's peers. Its effect on the record of proofs and on own transfers is untried.

**Credit**

All of these were reproduced, and are now L28 and L37 to L41.

**Bridges**

- Emptying the members' table with `TRUNCATE` and refilling it slowly makes the bridge exit, where 0.7.0 waited. That showed twice on real processes, and is perhaps right, since a newcomer could get a used id meanwhile.
- After a restore under `hold`, the allowance may pay another torrent than before, and L10's fix would then pay both. Those are different bytes, each is paid once, and the excess is at most one allowance.
- A fresh snatch during a gap's catch-up may be dated a week back.
- The example exits for a member with totals that only the tracker has. It says what to do.

**Backups and the status**

- `Outbox.Discard` in a salvage drops findings that the member shard has not had, and `--allow-gaps` may lose shelved ones.
- A restore of a backup that is over three days old may judge its inbox without waiting for any shard.
- A delivery that skips a member shard which it has given up on returns no error, so the status may never name that step.
- Two single failures of a step that are hours apart, with no try between, count as a lasting one.

## What the fixes left, without a test that shows it

- `replaceLog` leaves a child shard's files on the disk.
- A site west of UTC gets UTC until a member visits, and leech time is missed while no bridge runs (S40).
- The feed cannot tell apart two clusters that both had members before level 7 (J52).
- A lone node that has lost its disk is still told to start a backup, below its repair (J37).
- With J21's script a node peaks at 582 MiB, over its budget of 512.

## Not tried

- Restores in the simulator.
- The bridges' tester only read the fixes of the lock order, MyISAM, Redis, swapped passkeys, hit-and-runs, time zones, spent tokens and the watcher.
- Expiry of held bytes after real days, and wrong clocks on front-end nodes, followers and certificates.
- The checker's profiles `three`, `replicas`, `zones`, `wild`, `overload`, `shards` and `witnesses`.
- qBittorrent and Deluge, real clients under an HTTPS overload, and a restore in the middle of `bridge leave`.
- J5, J6, J19 and J20 to J22 were only read by a tester who had not written them. Nobody but their author has tried the console's fixes, or S8, J36, J39 and J40.

## Changed tests

A tester who wrote none of them judged each. Most are as strict as before. These are not, or were doubted:

- `snapshot_transfers_test.go` runs at levels 6 and 7, which both send files. So the packed transfer meets cuts and deaths only in the simulator.
- The replica's model no longer has the swap of level 6. Two new tests pin what that level does not send, and the held upgrade in `.ci/run` runs beside the real 0.7.0.
- The tight simulator looks for gaps in a node's logs, where it first counted damaged replicas. It would miss one that is given up for its snapshot.
- `TestGhostsSeedersArePaid` and the case `ring-known` pooled several seeds in place of one. They are again as in 0.7.0: see [the record of proofs](proof-records.md).

## After the work on speed

One tester read the changes for [the peak](peak-with-a-node-dead.md), and ran them for 25 minutes on five cores. It found L42 by reading, and no bug that repeated.
An upgrade from 0.7.0 under load passed, with emptied disks and kills amid imported tables, and so did 43,000 odd requests on kept connections and the checker's `splits`.
[`testers-scripts-for-the-peak.patch`](patches/testers-scripts-for-the-peak.patch) has its two scripts, and the recorder that watched the separate machines.

**Seen once**

- The checker's `three` with restores failed on three starved cores (seed 1228, bc248593). It was not run again.
  - An invented free download was paid all its 64 MiB as `ProofUnasked`, although witnesses had dialled in vain 14 times. Perhaps a lapse of over 5 s sets `Hindered`, and `recordFailures` then voids the whole request. 32 cases under pauses of 7 s did not repeat it.
  - Three restores of one file paid 27 of 4,651 members differently, by up to 3.5%. That fits the known issue on priors, but had no control.
  - A reboot beside a suspended node recovered late. On five cores it was on time.
- During an upgrade, a node that had just handed a shard to 0.7.0 logged `finalize: malformed encoding: bad boolean`. The query's `DueRequest.Part` is sent at any level.
- While an empty disk was filled at full size, beside a sender whose host took a core, announces had a p99 of 8 s and members' reads failed. A stream leaves the lane after 28 s, and a sender now runs up to four.
- One torrent of 200,000 peers had 8,124 announces refused at 50,000 a second in one run of three, and none at 60,000.
- J10's script failed once with 15 scripts on four cores, and passed three times with less load.

**Not tried by a tester**

- The fixes of L28 and L33 to L41, J38, J56, S12 and the console. The bound of 10 GiB on unasked downloads no longer limits what they back in a swarm with eight proved ones.
- A full disk or a power cut while a table is imported. A learner that dies between its snapshot and its first entries, and a disk that is emptied just after a split.
- A split, a backup or a mend that begins during a spread save. Recovery from a full disk, now that compactions are slower.
- Imports and releases on nodes that are 90% busy, which propose about 18 commands a second and have no deadline.
- Brief ticks, across the switch to level 7 and changes of leader. The fault simulator sends none.
- A kept connection's return to the loop at the limit of descriptors, and HTTPS under the short thread slice.
- A rebuild after many peers have expired since the last snapshot. It took 22 s in place of 5.

**Changed tests**

- `timetable_test.go` replaced `pace_test.go`, whose rests are gone. It is weaker, since it no longer draws 200 loads.
- The tester found the port's churn test and `release_test.go` as strict as before.
- Nobody judged the three tests of `bridge_restore_test.go` that now restore twice (74c4e3cc), nor c0c76eb9 and 2da6d185.
