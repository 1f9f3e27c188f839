package audit_test

import (
	"cmp"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
)

// A free download waits for its member's first piece, unless nobody can ever ask for one.
func TestShardsLearnWhetherAFreeDownloadCanBeAudited(t *testing.T) {
	s := newSite(t, 2, 3)
	s.edit = func(a *model.Announce) {
		a.Left = 1 << 30 // nobody seeds, so no assignment shows that a torrent has its file
		if a.Member == 1 {
			a.Terms.DownPercent, a.Downloaded = 0, s.nowMs%model.DayMs
			a.Left = 1<<30 - 1 // too little for a piece, so no audit is assigned for it
		}
	}
	check := func(hasFile bool) {
		var sealed int
		for _, group := range layout.TorrentGroups() {
			s.must((&pipeline.Finalizer{Caller: s, Layout: layout, Shard: group, Unauditable: s.directory().Unauditable, OnScored: func(in *evidence.Inputs, _ *evidence.Result) {
				sealed++
				if !in.Audited || in.Unauditable != (in.InfoHash == hashOf(0) && !hasFile) {
					t.Errorf("torrent %v is audited: %v, and unauditable: %v", in.InfoHash, in.Audited, in.Unauditable)
				}
			}}).Run())
		}
		if sealed < 3 {
			t.Errorf("only %d windows were sealed", sealed)
		}
	}
	s.rounds(12)
	check(false)
	s.must(directory.PutFile.Do(s, directory.Act{}, &directory.File{InfoHash: hashOf(0), Size: 1 << 30, PieceLength: pieceLength}))
	s.rounds(8)
	check(true)
}

func TestWindowsRecordWhenWitnessesWereLastAway(t *testing.T) {
	s := newSite(t, 2, 3)
	awayMs := func() (latestMs int64) {
		for _, group := range layout.TorrentGroups() {
			s.must((&pipeline.Finalizer{Caller: s, Layout: layout, Shard: group, OnScored: func(in *evidence.Inputs, _ *evidence.Result) {
				latestMs = max(latestMs, in.WitnessesAwayMs)
			}}).Run())
		}
		return latestMs
	}
	s.edit = func(a *model.Announce) { a.Uploaded = s.nowMs % model.DayMs }
	s.rounds(12)
	if atMs := awayMs(); atMs != 0 {
		t.Errorf("they were away at %d", atMs)
	}
	s.nowMs += 3 * intervalMs
	backMs := s.nowMs
	s.rounds(12)
	if atMs := awayMs(); atMs < backMs || atMs > backMs+intervalMs {
		t.Errorf("they were last away at %d, and back at %d", atMs, backMs)
	}
}

// Member 1 claims once, and then stays with its counter at rest. Nobody sends a good piece.
func TestAMemberWithHeldBytesIsAskedEverMoreSeldomWhateverItAnnounces(t *testing.T) {
	for _, left := range []int64{0, 1 << 30} {
		s, startMs := newSite(t, 2, 3), int64(0)
		s.choking = true
		s.edit = func(a *model.Announce) {
			if startMs = cmp.Or(startMs, s.nowMs); a.Member == 2 {
				a.Left = left // which makes the swarm busy, or not
			} else if a.InfoHash == hashOf(1) && s.nowMs > startMs {
				a.Uploaded = 1 << 20
			}
			if a.InfoHash != hashOf(1) {
				a.Event = model.EventStopped
			}
		}
		var asked int
		for range 60 * 4 {
			for _, a := range s.rounds(1) {
				if a.Member == 1 && a.Kind == model.AuditServing {
					asked++
				}
			}
			for _, group := range layout.TorrentGroups() {
				s.must((&pipeline.Finalizer{Caller: s, Layout: layout, Shard: group}).Run())
			}
		}
		if asked < 5 || asked > 15 {
			t.Errorf("beside a member that lacks %d bytes, it is asked %d times in 60 intervals", left, asked)
		}
	}
}
