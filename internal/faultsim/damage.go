package faultsim

import (
	"errors"
	"io"
	"path"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// spoil flips a bit in one of a folder's files, or makes a sector of it unreadable.
func (n *node) spoil(folder string) {
	w, dir := n.world, path.Join(dataPath, "store", folder)
	names, _ := n.disk.List(dir) // a new disk has nothing to spoil
	slices.Sort(names)
	names = slices.DeleteFunc(names, func(name string) bool {
		info, err := n.disk.Stat(path.Join(dir, name))
		return err != nil || info.IsDir() || info.Size() < int64(len(badSector))
	})
	if len(names) == 0 {
		return
	}
	name := path.Join(dir, pick(w, names))
	file, err := n.disk.MemFS.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		w.must(err)
		return
	}
	data, err := io.ReadAll(file)
	at := w.random.IntN(len(data) - len(badSector) + 1)
	change, kind := []byte{data[at] ^ 1<<w.random.IntN(8)}, "bits_flipped"
	if w.chance(40) {
		change, kind = badSector, "sectors_lost"
	}
	w.note(kind, n.id, name, at)
	_, writeErr := file.WriteAt(change, int64(at))
	w.must(errors.Join(err, writeErr, file.Sync(), file.Close()))
}

// cutLog takes away the end of the last log file, from within its first frame.
func (n *node) cutLog() {
	w, dir := n.world, path.Join(dataPath, "store", "log")
	names, _ := n.disk.List(dir) // a new disk has no log
	names = slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != ".log" })
	if len(names) == 0 {
		return
	}
	name := path.Join(dir, slices.Max(names))
	file, err := n.disk.MemFS.Open(name)
	if err != nil {
		w.must(err)
		return
	}
	data, err := io.ReadAll(file)
	w.must(errors.Join(err, file.Close()))
	data = data[:pick(w, []int{0, min(len(data), 32), min(len(data), 41)})]
	w.note("logs_cut", n.id, name, len(data))
	if file, err = n.disk.Create(name, vfs.WriteCategoryUnspecified); err == nil {
		_, err = file.Write(data)
		err = errors.Join(err, file.Sync(), file.Close())
	}
	w.must(err)
}

// scrub reports whether the archive is sound. If not, the process's next turn replaces it.
func (p *process) scrub() bool {
	return p.store.Scrub(io.Discard, func() time.Time { return time.UnixMilli(p.world.unixMs()) }) == nil
}

// surface ends a fault that did damage. A restart finds what nothing has before, except
// in the archive, which is scrubbed before the loss counts as mended.
func (t *task) surface(n *node) {
	t.outage()
	n.kill()
	n.start()
	t.harmedAt = t.now
	t.unfinished--
}

func damageFile(t *task, n *node) {
	if t.harm(n) {
		t.unfinished++
		n.spoil(pick(t.world, []string{".", "log", "snapshots", "snapshots", "archive", "archive", "archive"}))
		t.surface(n)
	}
}

// damageDuringRebuild is old damage in one node's archive that comes to light while
// another node is rebuilt. The third must hold all history by then, so that every
// block has a sound copy.
func damageDuringRebuild(t *task, n *node) {
	if t.harmed != nil || !t.whole() || !t.harm(n) {
		return
	}
	t.repeatable = false
	t.unfinished++
	n.kill()
	n.disk = newDisk()
	t.note("disks_wiped", n.id)
	other := pick(t.world, t.members())
	if t.othersCatchUp(n) && other != n {
		t.note("damage_during_rebuilds", other.id)
		other.spoil("archive")
	}
	n.start()
	t.surface(other)
}

// othersCatchUp waits until the replicas on all other nodes have what is committed now.
func (t *task) othersCatchUp(n *node) bool {
	for _, group := range t.layout.Groups() {
		for _, other := range t.members() {
			if other == n || other.process != nil && !other.holds(group) {
				continue
			}
			if _, err := t.via(other).request(group, replica.Barrier, nil); err != nil {
				return false
			}
		}
	}
	return true
}

// holds also reports true if the node has not heard of the group yet.
func (n *node) holds(group fsm.Group) bool {
	i := slices.Index(n.process.host.Layout().Groups(), group)
	return i < 0 || slices.ContainsFunc(n.process.host.Status().Groups[i].Replicas, func(m replica.MemberStatus) bool { return m.Node == n.id })
}

// flakyReads is no loss, so it may strike any number of nodes at once.
func flakyReads(t *task, n *node) {
	d := n.disk
	t.note("flaky_disks", n.id)
	d.flaky = true
	crash(t, n)
	t.outage()
	d.flaky = false
}
