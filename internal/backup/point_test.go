package backup

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/backup/continuous"
	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

func contentsOf(t *testing.T, history fsm.Archive) map[string]string {
	contents := map[string]string{}
	must(t, history.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		contents[string(key)] = string(value)
		return true
	}))
	return contents
}

// stateOf returns the snapshot with which a restored group begins.
func stateOf(t *testing.T, source cluster.Source, group fsm.Group) []byte {
	return stateWith(t, source, group, new(fsm.MemoryArchive))
}

func stateWith(t *testing.T, source cluster.Source, group fsm.Group, history fsm.Archive) []byte {
	pieces, err := source.State(group, history)
	must(t, err)
	return fsmtest.Join(nil, pieces)
}

func restoreMachine(l fsm.Layout, group fsm.Group, snapshot []byte, history fsm.Archive) (fsm.StateMachine, error) {
	m := emptyMachine(l, group, history)
	return m, m.Restore(snapshot)
}

// restoreExactly compares a Point with each group's whole log, applied from the start, and returns where the groups end.
func (f *followed) restoreExactly(reader *continuous.Reader, moment Moment) map[fsm.Group]uint64 {
	t := f.t
	t.Helper()
	p, err := Find(t.Context(), reader, moment)
	must(t, err)
	defer p.Close()
	_, err = p.Verify(func(fsm.Group) {})
	must(t, err)
	archives, restored, ends := newArchive(t), newBusy(t, 0), map[fsm.Group]uint64{}
	defer archives.Close()
	for group, g := range f.groups {
		ends[group] = p.Shards[group.String()].Index
		wanted := new(fsm.MemoryArchive)
		oracle := newMachine(group, wanted)
		for _, entry := range g.log[:ends[group]+1] {
			for command := range entry.Commands() {
				oracle.Apply(entry.Stamp, command, false)
			}
		}
		history, err := archives.Group(group)
		must(t, err)
		must(t, p.History(group, func(r io.Reader) error { return history.Import(r, history.Mark()) }))
		if !maps.Equal(contentsOf(t, history), contentsOf(t, wanted)) {
			t.Errorf("at %+v, %v has another history than it had", moment, group)
		}
		must(t, restored.stateMachines[group].Restore(stateOf(t, p.Point, group)))
	}
	restored.last.AtMs = f.nowMs + 10_000
	for member, claimed := range restored.claims() {
		if counted := f.groups[shardOf(member)].counters[ends[shardOf(member)]][member]; claimed != counted {
			t.Errorf("at %+v, member %d has %d bytes, and its torrent shard had counted %d", moment, member, claimed, counted)
		}
	}
	return ends
}

// breakSomething makes one of the faults that a follower must outlive.
func (f *followed) breakSomething() {
	groups := groupsInOrder(layout)
	switch g := f.groups[groups[f.random.IntN(len(groups))]]; f.random.IntN(6) {
	case 0, 1:
		f.follower = f.newFollower(f.follower.Retention)
	case 2:
		g.leaderless = true
		_ = f.follow(1 + f.random.IntN(4))
		g.leaderless = false
	case 3:
		g.dropped = g.last().Index
	}
}

func TestEveryMomentRestoresExactlyThroughFaults(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const skewMsMax = 1000
	var heldBack, gaps, expired int
	for seed := range uint64(8) {
		f := newFollowed(t, seed, 50*time.Second)
		skewed := int64(seed % 2)
		for _, group := range groupsInOrder(layout) {
			f.groups[group].skewMs = skewed * (f.random.Int64N(2*skewMsMax) - skewMsMax)
		}
		f.busy, f.store.flaky = true, rand.New(rand.NewPCG(seed, 1))
		for range 14 {
			_ = f.follow(1 + f.random.IntN(9)) // the store fails
			f.breakSomething()
		}
		f.store.flaky, f.follower = nil, f.newFollower(f.follower.Retention)
		must(t, f.follow(5))
		reader := f.sound()
		gaps, expired = gaps+len(reader.Periods())-1, expired+int(reader.Bases[0].Number)-1
		for range 12 {
			base := reader.Bases[f.random.IntN(len(reader.Bases))]
			untilMs := base.FromMs + f.random.Int64N(base.End.MomentMs-base.FromMs+1)
			for group, end := range f.restoreExactly(reader, Moment{UntilMs: untilMs}) {
				log := f.groups[group].log
				// At the end of a run, a group may have had no leader for up to four rounds, twice.
				switch early := int(end)+1 < len(log) && log[end+1].AtMs < untilMs && untilMs < base.End.MomentMs-10_000; {
				case log[end].AtMs > untilMs, early && log[end+1].AtMs < untilMs-2*skewMsMax*skewed:
					t.Errorf("seed %d: for the moment %d, %v ends at %d", seed, untilMs, group, log[end].AtMs)
				case early:
					heldBack++
				}
			}
		}
	}
	if heldBack == 0 || gaps == 0 || expired == 0 {
		t.Errorf("%d groups were held back, %d runs ended and %d bases expired, so a path was not tried", heldBack, gaps, expired)
	}
}

