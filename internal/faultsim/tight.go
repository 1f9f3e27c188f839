package faultsim

import (
	"errors"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// tightness makes a short run behave as a large state does. It is zero in other runs.
type tightness struct {
	// segmentBytes is the size of the log's files.
	segmentBytes int
	// saveDelayMax is the longest that a snapshot takes besides. Logs outgrow memory meanwhile.
	saveDelayMax time.Duration
	// pausePercent is how often a machine stops where it can; see executor.go.
	pausePercent int
}

// RunTight is Run with short logs in small files, slow snapshots, and machines that pause in mid-command.
// Half of the runs split. Files are also spoilt under running nodes.
func RunTight(seed uint64, options Options) (counts map[string]uint64, err error) {
	random := rand.New(rand.NewPCG(seed, 9))
	drawn := drawShape(random, levelSwitch{})
	drawn.snapshotAfterBytes = 128 << random.IntN(5)
	drawn.tightness = tightness{
		segmentBytes: 1 << (10 + random.IntN(5)),
		saveDelayMax: []time.Duration{0, 100 * time.Millisecond, 400 * time.Millisecond}[random.IntN(3)],
		pausePercent: []int{0, 3, 30}[random.IntN(3)],
	}
	extra := []fault{spoilUnderANode, spoilUnderANode}
	if random.IntN(2) == 0 {
		drawn.addSplits(random)
		extra = append(extra, changePlacesInASplit, changePlacesInASplit)
	}
	options.SnapshotFiles = true
	return runShape(random, drawn, options, extra...)
}

// spoilUnderANode cuts or removes a file, which the running node must replace. Once its
// status shows no damage, it must lose nothing by a restart.
func spoilUnderANode(t *task, n *node) {
	p := n.process
	if p == nil || p.paused || n.diskFull || p.store.InMemory || t.harmed != nil || !t.harm(n) {
		return
	}
	t.unfinished, t.repeatable = t.unfinished+1, false
	defer func() { t.harmedAt, t.unfinished = t.now, t.unfinished-1 }()
	n.cutOrRemove(pick(t.world, []string{"log", "log", "log", "snapshots"}))
	tell, err := p.store.MendFiles()
	t.must(err)
	told := false
	p.enqueue(func() {
		tell(p.host)
		told = true
	})
	for end := t.now + outageMax; !p.dead && t.now < end && (!told || p.admitsDamage()); {
		t.sleep(5 * time.Millisecond)
	}
	var counted []replica.GroupStatus
	if !p.dead && told && !p.admitsDamage() && !n.diskFull {
		counted = slices.DeleteFunc(p.host.Status().Groups, func(g replica.GroupStatus) bool {
			return !slices.ContainsFunc(g.Replicas, func(r replica.MemberStatus) bool { return r.Node == n.id }) // It has just been removed.
		})
	}
	n.kill() // A start finds whatever is still damaged.
	if n.start(); counted == nil || n.process == nil {
		return
	}
	t.note("restarts_after_mending", n.id)
	hasGap := func(g replica.GroupStatus) bool {
		saved := n.process.store.Boot.Saved[g.Group]
		if saved == nil {
			return false
		}
		log, err := saved.Kept()
		return err != nil || log != nil && log.Gap != nil
	}
	if n.process.dir.SetAsides.Load() > 0 || slices.ContainsFunc(counted, hasGap) {
		t.fail(durability, "node %d said that it had mended its files, and a restart finds them damaged", n.id)
	}
}

func (p *process) admitsDamage() bool {
	return slices.ContainsFunc(p.host.Status().Groups, func(g replica.GroupStatus) bool {
		return slices.ContainsFunc(g.Replicas, func(r replica.MemberStatus) bool { return r.Node == p.id && r.Damaged })
	})
}

func (n *node) cutOrRemove(folder string) {
	w, dir := n.world, path.Join(dataPath, "store", folder)
	names, _ := n.disk.List(dir) // a new disk has no snapshots
	names = slices.DeleteFunc(names, func(name string) bool { return folder != "log" && path.Ext(name) != ".snap" })
	if slices.Sort(names); len(names) == 0 {
		return
	}
	name := path.Join(dir, pick(w, names))
	w.note("files_spoilt_under_nodes", n.id, name)
	if folder == "log" && w.chance(50) { // A snapshot that is missing counts as pruned too early.
		w.must(n.disk.Remove(name))
		return
	}
	file, err := n.disk.MemFS.Open(name)
	if err != nil {
		w.must(err)
		return
	}
	data, err := io.ReadAll(file)
	w.must(errors.Join(err, file.Close()))
	// The new file is none that the node has open, so it is cut where the node must notice.
	if file, err = n.disk.Create(name, vfs.WriteCategoryUnspecified); err == nil {
		_, err = file.Write(data[:min(len(data)/2, w.random.IntN(32))])
		err = errors.Join(err, file.Sync(), file.Close())
	}
	w.must(err)
}

// changePlacesInASplit has a node that is far behind return just as another dies in a split. If nothing
// else has happened, the two that are left must serve both halves.
func changePlacesInASplit(t *task, behind *node) {
	if !t.upgraded() || len(t.nodes) > 3 || t.layout.TorrentShards >= t.splitsUpTo {
		return
	}
	t.calmUntil = t.now + 4*outageMax
	defer func() { t.calmUntil = 0 }()
	if !t.await(outageMax, func() bool { return t.faultsUnderWay == 1 && t.harmed == nil && t.whole() }) {
		return
	}
	behind.kill()
	defer behind.start()
	t.sleep(t.between(time.Second, 2*time.Second)) // which is less than any deadAfter
	splits := t.layout.Splits
	t.spawn((*task).askForSplit)
	for end := t.now + outageMax; t.layout.Splits == splits; t.sleep(500 * time.Microsecond) {
		if t.now > end {
			return
		}
	}
	dies := pick(t.world, t.except(behind))
	t.note("places_changed_in_splits", behind.id, dies.id)
	dies.kill()
	defer dies.start()
	behind.start()
	parent, child := t.layout.Sides(t.layout.Splits)
	led := func(group fsm.Group) bool {
		return slices.ContainsFunc(t.except(dies), func(n *node) bool { return n.process.host.Leads(group) })
	}
	if !t.await(2*outageMax, func() bool { return led(parent) && led(child) }) {
		t.fail(progress, "%v or %v has no leader beside a living majority\n%s", parent, child, t.describe())
	}
}
