package backup

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// unevenDisk plays a history, of which each group keeps a snapshot from one moment and a
// log up to another. It returns that, and what the torrent shards' copies have counted, and what was announced in all.
func unevenDisk(t *testing.T, seed uint64, snapshotRounds, logRounds func(*busy) int) (_ *salvage, counted, announced [members + 1]int64) {
	store, err := archive.Open(vfs.NewMem(), "a", slog.New(slog.DiscardHandler), archive.Serving)
	must(t, err)
	t.Cleanup(func() { must(t, store.Close()) })
	b, empty := newBusy(t, seed), newBusy(t, seed)
	s := &salvage{layout: layout, copies: map[fsm.Group]*groupCopy{}}
	snapshotAt, endAt, round := map[fsm.Group]int{}, map[fsm.Group]int{}, 0
	for _, group := range groupsInOrder(layout) {
		history, err := store.Group(group)
		must(t, err)
		s.copies[group] = &groupCopy{group: group, log: new(replica.Kept), stateMachine: empty.stateMachines[group], stored: history, recent: history}
		snapshotAt[group] = snapshotRounds(b)
		endAt[group] = max(snapshotAt[group], logRounds(b))
	}
	b.applied = func(group fsm.Group, command []byte) {
		if log := s.copies[group].log; round > snapshotAt[group] && round <= endAt[group] {
			log.Entries = append(log.Entries, replica.KeptEntry{Stamp: b.last, Commands: [][]byte{slices.Clone(command)}})
			log.Last = b.last
			if round < endAt[group] {
				log.Committed = b.last.Index
			}
		}
	}
	for ; round <= 10; round++ {
		b.work()
		for group, c := range s.copies {
			if round == snapshotAt[group] {
				c.log.Snapshot, c.log.Last, c.log.Committed = b.last, b.last, b.last.Index
				must(t, c.stateMachine.Restore(b.stateMachines[group].Snapshot(nil)))
			}
		}
		for member := range counted {
			if round == endAt[shardOf(member)] {
				counted[member] = b.counters[member]
			}
		}
	}
	return s, counted, b.counters
}

func (s *salvage) restored(t *testing.T) *busy {
	b := newBusy(t, 0)
	b.last.AtMs *= 2
	for group, c := range s.copies {
		must(t, b.stateMachines[group].Restore(c.stateMachine.Snapshot(nil)))
		if shard, isLedger := b.stateMachines[group].(*ledger.Shard); isLedger {
			shard.NoteRestore(layout)
		}
	}
	return b
}

func between(low, high int) func(*busy) int {
	return func(b *busy) int { return low + b.random.IntN(high-low+1) }
}

// inMemberLogs returns what the member shards' own logs hold of each member's upload. It uses the salvage up.
func (s *salvage) inMemberLogs(t *testing.T) (claimed [members + 1]int64) {
	for _, group := range layout.MemberGroups() {
		must(t, s.copies[group].apply(func(fsm.Stamp, []byte) bool { return true }))
	}
	return s.restored(t).claimsAsTheyAre()
}

// salvaged plays the same history twice. It returns the result, the most that either copy had of each member, and what was announced.
func salvaged(t *testing.T, seed uint64, snapshotRounds, logRounds func(*busy) int) (_ *busy, mayLack []string, most, announced [members + 1]int64) {
	twin, _, _ := unevenDisk(t, seed, snapshotRounds, logRounds)
	s, most, announced := unevenDisk(t, seed, snapshotRounds, logRounds)
	for member, claimed := range twin.inMemberLogs(t) {
		most[member] = max(most[member], claimed)
	}
	mayLack, err := s.replay()
	must(t, err)
	return s.restored(t), mayLack, most, announced
}

