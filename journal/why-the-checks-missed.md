# Why the checks missed the bugs

It happened to two releases. [The second](#release-79328b7) has the table of the gaps that are left.

## Release 36a7eba

Release 36a7eba passed its fault simulator, its black-box check and 12 million simulated verdicts without an honest conviction. Independent checks then
lost acknowledged bytes, convicted honest members, minted credit and stopped shards. No check had been careless. Each drew its inputs from the same
picture of the world as the code that it checked, so more runs could not have helped.

| check | what it assumed | what lay outside | what it does now |
| --- | --- | --- | --- |
| The simulator of communities | Cheats want credit and use the tools that we imagined. Honest members have no enemies. | Enemies who shape a victim's traffic, stolen passkeys, puppets that report no download, and real tools' rules, such as inflating only when five leechers are shown. | Fifteen scenarios of victims, cheats modelled on public ratio tools, and two rounds of attacks by someone who did not write the rules ([adversary](second-adversary.md)). |
| Its figures | Sums over bytes, among 1,000 members, describe the outcome. | Single honest members who got a tenth of their upload, and the higher bar among 400,000. | Shares for each member, first seeders apart, and `--bar-members`. |
| The counting tests | A peer announces a few dozen times, under one key. | Peers that live for thousands of announces filled the Bloom filter. Real clients keep one key for each address, and resume without `started`. | Histories of up to 5,000 announces from models of real clients ([counting](counting-by-value.md)). |
| The fault simulator | Snapshot files, transfers and the archive are plumbing, and can be faked. A node fails once. | Most storage faults lay in those three, or needed a second failure of one node during its rebuild. | It runs the real code, flips bits, cuts streams and harms the same node twice ([simulator](fault-simulator.md)). |
| The backup test | A file whose checksums pass can be restored. | `verify` and `restore` read history with different code. | They share one reader, and backups are taken while nodes are killed. |
| The black-box check | Witnesses join once and have true clocks. Decisions are sent once. | Witnesses that rejoin, late attempts at a write, and bans that race with announces. | See [the black-box check](blackbox.md). |
| The docs | A stated limit is a known limit. | Several wrong results were written down as limits, and then no test treated them as failures. | A wrong result under default settings is a fault. |

### The same thing happened again

While level 2 was built, the rules again passed their authors' own scenarios, and the second adversary still found six faults in them. Two more habits showed:

- **A checker was loosened to fit the code.** A change to how silent witnesses are given up broke simulator seed 1381, and the first response was to relax the
  checker. The system was at fault. It was fixed and the checker put back, and the changes to other tests were then reviewed by someone who had not made them.
- **A test of text is no test of the command.** A restore told the operator to run `policy set --moving-in=false`, which does not exist. The tests ended the move through
  the API. Comparing every command in the docs with `--help` found it.

What worked was a different author, a real client, or the real code in place of a fake. More seeds of the same workload found little.

## Release 79328b7

Its rules passed 10,000 simulator seeds, and it passed every black-box check. Testers then showed 104 bugs, and more in the fixes. The checks counted cases and rejected doctored
records, so they judged well what they were sent. The causes in [bugs](bugs) say what was never sent. These groups are by reading, and a bug may fit several.

| what the checks assumed | what lay outside | examples |
| --- | --- | --- |
| Clients behave as the manual's exact cases do. The workload was written from that list, so each stated limit was also a request that nobody sent. | Stock clients with two URLs, a late `started` with bytes, a new peer id, a restart under one key | F7 to F10, F29, K3 |
| The other side waits for its answer, and asks for little. | A hang-up, idle connections, a nested hello, a huge report or reply | F13, F19, F50, F51, F56, F76, F78 |
| A write is one step. Only bans, pardons and disablings were repeated, and within seconds. | A name, a balance or a change to the roster, with a fault or a late attempt between the steps | F5, F6, F86, F90 |
| A fault is a short kill or pause of one of three nodes, each of which holds every shard. | A pause past the grace, one shard down beside healthy ones, an empty voter beside an old disk, a node that is added or removed | F2, F11, F46, F59, F66, F70, F73, F74 |
| Features are used one at a time, with default settings that never change. | A multiplier with late backing, a shorter interval, a backup on a full disk, a restore with a bridge or a second restore | F4, F14, F44, F61, F68, F82 to F84 |
| Totals and verdicts are the answers that matter. | Peer lists, seeding time, snatches, tokens, exports, the console's sentences | F25, F28, F30 to F39, F75, F101 to F103 |
| A rule is right if sums over a simulated community are. Its author also wrote the cheats. | The single member that a rule wrongs, and a neighbour or decoy that aims at it | F1, F15 to F18, F26, F41, F49 |
| A site is a set of quiet tables in UTC. | The site's own calls during a pass, summer time, one row that the database refuses | F21, F22, F80, F96, F104 |
| Libraries and operators do the expected thing. | Octal numbers, a repeated flag, Pebble's silence about a short table or a damaged last log | F24, F53, F64, F72, F99 |

Three habits made it worse.

- **An excuse was wider than its reason.** A kept connection may break after a restart, so every broken connection passed. The hour-ahead witness failed the control, so it was left out, and that was K66.
- **Faults hid each other.** A node is excused for 10 s after it was down, and the quick test strikes every few seconds. Little of its time could show a healthy node failing.
- **A limit was tried on one seed, or on a sum.** That went on at level 3. Cheats that cannot be dialled kept 35% of their fake bytes two seeds further on, while all cheats together kept under 1%. The fixes also [weakened tests](tests-that-had-weakened.md).

### What the black-box check has gained

`go test ./blackbox -run Membership -binary OLD` failed on 79328b7 in three runs of three, each time for all four of these reasons.

| new request or rule | check that fails | violations in each run | bug |
| --- | --- | --- | --- |
| Clients hang up, and a healthy node may break no connection | a running node breaks no connection | 54, 104, 33 | F13 |
| Restarts under one key | totals equal what was acknowledged | 8, 11, 11 members | K3 |
| Late attempts at a change of name and multiplier | a write takes effect whole, and once | 5, 2, 3 | F6 |
| Witnesses whose clocks are ahead are judged | complete reports give other verdicts | 1, 2, 2 | K66 |

The 13 s pause and the changes of membership were not seen to catch anything there. F11's old announces need a restart to overtake them, and F5 needs the roster's majority down.
On the new code the check found no bug. It adds about 38 s, and passed three times running on two busy cores.

One guess was wrong. The first rule ended a node's excuse when its new process was spawned, and 27 connections broke 100 ms later. By reading, the killed node's TLS process holds the port
until it notices. The excuse therefore lasts until the new process first answers, and 10 s at most.

### The gaps in the tests

| gap | closed | left, and whether one machine could close it |
| --- | --- | --- |
| K74: no passing run on separate machines | On one machine the check passes with three and five nodes, HTTPS, upgrades, a spill and a bridge. A tester's own checker passed twice with five nodes in network namespaces, once with disk faults, but without the requests that set off open bugs. | **It cannot.** Real links, disks and clocks that differ, and 20,000 announces a second, need separate machines. |
| K75: requests and faults that the black-box check lacks | Hang-ups, restarts under one key with and without the `tracker id`, late writes of several steps, a long pause with its rebuild, five nodes, adding, draining and removing one, and a clock 200 ms ahead | It could, and this was not reached: the witness program, revocations, expiry, vouching, overload, several URLs and deadlines. It still trusts replay's comparison, and no client uses the added node. |
| K76: excuses | A broken connection fails unless its node was down. Clocks that are ahead are judged, but for over 2 s below level 3. Half of a site's uploaders must be paid. A node that is journaled as sick must answer in 10 s, which a doctored record tests. | No run with a lossy or choked link was repeated under that rule. One machine could. |
| K77: tests that pass on their own seed | A flag runs them [on other seeds](limits-of-estimation.md#k77-the-tests-of-one-seed-do-not-hold-on-others). The floors on convictions held on all, and the limit that fails has a known-bug test. | Cheats that cannot be dialled [are paid](bugs/cheats-that-cannot-be-dialled-are-paid.md), and a storm's floor of 93% holds on two seeds of three. |
| K78: lowered floors | They [break no promise](limits-of-estimation.md#k78-the-floors-that-were-lowered). | The floors of 70% and 95% stand, and so do the eased tests of level 1. |
| K79: seven tests never seen to fail on 36a7eba | [Each fails](tests-against-the-release.md#what-it-found) with its fix taken out of today's code. | They still cannot run on that release. |
| K80: the bound's test passes without the slots | [A second test fails without them](bugs/K80-bound-test-passes-without-slots.md). | Giving up slots, the bounds on memory and the conversion from version 1 still rest mostly on reading. |
| K81: no real site | The bridges' tests also run on MySQL 8. Both kinds of site move in with 100,000 peers and catch up with a burst. | No site's PHP was run, nor a ten-minute storm through a bridge, and the black-box check has only UNIT3D. One machine could do all three. |
| K82: container, units and alerts | Once, by hand: Prometheus 2.42's `promtool check rules` accepts all 25 alerts, and `systemd-analyze verify` misses only the installed binary. | No alert was made to fire, and PeerBanHelper was not run. The container and the units' sandbox need a container engine and a running systemd. |
| K83: tests behind flags | CI runs `-spill`, `-pause 45s`, `-awkward`, `-unconnectable` and `-bridge-members`. The choked link passed 40 more seeds. | The cause of its one reported failure is unknown. The simulator still has no ports, TLS, threads, spills or slow reads. |
| K84: old figures | One table, since replaced, compared credit at level 3 with the old ones. | Faults on followers need separate machines to be timed. Further ratio tools with real bytes were not reached. |
| K85: beliefs about libraries | The versions of raft and Pebble are those that [were read](library-assumptions.md), and of the two beliefs that guard data, the simulator's power cuts test one and `TestCrashLeavesTheArchiveAtItsMark` the other. | **No test can** make them promises. They must be read again at each upgrade. |
