package main

import (
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/check"
	"github.com/lanternhold/lanternhold/blackbox/record"
	"github.com/lanternhold/lanternhold/blackbox/workload"
)

var moments = flag.Int("moments", 0, "restore a continuous backup to so many random moments")

// follower is a process of `backup --follow`.
type follower struct {
	*cluster
	dest, identity string
	command        []string
	pid            int
}

func (c *cluster) follow() *follower {
	f := &follower{cluster: c, dest: c.t.TempDir(), identity: filepath.Join(c.t.TempDir(), "key")}
	recipient, err := exec.Command(c.binary, "keygen", f.identity).Output()
	c.must(err)
	// This retention outlasts the test, and asks for a base every minute.
	f.command = []string{c.binary, "backup", "--follow", f.dest, "--recipient", strings.TrimSpace(string(recipient)), "--retention", "4m", "--token", c.Token}
	for _, node := range c.Nodes {
		f.command = append(f.command, "--api", node.APIURL)
	}
	f.pid = c.spawn(syscall.SIGKILL, f.command...)
	f.awaitPresent()
	return f
}

func (f *follower) awaitPresent() {
	now := time.Now()
	f.await("the backup to reach the present", func() bool {
		return slices.ContainsFunc(f.periods(), func(p period) bool { return p.To.After(now) })
	})
}

func (f *follower) crash() {
	f.killProcess(f.pid)
	f.pid = f.spawn(syscall.SIGKILL, f.command...)
}

type period struct{ From, To time.Time }

// periods returns none unless the backup is sound.
func (f *follower) periods() []period {
	var summary struct{ Restorable []period }
	if output, err := exec.Command(f.binary, "verify", f.dest, "--identity", f.identity, "--json").Output(); err == nil {
		f.must(json.Unmarshal(output, &summary))
	}
	return summary.Restorable
}

func TestRestoresToRandomMomentsUnderFaults(t *testing.T) {
	if *moments == 0 {
		t.Skip("it needs -moments N")
	}
	n := &nemesis{cluster: newCluster(t, build(t))}
	var f *follower
	w, r := n.record(small, func() {
		n.workload.AwaitVerdict()
		f = n.follow()
		n.restart("kill", f.crash, 1)
		n.pause(0, func() { time.Sleep(5 * time.Second) })
		f.crash()
		n.breakEveryWay()
		f.awaitPresent()
		n.killProcess(f.pid)
	})
	f.restoreToMoments(w, r)
}

func (f *follower) restoreToMoments(w *workload.Workload, r *record.Record) {
	t := f.t
	periods, random := f.periods(), rand.New(rand.NewPCG(1, 1))
	if t.Logf("the backup covers %v", periods); len(periods) == 0 {
		t.Fatal("the backup is not sound")
	}
	for i := range *moments {
		p, share := periods[i%len(periods)], (float64(i)+random.Float64())/float64(*moments)
		moment := p.From.Add(time.Duration(share * float64(p.To.Sub(p.From)))).Truncate(time.Millisecond)
		t.Run(moment.Format("15:04:05.000"), func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "restored")
			execute(t, f.binary, "restore", f.dest, "--identity", f.identity, "--until", moment.Format(time.RFC3339Nano), "--dir", dir)
			restored := up(t, f.binary, dir)
			restored.awaitReplicated()
			at := record.Time(moment.UnixMicro())
			if !check.ReportRestore(t.Output(), r, record.Span{From: at, To: at.Add(time.Millisecond)}, w.Inspect(t.Context(), restored.addresses(), restored.Token)) {
				t.Fail()
			}
		})
	}
}