func TestSalvageIsExactWhereverTheLogsEnd(t *testing.T) {
	for seed := range uint64(20) {
		b, mayLack, most, announced := salvaged(t, seed, between(0, 3), between(4, 10))
		if got := b.claims(); got != most || len(mayLack) != 1 {
			t.Errorf("seed %d: the ledgers hold\n%v, and the copies had\n%v; %q", seed, got, most, mayLack)
		}
		b.counters = announced
		for member := 1; member <= members; member++ {
			if b.announce(member, 0); most[member] == 0 {
				announced[member] = 0 // no copy knows the client, so that was its base
			}
		}
		if got := b.claims(); got != announced {
			t.Errorf("seed %d: the clients have run on to\n%v, and the ledgers hold\n%v", seed, announced, got)
		}
	}
}

// A torrent shard's copy ends long before a member shard's log, which has the later deliveries.
func TestSalvageLeavesOutWhatOnlyAMemberShardHolds(t *testing.T) {
	onDisk, _, _ := unevenDisk(t, 1, between(0, 0), between(10, 10))
	s, _, _ := unevenDisk(t, 1, between(0, 0), between(10, 10))
	for _, group := range layout.TorrentGroups() {
		behind := s.copies[group].log
		behind.Entries, behind.Committed = nil, behind.Snapshot.Index
	}
	_, err := s.replay()
	must(t, err)
	if held, kept := onDisk.inMemberLogs(t), s.restored(t).claimsAsTheyAre(); kept != held {
		t.Errorf("the member shards' logs hold\n%v, and the salvage\n%v", held, kept)
	}
}

func TestSalvageSaysWhereItIsNotExactAndDeliveryGoesOn(t *testing.T) {
	inexact := 0
	for seed := range uint64(20) {
		b, mayLack, counted, _ := salvaged(t, seed, between(0, 10), between(0, 10))
		before := b.claims()
		if before != counted {
			inexact++
		}
		if before != counted && len(mayLack) == 1 {
			t.Errorf("seed %d: the totals are wrong, and nothing says so", seed)
		}
		b.counters = counted
		for member := 1; member <= members; member++ {
			b.announce(member, 0)
			b.announce(member, 7)
			before[member] += 7
		}
		if after := b.claims(); after != before {
			t.Errorf("seed %d: after another 7 bytes each the ledgers hold\n%v, and should hold\n%v", seed, after, before)
		}
	}
	if inexact == 0 {
		t.Error("no seed had a snapshot past the end of another log")
	}
}

func TestSalvageCountsNoUploadTwice(t *testing.T) {
	for seed := range uint64(20) {
		s, _, announced := unevenDisk(t, seed, between(0, 10), between(0, 10))
		_, err := s.replay()
		must(t, err)
		b := s.restored(t)
		b.counters = announced
		for member := 1; member <= members; member++ {
			b.announce(member, 0) // The clients have run on.
		}
		for member, claimed := range b.claims() {
			if claimed > announced[member] {
				t.Errorf("seed %d: member %d has announced %d, and is given %d", seed, member, announced[member], claimed)
			}
		}
	}
}

func TestSalvageNamesATorrentShardThatIsFarBehind(t *testing.T) {
	s, _, _ := unevenDisk(t, 1, between(0, 0), between(10, 10))
	behind := s.copies[layout.TorrentGroups()[0]]
	behind.log.Entries, behind.log.Committed = nil, behind.log.Snapshot.Index
	behind.log.Last.AtMs -= time.Minute.Milliseconds()
	mayLack, err := s.replay()
	must(t, err)
	if named := strings.Join(mayLack, " "); !strings.Contains(named, "torrent-0 ends") || strings.Contains(named, "torrent-1") {
		t.Errorf("it says %q", mayLack)
	}
}

func TestSalvageNamesMembersWhoseDecisionsAreLost(t *testing.T) {
	s, _, _ := unevenDisk(t, 1, between(0, 0), between(10, 10))
	b := newBusy(t, 0)
	b.stateMachines[fsm.Directory] = s.copies[fsm.Directory].stateMachine
	rows := directory.Rows{Members: []directory.MemberRow{{ID: 1, Passkey: model.Passkey{'a'}}, {ID: 2, Passkey: model.Passkey{'b'}}}}
	must(t, directory.Import(b, directory.Act{ID: 1}, &rows))
	must(t, directory.CopyStanding.Do(b, directory.Act{ID: 2}, &directory.Standing{Member: 1}))
	must(t, directory.CopyStanding.Do(b, directory.Act{ID: 3}, &directory.Standing{Member: 2, Banned: true, Steps: 1 << 20}))
	mayLack, err := s.replay()
	must(t, err)
	if len(mayLack) != 2 || !strings.Contains(mayLack[1], layout.MemberGroup(2).String()) || !strings.Contains(mayLack[1], "members [2].") {
		t.Errorf("it says %q", mayLack)
	}
}

