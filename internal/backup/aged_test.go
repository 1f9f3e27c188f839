package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	agedTorrents = 40
	// crowd is how many members trade on torrent 0. Their findings fill more than one spill for each member shard.
	crowd = outbox.SpillFindingsMin * 9 / 4
)

// aged is a cluster that has expired swarms, ended peers, an erased member and undelivered spills.
type aged struct{ *splitting }

func agedHash(n int) model.InfoHash { return model.InfoHash{byte(n), 1} }

// newAged splits its shards so many times, and then deletes some torrents and uploads half of those again.
func newAged(t *testing.T, splits int) aged {
	a := aged{&splitting{followed: newFollowed(t, 1, time.Hour), layout: layout, idle: true}}
	a.follower.Source = a.splitting
	must(t, directory.ChangeRules.Do(a, a.act(), &directory.RulesChange{Level2Rules: directory.Level2Rules{TransferFeed: new(true)}}))
	for _, shard := range shardsInOrder(layout) {
		must(t, pipeline.SetPolicy(a, shard, new(a.directory().Policy())))
	}
	for n := range agedTorrents {
		a.registerTorrent(n)
	}
	// Each swarm expires twice. Its third life leaves ended peers.
	for life, idle := range []time.Duration{24 * time.Hour, 24 * time.Hour, time.Minute} {
		for step, event := range []model.Event{model.EventStarted, model.EventNone, model.EventStopped} {
			for n := range agedTorrents {
				moved := int64(min(step, 1)) << 20
				a.send(n, model.Announce{Member: model.MemberID(1 + n%members), PeerID: model.PeerID(fmt.Appendf(nil, "-qB5010-seeder%06d", life)), Event: event, Uploaded: moved})
				a.send(n, model.Announce{Member: model.MemberID(1 + (n+1+life)%members), PeerID: model.PeerID(fmt.Appendf(nil, "-qB5010-leecher%05d", life)), Event: event, Downloaded: moved, Left: 1<<20 - moved})
			}
			a.pass(1, time.Minute, true)
		}
		a.pass(80, idle, true)
	}
	for step := range int64(2) {
		for member := model.MemberID(1); member <= crowd; member++ {
			a.send(0, model.Announce{Member: member, PeerID: model.PeerID{3}, Uploaded: step << 10, Downloaded: step << 10, Left: 1<<20 - step<<10})
		}
		a.pass(1, time.Minute, true)
	}
	a.pass(10, time.Minute, false)
	for _, shard := range layout.TorrentGroups() {
		_, err := torrent.EraseMember.Call(a, shard, new(model.MemberID(3)))
		must(t, err)
		for _, destination := range layout.MemberGroups() {
			_, err = torrent.Spill.Call(a, shard, &outbox.Cursor{Destination: destination})
			must(t, err)
		}
	}
	for range splits {
		a.split()
	}
	for n := 1; n <= agedTorrents/2; n++ {
		must(t, directory.DeleteTorrent.Do(a, a.act(), &directory.Deletion{InfoHash: agedHash(n)}))
		must(t, pipeline.Unlist(a, a.directory(), a.layout.TorrentGroup(agedHash(n)), new(model.UnlistingNumber)))
		if n%2 == 0 {
			a.registerTorrent(n)
		}
	}
	return a
}

func (a aged) registerTorrent(n int) {
	must(a.t, directory.Import(a, a.act(), &directory.Rows{Torrents: []directory.TorrentRow{{InfoHash: agedHash(n), Size: 1 << 20, PieceLength: 1 << 14}}}))
}

// send takes no time.
func (a aged) send(torrentNumber int, announce model.Announce) {
	nowMs := a.nowMs
	announce.InfoHash, announce.Terms = agedHash(torrentNumber), model.Terms{Size: 1 << 20, PieceLength: 1 << 14, UpPercent: 100, DownPercent: 100}
	announce.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(announce.Member >> 8), byte(announce.Member), 1}), 6881)
	a.announce(&announce)
	a.nowMs = nowMs
}

func (a aged) pass(steps int, step time.Duration, delivering bool) {
	for range steps {
		a.nowMs += step.Milliseconds()
		for _, shard := range layout.TorrentGroups() {
			_, err := torrent.Tick.Call(a, shard, &torrent.TickRequest{Served: true})
			if must(a.t, errors.Join(err, (&pipeline.Finalizer{Caller: a, Layout: layout, Shard: shard}).Run())); delivering {
				must(a.t, a.groups[shard].courier.Drain())
			}
		}
	}
}

// takenFrom is an aged cluster as Take sees it.
type takenFrom struct{ aged }

