package backup

import (
	"errors"
	"io"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// instant is where a cluster's logs stood at one time.
type instant struct {
	layout fsm.Layout
	ends   map[fsm.Group]uint64
}

func (s *splitting) instant() instant {
	now := instant{s.layout, map[fsm.Group]uint64{}}
	for group, g := range s.groups {
		now.ends[group] = g.last().Index
	}
	return now
}

// copyBetween is what a disk has of a group that took its snapshot at one instant, and stopped at another.
func (s *splitting) copyBetween(group fsm.Group, snapshot, end instant) *groupCopy {
	g, m, first := s.groups[group], newMachine(group, new(fsm.MemoryArchive)), uint64(0)
	if g.half != nil {
		first = replica.ChildStart().Index
		must(s.t, m.Restore(g.half))
	}
	log := &replica.Kept{Snapshot: g.log[max(first, snapshot.ends[group])].Stamp, Last: g.log[end.ends[group]].Stamp, Committed: end.ends[group]}
	for _, entry := range g.log[first+1 : log.Last.Index+1] {
		commands := slices.Collect(entry.Commands())
		if entry.Index > log.Snapshot.Index {
			log.Entries = append(log.Entries, replica.KeptEntry{Stamp: entry.Stamp, Commands: commands})
			continue
		}
		for _, command := range commands {
			m.Apply(entry.Stamp, command, false)
		}
	}
	return &groupCopy{group: group, log: log, unsaved: m.Snapshot(nil)}
}

// salvagedFrom writes a backup of torrent shards that stopped at one instant, and of other groups that ran between two others.
func (s *splitting) salvagedFrom(torrentsEnd, snapshot, end instant) *File {
	salvaged, archives := &salvage{layout: torrentsEnd.layout, copies: map[fsm.Group]*groupCopy{}}, newArchive(s.t)
	defer archives.Close()
	for _, group := range groupsInOrder(salvaged.layout) {
		if salvaged.copies[group] = s.copyBetween(group, instant{}, torrentsEnd); group.Kind() != fsm.KindTorrent {
			salvaged.copies[group] = s.copyBetween(group, snapshot, end)
		}
		if must(s.t, salvaged.copies[group].load(newMachine, archives)); group.Kind() == fsm.KindTorrent {
			salvaged.copies[group].park(newMachine)
		}
	}
	return aged{s}.file(func(w io.Writer) error {
		out := newWriter(w, 0, salvaged.layout, time.UnixMilli(s.nowMs))
		out.manifest.setLevel(model.LevelMax)
		var err error
		out.manifest.MayLack, err = salvaged.replay()
		return errors.Join(err, salvaged.write(out))
	})
}

// uploadAll has each member's client report its counter, and returns what the ledgers then hold.
func (m machines) uploadAll(t *testing.T, l fsm.Layout, counters *[members + 1]int64) (claimed [members + 1]int64) {
	for member := 1; counters != nil && member <= members; member++ {
		a := &model.Announce{
			Member: model.MemberID(member), InfoHash: model.InfoHash{byte(member)}, PeerID: model.PeerID{byte(member)},
			Addr: netip.MustParseAddrPort("192.0.2.1:6881"), Uploaded: counters[member], Terms: model.Terms{UpPercent: 100},
		}
		reply, _ := m.Propose(l.TorrentGroup(a.InfoHash), torrent.AppendAnnounce(nil, a))
		must(t, torrent.DecodeAnnounceReply(reply, new(model.AnnounceReply)))
	}
	for _, shard := range l.TorrentGroups() {
		must(t, (&pipeline.Courier{Caller: m, Shard: shard}).Drain())
	}
	for member := model.MemberID(1); member <= members; member++ {
		account, err := ledger.GetMember.Call(m, l.MemberGroup(member), &member)
		must(t, err)
		claimed[member] = account.Claimed
	}
	return claimed
}

// splitTo splits a restored cluster until it has so many torrent shards.
func (m machines) splitTo(t *testing.T, l fsm.Layout, shards int) fsm.Layout {
	for l.TorrentShards < shards {
		parent, child := l.Sides(l.Splits + 1)
		half, err := torrent.Split.Call(m, parent, &fsm.Split{Number: l.Splits + 1})
		must(t, err)
		l = l.Including(child)
		m.of[child] = emptyMachine(l, child, new(fsm.MemoryArchive))
		must(t, m.of[child].Restore(half))
	}
	return l
}

// splitBetweenTwoDisks plays a history in which the shards split after one disk has stopped, and returns that instant.
func splitBetweenTwoDisks(t *testing.T, seed uint64) (s *splitting, stopped instant) {
	s = newSplitting(t, seed)
	trade := func(on func(model.InfoHash) bool) {
		for member := 1; member <= members; member++ {
			if on(model.InfoHash{byte(member)}) {
				s.upload(member, 1+s.random.Int64N(1<<30))
			}
		}
		for _, shard := range s.layout.TorrentGroups() {
			must(t, s.groups[shard].courier.Drain())
		}
	}
	for range s.random.IntN(3) {
		s.split()
	}
	trade(func(model.InfoHash) bool { return true })
	stopped = s.instant()
	for range 1 + s.random.IntN(7) {
		s.split()
		// With odd seeds only the new shards deliver, so the cursors of their parents show nothing.
		trade(func(hash model.InfoHash) bool {
			return seed%2 == 0 || s.layout.TorrentGroup(hash).Index() >= stopped.layout.TorrentShards
		})
	}
	return s, stopped
}

func TestASalvageAcrossSplitsCountsEveryLaterByteOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s, stopped := splitBetweenTwoDisks(t, seed)
		for name, snapshot := range map[string]instant{"in the logs": stopped, "in the snapshots": s.instant()} {
			file := s.salvagedFrom(stopped, snapshot, s.instant())
			source, err := file.movingIn()
			must(t, err)
			for _, to := range []fsm.Layout{layout, {TorrentShards: 12, MemberShards: 4}} {
				m, counters := aged{s}.founded(&file.Manifest, source, to), s.counters
				if to == layout {
					to = m.splitTo(t, file.Layout, 12)
				}
				if got := m.uploadAll(t, to, nil); got != counters {
					t.Errorf("seed %d, deliveries %s, %+v: the ledgers begin with\n%v of\n%v", seed, name, to, got, counters)
				}
				m.uploadAll(t, to, &counters) // The clients have run on.
				for member := 1; member <= members; member++ {
					counters[member] += 7
				}
				if got := m.uploadAll(t, to, &counters); got != counters {
					t.Errorf("seed %d, deliveries %s, %+v: the ledgers hold\n%v of\n%v", seed, name, to, got, counters)
				}
			}
		}
	}
}