// A write's later steps are stamped before its first if their leaders' clocks are behind.
func TestNoStepOfAnEntryOfTheAuditLogIsRestored(t *testing.T) {
	t.Parallel()
	member, shard := token.Member, layout.TorrentGroup(token.InfoHash)
	accounts := layout.MemberGroup(member)
	ticketOfImport := func(f *followed) fsm.Ticket {
		ticket, err := directory.ImportWhole(f, f.act(), &directory.Rows{Members: []directory.MemberRow{{ID: member, Passkey: model.Passkey{'a'}}}}, false, new(model.Policy))
		must(t, err)
		return ticket
	}
	erase := func(f *followed) { must(t, directory.EraseMember.Do(f, f.act(), &member)) }
	changePolicy := func(f *followed) *model.Policy {
		must(t, directory.ChangeRules.Do(f, f.act(), &directory.RulesChange{ConvictionsPaused: new(true)}))
		return new(f.directory().Policy())
	}
	for name, write := range map[string]func(*followed) (any, error){
		"a decision": func(f *followed) (any, error) { return nil, f.dismiss(member) },
		"balances": func(f *followed) (any, error) {
			return ledger.SetBalancesOnce.Call(f, accounts, &ledger.FencedBalances{Ticket: ticketOfImport(f), Request: ledger.Balances{{Member: member, Uploaded: 1}}})
		},
		"addresses": func(f *followed) (any, error) {
			return f.Propose(accounts, ledger.SetAddresses.Encode(&ledger.AddressWords{Ticket: ticketOfImport(f)}))
		},
		"peers": func(f *followed) (any, error) {
			return torrent.ImportOnce.Call(f, shard, &torrent.ImportPart{Ticket: ticketOfImport(f)})
		},
		"peers in fragments": func(f *followed) (any, error) {
			propose := func(fragment []byte) ([]byte, error) { return f.Propose(shard, fragment) }
			return fsm.ProposeInFragments(propose, 1, torrent.ImportOnce.Encode(&torrent.ImportPart{Ticket: ticketOfImport(f)}))
		},
		"an unlisting": func(f *followed) (any, error) {
			erase(f)
			return torrent.Unlist.Call(f, shard, new(f.directory().Unlistings(0)))
		},
		"erased peers": func(f *followed) (any, error) { erase(f); return torrent.EraseMember.Call(f, shard, &member) },
		"erased addresses": func(f *followed) (any, error) {
			erase(f)
			return ledger.EraseAddresses.Call(f, accounts, &ledger.MemberIDs{member})
		},
		"a torrent shard's policy": func(f *followed) (any, error) { return nil, pipeline.SetPolicy(f, shard, changePolicy(f)) },
		"a member shard's policy":  func(f *followed) (any, error) { return nil, pipeline.SetPolicy(f, accounts, changePolicy(f)) },
	} {
		f := newFollowed(t, 1, time.Hour)
		f.groups[shard].skewMs, f.groups[accounts].skewMs = -1500, -1500
		must(t, f.follow(4))
		ticketOfImport(f)
		must(t, f.dismiss(member))
		before, entry := f.ends(), f.directory().LogLength()+1
		_, err := write(f)
		must(t, err)
		must(t, f.follow(1))
		if got := f.restoreExactly(f.sound(), Moment{BeforeEntry: entry}); !maps.Equal(got, before) {
			t.Errorf("before %s, the groups end at %v in place of %v", name, got, before)
		}
		if got := f.restoreExactly(f.sound(), Moment{}); !maps.Equal(got, f.ends()) {
			t.Errorf("after %s, the groups end at %v in place of %v", name, got, f.ends())
		}
	}
}

func (f *followed) ends() map[fsm.Group]uint64 {
	ends := map[fsm.Group]uint64{}
	for group, g := range f.groups {
		ends[group] = g.last().Index
	}
	return ends
}