func (c takenFrom) Layout() fsm.Layout { return c.layout }
func (takenFrom) Epoch() uint64        { return 0 }
func (takenFrom) ClusterID() uint64    { return 0 }
func (takenFrom) Spool() *disk.Spool   { return new(disk.Spool) }

func (c takenFrom) State(group fsm.Group, w io.Writer) (fsm.Stamp, error) {
	return c.followed.State(c.t.Context(), 0, group, w)
}

func (c takenFrom) History(group fsm.Group, through uint64, w io.Writer) error {
	return c.followed.History(c.t.Context(), 0, group, 0, through, w)
}

func (c takenFrom) HistoryBetween(group fsm.Group, after, through uint64, w io.Writer) error {
	return c.followed.History(c.t.Context(), 0, group, after, through, w)
}

func (c takenFrom) StateAndHistory(group fsm.Group, state, history io.Writer) (fsm.Stamp, error) {
	last, err := c.State(group, state)
	return last, errors.Join(err, c.History(group, last.Index, history))
}

func (c takenFrom) Propose(group fsm.Group, command []byte) ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.followed.Propose(group, command)
}

func (a aged) file(write func(io.Writer) error) *File {
	var out bytes.Buffer
	must(a.t, write(&out))
	file, err := open(a.t, out.Bytes())
	must(a.t, err)
	return file
}

// founded returns the machines that a restore makes of a source.
func (a aged) founded(m *Manifest, source cluster.Source, to fsm.Layout) machines {
	return machines{foundedBy(a.t, m, source, to), a.nowMs}
}

func foundedBy(t *testing.T, m *Manifest, source cluster.Source, to fsm.Layout) map[fsm.Group]fsm.StateMachine {
	restored := map[fsm.Group]fsm.StateMachine{}
	archives := newArchive(t)
	defer archives.Close()
	must(t, m.inLayout(to, source, func(source cluster.Source) error {
		for group, stamp := range source.Stamps() {
			history, err := archives.Group(group)
			must(t, err)
			must(t, source.History(group, func(r io.Reader) error { return history.Import(r, history.Mark()) }))
			history.Enter(stamp.Index)
			snapshot := stateWith(t, source, group, history)
			history.Commit()
			copied := new(fsm.MemoryArchive)
			must(t, history.Scan(nil, []byte{0xff}, func(key, value []byte) bool { copied.Put(key, value); return true }))
			restored[group] = emptyMachine(to, group, copied)
			must(t, restored[group].Restore(snapshot))
		}
		return nil
	}))
	return restored
}

// readAll delivers what waits in a cluster's outboxes, and returns what readers then find.
func readAll(t *testing.T, m machines, l fsm.Layout) map[string]any {
	reads, d := map[string]any{}, m.of[fsm.Directory].(*directory.Directory)
	var records, announces, windows int64
	for _, shard := range l.TorrentGroups() {
		must(t, (&pipeline.Courier{Caller: m, Shard: shard}).Drain())
		stats, err := torrent.ReadStats.Call(m, shard, new(codec.Empty))
		must(t, err)
		records, announces, windows = records+stats.PeerRecords, announces+stats.Announces, windows+stats.FinalizedWindows
		noteTorrents(t, m, shard, func(kind string, value any) { reads[fmt.Sprint(kind, value)] = true })
	}
	reads["records"], reads["announces"], reads["windows"] = records, announces, windows
	for n := range agedTorrents {
		row, _, err := d.Torrent(agedHash(n))
		must(t, err)
		page, err := torrent.Peers.Call(m, l.TorrentGroup(row.InfoHash), &torrent.PeersRequest{InfoHash: &row.InfoHash, Limit: 1})
		must(t, err)
		earlierMs, err := torrent.EarlierSeededMs(m, l, row.InfoHash, d.RegisteredAtMs(row.InfoHash))
		must(t, err)
		reads[fmt.Sprint("counts of torrent ", n)], reads[fmt.Sprint("seeding of torrent ", n)] = page.Counts, page.SeededMs+earlierMs
	}
	for member := model.MemberID(1); member <= members; member++ {
		account, err := ledger.GetMember.Call(m, l.MemberGroup(member), &member)
		must(t, err)
		history, err := ledger.History.Call(m, l.MemberGroup(member), &ledger.HistoryRequest{Member: member})
		must(t, err)
		pairs, err := ledger.ListPairs.Call(m, l.MemberGroup(member), &ledger.Pair{Member: member})
		must(t, err)
		reads[fmt.Sprint("totals of member ", member)] = [...]int64{account.Claimed, account.Downloaded, account.Snatches, account.SeededMs}
		reads[fmt.Sprint("history of member ", member)] = fmt.Sprint(account.Judged, account.Awarded, len(history.Steps), len(pairs.Sums))
	}
	return reads
}