func TestSalvageNamesAQuietMemberShardOnlyIfBalancesWereImportedSince(t *testing.T) {
	for name, c := range map[string]struct {
		balances, arrived int
		afterMs           int64 // the shard's end
		wantSentence      bool
	}{
		"later balances": {1, 0, 1000, true}, "a later import without any": {0, 0, 1000, false},
		"earlier balances": {2, 2, -1000, false}, "earlier balances of which one has not arrived": {2, 1, -1000, true},
		"balances that it no longer remembers": {2, 0, -model.DayMs, false},
	} {
		s, _, _ := unevenDisk(t, 1, between(0, 0), between(10, 10))
		quiet, d := s.copies[layout.MemberGroups()[1]].log, s.copies[fsm.Directory]
		quiet.Last.AtMs -= time.Minute.Milliseconds()
		d.recent.Enter(1)
		logging := offline{directory.New(model.DefaultPolicy(60_000, 60_000), d.recent), fsm.Stamp{Index: 1, AtMs: quiet.Last.AtMs + c.afterMs}}
		act := directory.Act{ID: 1, Action: directory.ImportAction, Detail: directory.ImportDetail(2, 3, c.balances, 4)}
		must(t, directory.Import(logging, act, &directory.Rows{Members: []directory.MemberRow{{ID: 1, Passkey: model.Passkey{'a'}}}}))
		d.recent.Commit()
		arrived := ledger.FencedBalances{Ticket: fsm.Ticket(0).Next(logging.at.AtMs)}
		for member := model.MemberID(1); len(arrived.Request) < c.arrived; member++ {
			if layout.MemberGroup(member) == layout.MemberGroups()[1] {
				arrived.Request = append(arrived.Request, ledger.Balance{Member: member, Uploaded: 1})
			}
		}
		_, err := ledger.SetBalancesOnce.Call(offline{s.copies[layout.MemberGroups()[1]].stateMachine, logging.at}, 0, &arrived)
		must(t, err)
		mayLack, err := s.replay()
		must(t, err)
		if said := strings.Join(mayLack[1:], " "); strings.Count(said, "ends") > 1 || strings.Contains(said, "member-1 ends") != c.wantSentence {
			t.Errorf("%s: it says %q", name, said)
		}
	}
}

func TestSalvageNamesEveryCopyThatIsFarBehind(t *testing.T) {
	members, torrents := layout.MemberGroups(), layout.TorrentGroups()
	for name, c := range map[string]struct {
		behind      []fsm.Group
		diskStopped bool
	}{
		"both ends of the routes":         {append([]fsm.Group{torrents[0]}, members...), true},
		"all shards":                      {slices.Concat(torrents, members), true},
		"the directory":                   {[]fsm.Group{fsm.Directory}, true},
		"a member shard on a disk in use": {members[:1], false},
	} {
		s, _, _ := unevenDisk(t, 1, between(0, 0), between(10, 10))
		for _, group := range c.behind {
			log := s.copies[group].log
			log.Entries, log.Committed = nil, log.Snapshot.Index
			if log.Last.AtMs -= time.Minute.Milliseconds(); c.diskStopped {
				s.copies[group].diskEndMs = log.Last.AtMs
			}
		}
		mayLack, err := s.replay()
		must(t, err)
		for _, group := range groupsInOrder(layout) {
			if strings.Contains(strings.Join(mayLack, " "), "The copy of "+group.String()) != slices.Contains(c.behind, group) {
				t.Errorf("%s: it is wrong about %v: %q", name, group, mayLack)
			}
		}
	}
}
