package pipeline

import (
	"errors"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// dueSite has a window due for each of many torrents of one shard, and members 1 to 3 have records.
type dueSite struct {
	*site
	hashes    []model.InfoHash
	finalizer Finalizer
	// scored counts the windows, and lacking those in which a member with a claim had no prior.
	scored, lacking int
}

func newDueSite(t *testing.T) *dueSite {
	s, shard := &dueSite{site: newSite(t, model.DefaultPolicy(60_000, 60_000))}, layout.TorrentGroups()[0]
	batch := outbox.Batch{Source: layout.TorrentGroups()[1], Seq: 1}
	for member := model.MemberID(1); member <= 3; member++ {
		batch.Usage = append(batch.Usage, outbox.Usage{Member: member, Uploaded: 1000})
		batch.Findings = append(batch.Findings, evidence.Finding{Version: evidence.Version2, Member: member, Claimed: 1000, Backed: 1000, Weighted: 1000})
	}
	if _, err := ledger.Deliver.Call(s, layout.MemberGroups()[0], &batch); err != nil {
		t.Fatal(err)
	}
	s.nowMs += 600_000
	if err := (&Sequencer{Caller: s, Layout: layout.Fixed(), Shard: layout.MemberGroups()[0]}).Run(s.nowMs); err != nil {
		t.Fatal(err)
	}
	for n := 0; len(s.hashes) < 600; n++ {
		if hash := (model.InfoHash{byte(n), byte(n >> 8)}); layout.TorrentGroup(hash) == shard {
			s.hashes = append(s.hashes, hash)
		}
	}
	s.trade(1)
	s.pass(140_000)
	s.finalizer = Finalizer{Caller: s, Layout: layout, Shard: shard, Outages: &Outages{NowMs: func() int64 { return s.nowMs }}}
	s.finalizer.OnScored = func(in *evidence.Inputs, _ *evidence.Result) {
		if s.scored++; slices.ContainsFunc(slices.Concat(in.Claims, in.Later), func(c evidence.Claim) bool {
			return !slices.ContainsFunc(in.Priors, func(p evidence.Prior) bool { return p.Member == c.Member })
		}) {
			s.lacking++
		}
	}
	return s
}

func (s *dueSite) trade(member model.MemberID) {
	for _, hash := range s.hashes {
		for _, bytes := range []int64{0, 1 << 20} {
			a := model.Announce{Member: member, InfoHash: hash, Uploaded: bytes, Downloaded: bytes, Left: 1<<30 - bytes}
			_, _ = s.Propose(layout.TorrentGroup(hash), torrent.AppendAnnounce(nil, &a)) // the site has no fault there
		}
	}
}

func (s *dueSite) pass(ms int64) {
	for endMs := s.nowMs + ms; s.nowMs < endMs; {
		s.nowMs += 1000
		if _, err := torrent.Tick.Call(s, layout.TorrentGroups()[0], &torrent.TickRequest{Served: true}); err != nil {
			s.Fatal(err)
		}
	}
}

func TestWindowsWaitOutAMemberShardsShortOutage(t *testing.T) {
	s := newDueSite(t)
	s.down = layout.MemberGroups()[0]
	for range priorsWaitMs/1000 - 1 {
		if err := s.finalizer.Run(); !errors.Is(err, fsm.ErrUnavailable) {
			t.Fatalf("the run ends with %v", err)
		}
		s.pass(1000)
	}
	s.down = 0
	if err := s.finalizer.Run(); err != nil || s.scored < len(s.hashes) || s.lacking > 0 {
		t.Errorf("%d of %d windows lack priors, and the error is %v", s.lacking, s.scored, err)
	}
}

func TestALastingOutageCostsOnlyThePriorsOfItsOwnTimeAndIsReported(t *testing.T) {
	s, pages := newDueSite(t), 0
	s.down = layout.MemberGroups()[0]
	s.finalizer.OnPage = func() {
		if pages++; pages == 1 {
			s.down = 0
			s.pass(retryAfterMs)
		}
	}
	var err error
	for began := s.nowMs; s.scored == 0 && s.nowMs-began <= priorsWaitMs; s.pass(1000) {
		err = s.finalizer.Run()
	}
	if s.scored < len(s.hashes) || s.lacking == 0 || s.lacking > s.scored/2 || !errors.Is(err, fsm.ErrUnavailable) {
		t.Errorf("%d of %d windows lack priors, and the error is %v", s.lacking, s.scored, err)
	}
}

func TestMembersWhoComeBetweenTwoPartsHaveTheirPriors(t *testing.T) {
	s, pages := newDueSite(t), 0
	s.finalizer.OnTime = func() bool { return true }
	s.finalizer.OnPage = func() {
		if pages++; pages == 1 {
			s.trade(2)
		}
	}
	if err := s.finalizer.Run(); err != nil || pages < 3 || s.lacking > 0 {
		t.Errorf("%d of %d windows in %d parts lack priors, and the error is %v", s.lacking, s.scored, pages, err)
	}
}