func (a aged) machines() machines {
	live := machines{map[fsm.Group]fsm.StateMachine{}, a.nowMs}
	for group, g := range a.groups {
		copied := new(fsm.MemoryArchive)
		must(a.t, g.archive.Scan(nil, []byte{0xff}, func(key, value []byte) bool { copied.Put(key, value); return true }))
		live.of[group] = newMachine(group, copied)
		must(a.t, live.of[group].Restore(g.machine.Snapshot(nil)))
	}
	return live
}

func (a aged) kindsOfRow(group fsm.Group) string {
	kinds := map[byte]bool{}
	for key := range contentsOf(a.t, a.groups[group].archive) {
		kinds[key[0]] = true
	}
	return string(slices.Sorted(maps.Keys(kinds)))
}

func TestAnAgedClusterReadsTheSameAfterEveryKindOfSplitAndRestore(t *testing.T) {
	t.Parallel()
	want, a := readAll(t, newAged(t, 0).machines(), layout), newAged(t, 7)
	if kinds := a.kindsOfRow(layout.TorrentGroup(agedHash(0))); kinds != "osw" || want["seeding of torrent 39"] == int64(0) {
		t.Fatalf("the aged shard has no seeding time, or only rows of the kinds %q", kinds)
	}
	compare := func(path string, m machines, l fsm.Layout) {
		got := readAll(t, m, l)
		for name := range maps.Keys(want) {
			if got[name] != want[name] {
				t.Errorf("%s, with %+v: %s is %v in place of %v", path, l, name, got[name], want[name])
			}
		}
		if len(got) != len(want) {
			t.Errorf("%s, with %+v: there are %d reads in place of %d", path, l, len(got), len(want))
		}
	}
	restore := func(path string, m *Manifest, source cluster.Source) {
		must(t, m.rehearse(source))
		compare(path, a.founded(m, source, layout), a.layout)
		for _, to := range []fsm.Layout{m.DefaultLayout(), {TorrentShards: 24, MemberShards: 4}} {
			compare(path, a.founded(m, source, to), to)
		}
	}
	compare("split", a.machines(), a.layout)

	for path, write := range map[string]func(io.Writer) error{
		"from a file": func(w io.Writer) error { return Take(t.Context(), takenFrom{a}, w) },
		"salvaged": func(w io.Writer) error {
			salvaged, out := a.salvageLogs(a.layout), newWriter(w, 0, a.layout, time.UnixMilli(a.nowMs))
			out.manifest.setLevel(model.LevelMax)
			_, err := salvaged.replay()
			return errors.Join(err, salvaged.write(out))
		},
	} {
		file := a.file(write)
		_, err := file.Verify(func(fsm.Group) {})
		must(t, err)
		source, err := file.movingIn()
		must(t, err)
		restore(path, &file.Manifest, source)
	}

	must(t, a.follow(4))
	point, err := Find(t.Context(), a.sound(), Moment{})
	must(t, err)
	defer point.Close()
	restore("followed", &point.Manifest, point)
}

func TestARehearsalFailsIfTheDefaultRestoreWould(t *testing.T) {
	t.Parallel()
	a := aged{newSplitting(t, 1)}
	a.split()
	parent := a.groups[layout.TorrentGroups()[0]]
	parent.archive.Enter(parent.last().Index + 1)
	parent.archive.Put([]byte("?"), nil)
	file := a.file(func(w io.Writer) error { return Take(t.Context(), takenFrom{a}, w) })
	_, err := file.Verify(func(fsm.Group) {})
	if must(t, err); file.Rehearse() == nil {
		t.Error("a row that cannot be divided has passed")
	}
}

func TestDeliveriesGoOnPastSpilledBatchesThatABackupHasLost(t *testing.T) {
	t.Parallel()
	a, shard := newAged(t, 0), layout.TorrentGroup(agedHash(0))
	want := readAll(t, a.machines(), layout)["totals of member 1"].([4]int64)[0]
	for _, uploaded := range []int64{0, 1 << 30} {
		a.send(0, model.Announce{Member: 1, PeerID: model.PeerID{4}, Uploaded: uploaded})
	}
	must(t, a.follow(4))
	reader := a.sound()
	must(t, a.store.Delete(t.Context(), reader.Bases[0].Copy(shard).History[0].Name))
	point, err := Find(t.Context(), reader, Moment{})
	must(t, err)
	defer point.Close()
	for _, to := range []fsm.Layout{layout, {TorrentShards: 6, MemberShards: 4}} {
		if got := readAll(t, a.founded(&point.Manifest, point, to), to)["totals of member 1"].([4]int64)[0]; got != want+1<<30 {
			t.Errorf("with %+v, %d bytes are claimed in place of %d", to, got, want+1<<30)
		}
	}
}
