package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// NoteMovingIn says that members and torrents which a restored backup lacks are still told to try again.
var NoteMovingIn = fsm.Command(161, func(s *Shard, _ fsm.Stamp, _ *codec.Empty) (codec.Empty, error) {
	s.movingInAtMs = s.clock.NowMs
	return codec.Empty{}, nil
}).Since(model.Level3)

// NoteRestore tells the state in a backup that another cluster may have gone on from it. It is for the state from
// which every founder of a restored cluster starts, and never for a running replica.
func (s *Shard) NoteRestore() {
	for sw := range s.allSwarms() {
		// A secret draw may have been shown after the backup was taken.
		if sw.buffer != nil && sw.buffer.ForgetDraws(&s.clock, &s.policy) {
			s.reschedule(sw)
		}
		if sw.hasCanaries && s.policy.Follows(model.OwnFaults) {
			sw.buffer.Canaries.NoteRestore()
		}
	}
	s.leases, s.slotCensus = nil, nil
	s.forgetSettledMove()
	s.clock.MarkRestore()
	s.outbox.NoteRestore(s.archive)
}

// beforeRestore reports whether a time is in the backup of the latest restore.
func (f *frame) beforeRestore(atMs int64) bool {
	lost := f.clock.Restores(0)
	return len(lost) > 0 && atMs <= lost[len(lost)-1].FromMs
}

// finishedInLostTime reports whether the first announce of a peer shows a download whose completed only a lost cluster has heard.
// A measured client's downloaded is of its present run, of which the backup has no record.
func (s *Shard) finishedInLostTime(who *sender, a *model.Announce) bool {
	fetched := a.Downloaded > who.swarm.size/2 || a.Downloaded > 0 && who.earlier.left > 0
	if !fetched || a.Left > 0 || a.Event == model.EventStarted || !proof.IsMeasured(&a.PeerID) || !s.policy.Follows(model.PresenceApart) {
		return false
	}
	if s.mayHaveImportedItsSnatch(who.swarm) {
		return false
	}
	// Every client that still runs is heard within that time, once the site has moved in again.
	sinceMs := s.clock.Ago(window.ListedMs(&s.policy))
	return s.beforeRestore(sinceMs) || len(s.clock.Restores(0)) > 0 && s.movingInAtMs > sinceMs
}

// withTimeLostToRestores adds to a window's outages each time in which downloads were reported to a cluster
// that is lost. It lasts until all clients are heard again, since one that began meanwhile counts only from then.
// Members that are newer than the backup can be heard only once the site has moved in again.
func (s *Shard) withTimeLostToRestores(outages []model.Period) []model.Period {
	if !s.policy.Follows(model.RestoredTerms) {
		return outages
	}
	lost := s.clock.Restores(s.policy.DueAfterMs())
	if last := len(lost) - 1; last >= 0 && s.movingInAtMs > lost[last].FromMs {
		lost[last].ToMs = max(lost[last].ToMs, s.clock.After(s.movingInAtMs, s.policy.DueAfterMs()))
	}
	return append(outages, lost...)
}
