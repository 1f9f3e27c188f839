// Blackbox checks a running Lanternhold cluster against its promises, from outside.
// It shares no code with the product. docs/testing.md describes the method.
//
// # Scenarios
//
// Each is run by go test ./blackbox -v with these flags.
//
//   - -run RandomMoments -moments 4: Follows a cluster with a continuous backup through the faults of
//     HoldThroughFaults, and kills the follower twice. It restores four random moments, and checks each against the
//     record. A second run does the same through splits.
//   - -run HoldThroughFaults: Runs three nodes, one over HTTPS, at 1,000 announces a second through kills, pauses
//     and lost disks, until closed audits convict. It restores a backup taken meanwhile.
//   - -run ThroughSplits: Splits one torrent shard into sixteen through kills and a lost disk, and restores a
//     backup taken meanwhile into more member shards.
//   - -run Membership: Runs five nodes, adds a sixth, drains it while another is paused for 13 s, and removes it.
//     With -run Membership -pause 45s the paused node's replicas must be rebuilt elsewhere.
//   - -run Upgrade -previous OLD_BINARY: First upgrades from the last release, node by node and with one step back,
//     or from an earlier one with all nodes stopped. From feature level 3, a convict must be referred and convicted anew.
//   - -run LastRelease -previous OLD_BINARY: Holds an upgrade through snapshots, rebuilds and a backup, and goes
//     back to the last release. It then switches, and a conviction must stand.
//   - -run Bridged -tags debian: Kills nodes, two UNIT3D bridges and MariaDB. The site's totals must end equal to
//     the ledger's.
//   - -run Rebuild -rebuilds 100: Kills a wiped node during its rebuild, 100 times. No gap in acknowledgements may
//     pass 2 s.
//   - -run Zones -zones: Cuts off and destroys zones, destroys two of five replicas twice, and changes zones and
//     replicas under load. With root the zones are network namespaces 30 ms apart, and otherwise a silent zone is
//     paused.
//   - -run Outlive: Keeps one of three nodes dead while the others reboot, one of them with an old disk. It then
//     kills a second, brings the first back, and runs the commands that the status gives.
//   - -run Spill -spill: Keeps a member shard down until findings for it have moved to the archive.
//
// # Running it on separate machines
//
// Install a new cluster with --window 20s --interval 20s, on machines that you can spare. On one more:
//
//	go build -o check ./blackbox
//	./check run record --announce A:7001,B:7001,C:7001 --api A:7002,B:7002,C:7002 --token "$(cat kit/token)" --authority cert.pem
//	./check check record faults.jsonl
//
// Leave out --authority for plain HTTP. For a bridge, fill a UNIT3D database from ./check rows, and add --database.
// For an upgrade, add --upgrades. Break the cluster while run runs, mend it, and interrupt run once.
// blackbox/break.sh breaks a node's process, disk or clock, and journals that. Journal other faults likewise, in
// Unix microseconds:
//
//	{"kind": "partition", "from": 1799110813648000, "to": 1799110816653000, "down": [], "cut_off": [0], "sick": []}
//
// Nodes are numbered from 0. One in down is excused from answering until 10 s after the fault, and one in cut_off
// must serve nothing during it. While one is sick, some node must stay ready. A connection may break only if its
// node was down since it was made.
package main
