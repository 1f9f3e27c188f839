// Blackbox checks a running Lanternhold cluster against its promises, from outside.
// It shares no code with the product. docs/testing.md describes the method.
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
