package main

import (
	"context"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/check"
	"github.com/lanternhold/lanternhold/blackbox/record"
	"github.com/lanternhold/lanternhold/blackbox/workload"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// nemesis breaks a cluster, and keeps the journal of faults.
type nemesis struct {
	*cluster
	faults     []record.Fault
	backup     record.Span
	backupFile string
	// workload is set while record runs it.
	workload *workload.Workload
}

// during journals what happens in breakIt as one fault.
func (n *nemesis) during(fault record.Fault, breakIt func()) {
	fault.From = record.Now()
	breakIt()
	fault.To = record.Now()
	n.faults = append(n.faults, fault)
}

func (n *nemesis) pause(node int, meanwhile func()) {
	n.during(record.Fault{Kind: "pause", Down: []int{node}}, func() {
		n.signal(node, syscall.SIGSTOP)
		defer n.signal(node, syscall.SIGCONT)
		meanwhile()
	})
}

// stutter makes a node sick but not dead, by short pauses.
func (n *nemesis) stutter(node int) {
	n.during(record.Fault{Kind: "stutter"}, func() {
		for range 3 {
			n.signal(node, syscall.SIGSTOP)
			time.Sleep(300 * time.Millisecond)
			n.signal(node, syscall.SIGCONT)
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func (n *nemesis) restart(kind string, whileDown func(), nodes ...int) {
	n.during(record.Fault{Kind: kind, Down: nodes}, func() {
		for _, node := range nodes {
			n.kill(node)
		}
		whileDown()
		for _, node := range nodes {
			n.start(node)
		}
	})
	n.awaitReplicated()
}

// forget is the case that plain Raft gets wrong. A and B acknowledge while C is
// down. A returns with the disk, and B is away. A and C must then serve nothing.
func (n *nemesis) forget(kind string, a, b, c int, disk string) {
	n.during(record.Fault{Kind: kind, Down: []int{a, b, c}}, func() {
		n.kill(c)
		time.Sleep(1500 * time.Millisecond)
		n.kill(a)
		n.kill(b)
		n.swapDisk(a, disk)
		n.during(record.Fault{Kind: kind + " without B", CutOff: []int{a, c}}, func() {
			n.start(a)
			n.start(c)
			time.Sleep(5 * time.Second)
		})
		n.start(b)
	})
	n.awaitReplicated()
}

// backUp takes a backup, which judge restores.
func (n *nemesis) backUp() {
	n.workload.AwaitVerdict()
	n.backupFile, n.backup.From = filepath.Join(n.t.TempDir(), "backup.zip"), record.Now()
	execute(n.t, n.binary, "backup", "--api", n.Nodes[0].APIURL, "--token", n.Token, n.backupFile)
	n.backup.To = record.Now()
}

// record loads the cluster while breakIt runs, and checks the record.
func (n *nemesis) record(size workload.Config, breakIt func()) (*workload.Workload, *record.Record) {
	size.Nodes, size.Token, size.Binary, size.Drain = n.addresses(), n.Token, n.binary, time.Minute
	w, err := workload.Prepare(n.t.Context(), size)
	n.must(err)
	n.workload = w
	load, stop := context.WithCancel(n.t.Context())
	recorded := make(chan *record.Record, 1)
	go func() { recorded <- w.Run(load) }()
	time.Sleep(2 * time.Second)
	breakIt()
	w.AwaitCases()
	stop()

	r := <-recorded
	if !check.Report(n.t.Output(), r, n.faults, 0) {
		n.t.Fail()
	}
	return w, r
}

// judge is record. It then restores the backup that breakIt took, and checks the new cluster.
func (n *nemesis) judge(size workload.Config, breakIt func(), restoreFlags ...string) {
	w, r := n.record(size, breakIt)
	dir := filepath.Join(n.t.TempDir(), "restored")
	execute(n.t, append([]string{n.binary, "restore", "--dir", dir, n.backupFile}, restoreFlags...)...)
	restored := up(n.t, n.binary, dir)
	restored.awaitReplicated()
	if !check.ReportRestore(n.t.Output(), r, n.backup, w.Inspect(n.t.Context(), restored.addresses(), restored.Token)) {
		n.t.Fail()
	}
}

var small = workload.Config{Members: 200, Torrents: 100, Peers: 2000, AnnouncesPerSec: 1000}

func (n *nemesis) breakEveryWay() {
	var oldDisks [2]string
	n.restart("kill", func() { oldDisks[0] = n.copyDisk(0); time.Sleep(time.Second) }, 0)
	n.pause(2, func() { time.Sleep(2 * time.Second) })
	n.stutter(1)
	n.restart("kill all", func() { oldDisks[1] = n.copyDisk(1) }, 0, 1, 2)
	n.restart("empty disk", func() { n.swapDisk(2, n.t.TempDir()) }, 2)
	n.forget("old disk of A", 0, 1, 2, oldDisks[0])
	n.restart("old disk", func() { n.swapDisk(1, oldDisks[1]) }, 1)
	n.backUp()
	n.forget("empty disk of A", 2, 0, 1, n.t.TempDir())
}

func TestPromisesHoldThroughFaults(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := &nemesis{cluster: newCluster(t, build(t))}
	n.serveHTTPS(1)
	size := small
	size.Audits = true
	n.judge(size, n.breakEveryWay)
}
