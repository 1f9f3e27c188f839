package ledger

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

func (f *fixture) takeAhead(usage ...outbox.Usage) {
	for _, m := range []fsm.StateMachine{f.Leader, f.Follower} {
		if err := m.(*Shard).TakeAhead(fsm.Stamp{AtMs: f.NowMs}, &outbox.Batch{Usage: usage}, false); err != nil {
			f.Fatal(err)
		}
	}
}

func TestSalvagedUsageIsNotCountedOrChargedAgain(t *testing.T) {
	f, hash, other := startWithTransfers(t), model.InfoHash{1}, model.InfoHash{2}
	f.takeAhead(outbox.Usage{Member: 1, InfoHash: hash, Uploaded: 100, Downloaded: 50, DownPercent: 100, Snatches: 1, SeededMs: 9})
	f.deliver(outbox.Batch{Usage: []outbox.Usage{
		{Member: 1, InfoHash: other, Uploaded: 5},
		{Member: 1, InfoHash: hash, Uploaded: 130, Downloaded: 70, Snatches: 1, SeededMs: 10},
		{Member: 1, InfoHash: hash, Recharged: 70, DownPercent: 100},
	}})
	want := PairTotals{Amounts: Amounts{Claimed: 130, Downloaded: 70, Charged: 70, SeededMs: 10}, Snatches: 1}
	if listed := f.listPairs(1); listed[Pair{1, hash}] != want || listed[Pair{1, other}].Claimed != 5 || len(f.Leader.(*Shard).ahead.pairs) > 0 {
		t.Errorf("got %+v", listed)
	}
}

func TestSalvagedUploadThatNobodyReportsAgainIsHeldUntilAPardon(t *testing.T) {
	f, hash := startWithTransfers(t), model.InfoHash{1}
	f.takeAhead(outbox.Usage{Member: 1, InfoHash: hash, Uploaded: 100, UpPercent: 300})
	f.NowMs += 30 * model.DayMs // until the restore
	torrents := &servingShards{f: f}
	for _, waitMs := range []int64{0, f.policy.HorizonMs()} {
		torrents.serve(waitMs)
		if f.claim(1, 1000, 1000); f.listPairs(1)[Pair{1, hash}].JudgedHeld != 0 {
			t.Fatal("the upload was held while its client could report it again")
		}
	}
	torrents.serve(f.policy.HorizonMs())
	f.claim(1, 1000, 1000)
	if account := call(f, GetMember, 1); account.Pending() != 0 || account.JudgedHeld() != 100 || account.Credited != 3000 {
		t.Errorf("got %+v", account.Balance)
	}
	if f.pardon(); f.byTorrent()[hash].Awarded != 300 {
		t.Errorf("after a pardon: %+v", f.byTorrent()[hash])
	}
	f.wantReplay()
}

func (*keeper) HaveServed(int64, int64, fsm.Group) ([]outbox.BatchID, bool) { return nil, false }

// servingShards are torrent shards that serve only when they are told to.
type servingShards struct {
	keeper
	f       *fixture
	periods []model.Period
	backlog []outbox.BatchID
}

func (s *servingShards) HaveServed(sinceMs, forMs int64, _ fsm.Group) ([]outbox.BatchID, bool) {
	for _, p := range s.periods {
		forMs -= p.OverlapMs(model.Period{FromMs: sinceMs, ToMs: s.f.NowMs})
	}
	return s.backlog, forMs <= 0
}

func (s *servingShards) serve(forMs int64) {
	s.periods = append(s.periods, model.Period{FromMs: s.f.NowMs, ToMs: s.f.NowMs + forMs})
	s.f.NowMs += forMs
	for range 3 {
		if _, err := Tend(s.f.Twins, group, s); err != nil {
			s.f.Fatal(err)
		}
	}
}

func TestSalvagedUsageIsNotCountedAgainAfterAnOutageOrBehindABacklog(t *testing.T) {
	for _, backlog := range []bool{false, true} {
		f, usage := startWithTransfers(t), outbox.Usage{Member: 1, InfoHash: model.InfoHash{1}, Uploaded: 100}
		torrents := &servingShards{f: f}
		f.takeAhead(usage)
		torrents.serve(0)
		for range 3 {
			if f.claim(1, 1000, 1000); backlog {
				torrents.backlog = []outbox.BatchID{{Source: fsm.Layout{TorrentShards: 1}.TorrentGroups()[0], Seq: 99}}
				torrents.serve(f.policy.HorizonMs())
			} else {
				f.NowMs += f.policy.HorizonMs()
				torrents.serve(0)
			}
		}
		f.deliver(outbox.Batch{Usage: []outbox.Usage{usage}})
		if got := f.listPairs(1)[Pair{1, usage.InfoHash}].Claimed; got != 100 {
			t.Errorf("backlog %t: %d bytes of 100 are claimed", backlog, got)
		}
	}
}