// dismiss takes the API's steps.
func (f *followed) dismiss(member model.MemberID) error {
	group := layout.MemberGroup(member)
	ticket, err := directory.Begin.Call(f, fsm.Directory, &directory.Intent{Group: group, Act: f.act()})
	must(f.t, err)
	_, err = ledger.DecideOnce.Call(f, group, &ledger.FencedDecision{Ticket: ticket, Decision: ledger.Decision{Member: member, Kind: ledger.StepDismissal, Actor: "staff"}})
	must(f.t, err)
	_, err = directory.Conclude.Call(f, fsm.Directory, &fsm.Endings{{Ticket: ticket, Made: true}})
	return err
}

func TestTheDirectoryIsNeverAheadOfTheShards(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		happen func(*followed)
		// ownEntries is how many of the directory's have no cause in a shard.
		ownEntries uint64
	}{
		"a decision": {func(f *followed) { must(t, f.dismiss(token.Member)) }, 1},
		"a standing": {func(f *followed) {
			_, err := ledger.Decide.Call(f, layout.MemberGroup(token.Member), &ledger.Decision{ID: 1, Member: token.Member, Kind: ledger.StepDismissal, Actor: "staff"})
			must(t, err)
			must(t, directory.CopyStanding.Do(f, directory.Act{}, &directory.Standing{Member: token.Member, Steps: 1}))
		}, 0},
		"a spent token": {func(f *followed) { f.download(0); f.finishDownload() }, 0},
	} {
		f := newFollowed(t, 1, time.Hour)
		f.register(model.Passkey{'a'})
		must(t, directory.SetFreeleechToken.Do(f, f.act(), &token))
		must(t, f.follow(4))
		for _, shard := range shardsInOrder(layout) {
			f.groups[shard].skewMs = 800
		}
		want, untilMs := f.ends(), f.nowMs+500
		want[fsm.Directory] += c.ownEntries
		c.happen(f)
		must(t, f.follow(1))
		if got := f.restoreExactly(f.sound(), Moment{UntilMs: untilMs}); !maps.Equal(got, want) || got[fsm.Directory] == f.ends()[fsm.Directory] {
			t.Errorf("before %s, the groups end at %v in place of %v", name, got, want)
		}
		if got := f.restoreExactly(f.sound(), Moment{}); !maps.Equal(got, f.ends()) {
			t.Errorf("after %s, the groups end at %v in place of %v", name, got, f.ends())
		}
	}
}

func (f *followed) finishDownload() {
	f.download(downloadBytes)
	must(f.t, pipeline.EndSpentTokens(f, layout.TorrentGroup(token.InfoHash)))
}

func (f *followed) register(passkey model.Passkey) {
	must(f.t, directory.Import(f, f.act(), &directory.Rows{
		Members:  []directory.MemberRow{{ID: token.Member, Passkey: passkey}},
		Torrents: []directory.TorrentRow{{InfoHash: token.InfoHash, Size: downloadBytes, PieceLength: 1 << 20}},
	}))
}

// Each machine restores for itself, and the follower may go on between two of them.
func TestAMomentIsTheSameOnceTheBackupHasGrown(t *testing.T) {
	t.Parallel()
	f := newFollowed(t, 1, 40*time.Second)
	f.busy, f.groups[layout.MemberGroups()[0]].skewMs = true, -700
	must(t, f.follow(8))
	first, err := Find(t.Context(), f.sound(), Moment{})
	must(t, err)
	defer first.Close()
	must(t, f.follow(20))
	second, err := Find(t.Context(), f.sound(), Moment{UntilMs: first.TakenAt.UnixMilli()})
	must(t, err)
	defer second.Close()
	for group := range first.groups {
		if !bytes.Equal(stateOf(t, first.Point, group), stateOf(t, second.Point, group)) {
			t.Errorf("%v differs", group)
		}
	}
}

func TestAShardWithoutALeaderStopsNoOthersBackup(t *testing.T) {
	t.Parallel()
	f, down := newFollowed(t, 1, time.Hour), layout.MemberGroups()[0]
	must(t, f.follow(4))
	f.groups[down].leaderless = true
	f.upload(1, 0)
	must(t, f.follow(10))
	f.upload(1, 5)
	must(t, f.follow(1))
	p, err := Find(t.Context(), f.sound(), Moment{})
	must(t, err)
	defer p.Close()
	if got := f.restoreExactly(f.sound(), Moment{}); !maps.Equal(got, f.ends()) || len(p.MayLack) != 1 {
		t.Errorf("the groups end at %v of %v, and it says %q", got, f.ends(), p.MayLack)
	}
}
