package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// checkRulesRepeated has a download that ran across a restore try again while the site repeats its later changes.
// A freeleech may be among them, and a charge is never taken back. The wait ends after half an interval,
// so that the download still backs its uploaders' claims. A stopped is not sent again.
func (s level3) checkRulesRepeated(a *model.Announce) error {
	if !a.Authorization.MovingIn || a.Event == model.EventStopped || a.CountOnly || a.Terms.DownPercent == 0 || !s.beforeRestore(s.clock.Ago(s.policy.IntervalMs/2)) {
		return nil
	}
	if sw := s.swarm(a.InfoHash); sw != nil && s.downloadsAcrossRestore(sw, a) {
		return fsm.ErrUnavailable
	}
	return nil
}

// downloadsAcrossRestore reports whether a's counters or its tracker id show a download that its client's record in the backup lacks.
func (s level3) downloadsAcrossRestore(sw *swarm, a *model.Announce) bool {
	var r count.Record
	i := sw.find(a.Member, &a.PeerID)
	if i == noPeer {
		i = s.predecessor(sw, a, &r)
	} else if sw.peers[i].role == roleAlias {
		i = sw.peers[i].position
	}
	if i == noPeer {
		return false
	}
	p := &sw.peers[i]
	s.counters.read(p, &r)
	if s.backupCrossedBy(r.Chain(), a) != 0 && r.Chain().LacksDownload(a) {
		return true
	}
	before := r.Summary()
	return s.beforeRestore(p.currentAtMs()) && a.Downloaded > 0 && (a.Left < before.Left() || a.Downloaded != before.Downloaded())
}

// backupCrossedBy returns the time of the latest restore's backup if a echoes a tracker id from before that restore,
// and its chain has counted nothing since. Otherwise it returns zero, so an old id dates only one rise.
func (s level3) backupCrossedBy(chain count.Chain, a *model.Announce) int64 {
	if a.TrackerID.Chain == 0 || !s.restoredSince(a.TrackerID.AtMs) {
		return 0
	}
	lost := s.clock.Restores(0)
	if atMs := lost[len(lost)-1].FromMs; chain.StandsSince(atMs, &a.TrackerID) {
		return atMs
	}
	return 0
}

// mayHaveStoppedUnseen reports whether a starts a run of a peer whose stopped a restore may have lost.
func (s level3) mayHaveStoppedUnseen(p *peer, a *model.Announce) bool {
	return a.Event == model.EventStarted && s.policy.Follows(model.RestoredTerms) && s.beforeRestore(p.heardAtMs)
}

// overtakenBySnatch reports whether bytes that p has just counted belong to a download that has ended a token
// within the last grace. Either p has finished it, or a later launch of its client has been heard first.
func (s level3) overtakenBySnatch(sw *swarm, p *peer, a *model.Announce, before count.Summary, out count.Outcome) bool {
	// A stale start makes p seem to download again, and a late stopped then passes for that run's unless its tracker id refutes it.
	late := (out.AnsweredAtMs == 0 || a.CountOnly) && (out.Age < count.Repeated || a.Event == model.EventStopped)
	finished := p.flags&flagSnatched != 0 && (before.Left() == 0 || late)
	if !finished && p.flags&(flagReplaced|flagRecalled) == 0 {
		return false
	}
	t, spent := s.spentTokens[subject{p.member, sw.hash}]
	return spent && (t.endedAtMs == 0 || s.clock.NowMs-t.endedAtMs <= s.policy.GraceMs())
}
