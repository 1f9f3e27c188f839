package backup

import (
	"maps"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestNoAnnounceOutlivesTheChangeThatSetItsTerms(t *testing.T) {
	t.Parallel()
	isRestored := func(skewMs int64) bool {
		f, shard := newFollowed(t, 1, time.Hour), layout.TorrentGroup(token.InfoHash)
		f.groups[shard].skewMs = skewMs
		f.register(model.Passkey{'a'})
		f.download(0)
		must(t, f.follow(6))
		entry := f.directory().LogLength() + 1
		blunder := directory.MultiplierChange{DownPercent: new(uint16(500))}
		must(t, directory.ChangeMember.Do(f, f.act(), &directory.MemberChange{ID: token.Member, MultiplierChange: blunder}))
		f.download(1000)
		must(t, f.follow(1))
		return f.restoreExactly(f.sound(), Moment{BeforeEntry: entry})[shard] == f.ends()[shard]
	}
	if isRestored(0) {
		t.Fatal("it is restored with equal clocks")
	}
	if isRestored(-1500) {
		t.Error("a download at the undone multiplier is restored")
	}
}

// Otherwise the account would arrive with counters whose last rise the former swarm lacks, and no later announce would bring that back.
func TestARestoreKeepsAHybridsMoveOnlyWithTheAnnounceBeforeIt(t *testing.T) {
	t.Parallel()
	isConsistent := func(skewMs int64) bool {
		f := newFollowed(t, 1, time.Hour)
		former := model.Announce{Member: token.Member, InfoHash: token.InfoHash, PeerID: model.PeerID{1}, Addr: netip.MustParseAddrPort("192.0.2.1:1")}
		next, from := former, layout.TorrentGroup(former.InfoHash)
		for i := 0; layout.TorrentGroup(next.InfoHash) == from; i++ {
			next.InfoHash[i%len(next.InfoHash)]++
		}
		to := layout.TorrentGroup(next.InfoHash)
		f.groups[from].skewMs = skewMs
		f.announce(&former)
		must(t, f.follow(6))
		before := f.ends()
		former.Downloaded, next.Authorization.TurnAtMs = 1000, f.nowMs
		f.announce(&former)
		must(t, torrent.MoveAccount(f, layout, &former, &next))
		untilMs := f.nowMs
		must(t, f.follow(3))
		ends := f.restoreExactly(f.sound(), Moment{UntilMs: untilMs})
		return ends[to] == before[to] || ends[from] > before[from]
	}
	if !isConsistent(0) {
		t.Fatal("it is inconsistent with equal clocks")
	}
	if !isConsistent(1500) {
		t.Error("the account has moved, and its last announce is lost")
	}
}

// One node makes every call here, so each entry may be a cause of all later ones, and only the states in between are consistent.
func TestEveryCutIsAStateThatTheClusterHad(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f := newFollowed(t, seed, time.Hour)
		must(t, f.follow(6))
		f.busy = true
		fromMs := f.nowMs
		for range 8 {
			for _, group := range groupsInOrder(layout) {
				f.groups[group].skewMs = f.random.Int64N(4000) - 2000
			}
			must(t, f.follow(1))
		}
		f.busy = false
		must(t, f.follow(3))
		reader := f.sound()
		for range 6 {
			entry := 1 + f.random.Uint64N(f.directory().LogLength())
			for _, moment := range []Moment{{UntilMs: fromMs + f.random.Int64N(f.nowMs-fromMs)}, {BeforeEntry: entry}} {
				ends, entries := f.restoreExactly(reader, moment), uint64(0)
				for _, end := range ends {
					entries += end
				}
				for _, group := range f.order[:entries] {
					ends[group]--
				}
				if maps.DeleteFunc(ends, func(_ fsm.Group, rest uint64) bool { return rest == 0 }); len(ends) > 0 {
					t.Errorf("seed %d: at %+v, these groups are ahead or behind: %v", seed, moment, ends)
				}
				if moment.BeforeEntry != 0 && f.order[entries] != fsm.Directory {
					t.Errorf("seed %d: the cut is not just before entry %d", seed, entry)
				}
			}
		}
	}
}

func TestAChangeThatBeganBeforeABaseIsCutAtItsFirstStep(t *testing.T) {
	t.Parallel()
	f := newFollowed(t, 1, time.Minute)
	must(t, f.follow(6))
	f.groups[shardOf(1)].skewMs = 1500
	f.upload(1, 0)
	must(t, directory.Note.Do(f, f.act(), new(codec.Empty)))
	before := f.ends()
	ticket, err := directory.Begin.Call(f, fsm.Directory, &directory.Intent{Group: layout.MemberGroup(1), Act: f.act()})
	must(t, err)
	must(t, f.follow(22))
	_, err = directory.Conclude.Call(f, fsm.Directory, &fsm.Endings{{Ticket: ticket, Made: true}})
	must(t, err)
	must(t, f.follow(1))
	reader := f.sound()
	if got := f.restoreExactly(reader, Moment{BeforeEntry: f.directory().LogLength()}); !maps.Equal(got, before) || len(reader.Bases) < 2 {
		t.Errorf("with %d bases, the groups end at %v in place of %v", len(reader.Bases), got, before)
	}
}

// A torrent shard delivers a batch, and is gone before the follower has read that it sealed it.
func TestALedgerTakesNothingFromTheLostEndOfALog(t *testing.T) {
	t.Parallel()
	f, lost, accounts := newFollowed(t, 1, time.Hour), shardOf(1), layout.MemberGroup(1)
	f.upload(1, 0)
	must(t, f.follow(6))
	want := f.ends()
	f.upload(1, 5)
	f.deliver(lost)
	f.groups[lost].leaderless = true
	must(t, directory.Note.Do(f, f.act(), new(codec.Empty)))
	mayLack := func() string {
		t.Helper()
		p, err := Find(t.Context(), f.sound(), Moment{})
		must(t, err)
		defer p.Close()
		if got := f.restoreExactly(f.sound(), Moment{}); !maps.Equal(got, want) || got[accounts] == f.ends()[accounts] {
			t.Errorf("the groups end at %v in place of %v", got, want)
		}
		return strings.Join(p.MayLack, " ")
	}
	must(t, f.follow(2))
	if said := mayLack(); said != "" {
		t.Errorf("of the last moment that every group has, it says %q", said)
	}
	must(t, f.follow(10))
	want[fsm.Directory]++
	if said := mayLack(); !strings.Contains(said, lost.String()) || !strings.Contains(said, accounts.String()) {
		t.Errorf("after a long silence it says %q", said)
	}
}
