package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// checkRulesRepeated has a download that ran across a restore try again while the site repeats its later changes.
// A freeleech may be among them, and a charge is never taken back. The wait ends after half an interval,
// so that the download still backs its uploaders' claims. A stopped is not sent again.
func (s level3) checkRulesRepeated(a *model.Announce) error {
	if !a.Authorization.MovingIn || a.Event == model.EventStopped || a.CountOnly || a.Terms.DownPercent == 0 || !s.frame.BeforeRestore(s.frame.Clock.Ago(s.frame.Policy.IntervalMs/2)) {
		return nil
	}
	if sw := s.swarms.Find(a.InfoHash); sw != nil && s.downloadsAcrossRestore(sw, a) {
		return fsm.ErrUnavailable
	}
	return nil
}

// downloadsAcrossRestore reports whether a's counters or its tracker id show a download that its client's record in the backup lacks.
func (s level3) downloadsAcrossRestore(sw *swarms.Swarm, a *model.Announce) bool {
	var r count.Record
	i := sw.Find(a.Member, &a.PeerID)
	if i == swarms.NoPeer {
		i = s.predecessor(sw, a, &r)
	} else if sw.At(i).Role == swarms.RoleAlias {
		i = sw.At(i).Position
	}
	if i == swarms.NoPeer {
		return false
	}
	p := sw.At(i)
	s.swarms.Counters.Read(p, &r)
	if s.backupCrossedBy(r.Chain(), a) != 0 && r.Chain().LacksDownload(a) {
		return true
	}
	before := r.Summary()
	return s.frame.BeforeRestore(p.CurrentAtMs()) && a.Downloaded > 0 && (a.Left < before.Left() || a.Downloaded != before.Downloaded())
}

// backupCrossedBy returns the time of the latest restore's backup if a echoes a tracker id from before that restore,
// and its chain has counted nothing since. Otherwise it returns zero, so an old id dates only one rise.
func (s level3) backupCrossedBy(chain count.Chain, a *model.Announce) int64 {
	if a.TrackerID.Chain == 0 || !s.restoredSince(a.TrackerID.AtMs) {
		return 0
	}
	lost := s.frame.Clock.Restores(0)
	if atMs := lost[len(lost)-1].FromMs; chain.StandsSince(atMs, &a.TrackerID) {
		return atMs
	}
	return 0
}

// mayHaveStoppedUnseen reports whether a starts a run of a peer whose stopped a restore may have lost.
func (s level3) mayHaveStoppedUnseen(p *swarms.Peer, a *model.Announce) bool {
	return a.Event == model.EventStarted && s.frame.Policy.Follows(model.RestoredTerms) && s.frame.BeforeRestore(p.HeardAtMs)
}

// overtakenBySnatch reports whether bytes that p has just counted belong to a download that has ended a token
// within the last grace. Either p has finished it, or a later launch of its client has been heard first.
func (s level3) overtakenBySnatch(sw *swarms.Swarm, p *swarms.Peer, a *model.Announce, before count.Summary, out count.Outcome) bool {
	// A stale start makes p seem to download again, and a late stopped then passes for that run's unless its tracker id refutes it.
	late := (out.AnsweredAtMs == 0 || a.CountOnly) && (out.Age < count.Repeated || a.Event == model.EventStopped)
	finished := p.Flags&swarms.FlagSnatched != 0 && (before.Left() == 0 || late)
	if !finished && p.Flags&(swarms.FlagReplaced|swarms.FlagRecalled) == 0 {
		return false
	}
	t, spent := s.teller.SpentTokens[frame.Subject{Member: p.Member, Hash: sw.Hash}]
	return spent && (t.EndedAtMs == 0 || s.frame.Clock.NowMs-t.EndedAtMs <= s.frame.Policy.GraceMs())
}
