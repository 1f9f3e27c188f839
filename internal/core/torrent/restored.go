package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/identity"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// NoteMovingIn says that members and torrents which a restored backup lacks are still told to try again.
var NoteMovingIn = fsm.Command(161, func(s *Shard, _ fsm.Stamp, _ *codec.Empty) (codec.Empty, error) {
	s.sealer.MovingInAtMs = s.frame.Clock.NowMs
	return codec.Empty{}, nil
}).Since(model.Level3)

// NoteRestore tells the state in a backup that another cluster may have gone on from it. It is for the state from
// which every founder of a restored cluster starts, and never for a running replica.
func (s *Shard) NoteRestore() {
	for sw := range s.swarms.All() {
		// A secret draw may have been shown after the backup was taken.
		if sw.Buffer != nil && sw.Buffer.ForgetDraws(&s.frame.Clock, &s.frame.Policy) {
			s.swarms.Reschedule(sw)
		}
		if sw.HasCanaries && s.frame.Policy.Follows(model.OwnFaults) {
			sw.Buffer.Canaries.NoteRestore()
		}
	}
	s.sealer.EndLeases()
	s.slotCensus = nil
	s.forgetSettledMove()
	s.frame.Clock.MarkRestore()
	s.outbox.NoteRestore(s.archive)
}

// finishedInLostTime reports whether the first announce of a peer shows a download whose completed only a lost cluster has heard.
// A measured client's downloaded is of its present run, of which the backup has no record.
func (s *Shard) finishedInLostTime(who *identity.Sender, a *model.Announce) bool {
	fetched := a.Downloaded > who.Swarm.Size/2 || a.Downloaded > 0 && who.Earlier.Left > 0
	if !fetched || a.Left > 0 || a.Event == model.EventStarted || !proof.IsMeasured(&a.PeerID) || !s.frame.Policy.Follows(model.PresenceApart) {
		return false
	}
	if s.mayHaveImportedItsSnatch(who.Swarm) {
		return false
	}
	// Every client that still runs is heard within that time, once the site has moved in again.
	sinceMs := s.frame.Clock.Ago(window.ListedMs(&s.frame.Policy))
	return s.frame.BeforeRestore(sinceMs) || len(s.frame.Clock.Restores(0)) > 0 && s.sealer.MovingInAtMs > sinceMs
}
