package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// A tracker id outlasts Transmission's peer ids, so all the records of one launch hold the same
// count.Chain. Any other client's lies in its one record.

// echo is what the announce that is being applied has done with its chain.
type echo struct {
	peerID    model.PeerID
	echoed    model.TrackerID
	shared    bool
	chain     count.Chain // if it is shared
	counted   bool
	snatches  int64           // the swarm's before it
	trackerID model.TrackerID // for the reply
	// backupAtMs is set if a shared chain crosses a restore. Its bytes may go to a record that is younger than they are.
	backupAtMs int64
}

// openChain comes before a is applied, which may retire the records that hold its chain.
func (s level3) openChain(sw *swarms.Swarm, a *model.Announce) {
	e := &s.earlier.echo
	if *e = (echo{peerID: a.PeerID, echoed: a.TrackerID, shared: s.tiered(a), snatches: sw.Snatches}); e.shared {
		var r count.Record
		s.namesakes(sw, a, &r, func(int32) { e.chain = e.chain.Or(r.Chain(), &e.echoed) })
		// A known peer id's record dates what is on its counters.
		if atMs := s.backupCrossedBy(e.chain, a); atMs != 0 && (e.chain.Lacks(&e.echoed) || sw.Find(a.Member, &a.PeerID) == swarms.NoPeer) {
			e.backupAtMs = atMs
		}
	}
}

// shareChain comes before r counts an announce.
func (s level3) shareChain(r *count.Record) {
	if e := &s.earlier.echo; e.shared {
		e.chain = r.Chain().Or(e.chain, &e.echoed)
		if !s.restoredSince(e.echoed.AtMs) {
			e.chain.Recover(&e.echoed)
		}
		r.Share(e.chain)
	}
}

// note comes after r has counted a, which is either that announce or a stopped that was held for an earlier peer id.
func (e *echo) note(r *count.Record, a *model.Announce, trackerID model.TrackerID) {
	if e.chain = r.Chain(); a.PeerID == e.peerID {
		e.counted, e.trackerID = true, trackerID
	}
}

// closeChain comes after a has gone to the record self.
func (s level3) closeChain(sw *swarms.Swarm, self int32, a *model.Announce) {
	e := &s.earlier.echo
	own := self != swarms.NoPeer && sw.At(self).ID == a.PeerID
	if own && !e.counted && s.frame.Policy.Follows(model.TrackerIDs) {
		var gains bool
		s.editCounter(sw.Edit(self), func(r *count.Record) {
			if s.shareChain(r); a.CountOnly {
				return // its record must hold the chain all the same, since it may replace the last that did
			}
			if gains = e.shared && e.chain.Gains(a, s.frame.Clock.NowMs, &s.frame.Policy); !gains {
				e.note(r, a, r.Greet(a, s.frame.Clock.NowMs, &s.frame.Policy))
			}
		})
		if gains {
			s.update(sw, self, a) // a new peer id's first announce has bytes of its own
		}
	}
	if e.shared && (e.counted || own) {
		var r count.Record
		share := func(at int32) {
			p := sw.Edit(at)
			if sw.Snatches != e.snatches {
				p.Flags |= swarms.FlagSnatched // the download may end in any of them
			}
			s.editCounter(p, func(r *count.Record) { r.Share(e.chain) })
			s.swarms.Counters.Read(sw.At(at), &r)
		}
		if s.namesakes(sw, a, &r, share); own {
			share(self)
		}
	}
	e.shared, e.backupAtMs = false, 0
}

// admitLateStart is admitAfter for a start that has bytes of its own run, since its first try failed.
func (s level3) admitLateStart(sw *swarms.Swarm, a *model.Announce, previous int32) int32 {
	first := *a
	first.Uploaded, first.Downloaded, first.Corrupt, first.Left = 0, 0, 0, model.Add(a.Left, a.Downloaded)
	self := s.admitAfter(sw, &first, previous, sw.LatestOf(a.Member))
	s.update(sw, self, a)
	return self
}
