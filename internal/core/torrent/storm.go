package torrent

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/neighbours"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

const (
	// A swarm is a storm from the moment at which it has stormLeechers at once, and no more
	// seeders than leechers. Level 2 counts peers, and level 3 members. Fitted: in smaller swarms everyone knows everyone anyway.
	stormLeechers = 128
	// foundersMax is chosen. A swarm with more peers at that moment, as after an upgrade, has
	// too many connections that nobody recorded.
	foundersMax = 4 * stormLeechers
	// stormTrialsMax is chosen: the closed audits of one storm in one round of the planner.
	stormTrialsMax = 4096
)

// AssumePlainLists is for a backtest of announces that another tracker answered, whose
// clients never saw this shard's neighbours. It is no part of the replicated state, and
// must be called before the first announce.
func (s *Shard) AssumePlainLists(plain bool) { s.plainLists = plain }

// followStorm gives an announce to the swarm's neighbours, and starts them if it makes a storm.
func (s *Shard) followStorm(sw *swarm, self int32, news *window.Heard) {
	leechers, seeders := len(sw.lists[roleLeecher]), len(sw.lists[roleSeeder])
	awaitsSize := sw.pieceLength == model.UnknownShape.PieceLength && s.policy.Follows(model.ResizedStorms)
	starts := sw.storm == nil && leechers >= stormLeechers && seeders <= leechers && leechers+seeders <= foundersMax &&
		(sw.size > 0 || awaitsSize) && s.policy.Follows(model.StormNeighbours) && !s.plainLists
	if starts && s.policy.Follows(model.StormTours) {
		leechers, seeders = sw.countMembers(roleLeecher), sw.countMembers(roleSeeder)
		starts = leechers >= stormLeechers && seeders <= leechers
	}
	if sw.storm == nil && !starts {
		return
	}
	// No client can choose the shard's count of announces, or knows it.
	seed := model.Mix(uint64(s.clock.NowMs) + model.Mix(uint64(s.announces)))
	if !starts {
		p := &sw.peers[self]
		heard := s.standing(p)
		heard.Uploaded, heard.Stopped = news.Uploaded, !p.listed() && sw.latestPeer(p.member) == nil
		if s.policy.Follows(model.StormTours) {
			heard.Charged = news.Charged
		}
		if s.policy.Follows(model.ResizedStorms) && sw.size > 0 {
			sw.storm.Resize(sw.size)
		}
		sw.storm.Hear(&heard, s.clock.NowMs, seed)
		s.bookTour(sw, p, seed)
		return
	}
	var founders []neighbours.Announce
	for p := range sw.listedPeers(0) {
		founders = append(founders, s.standing(p))
	}
	sw.storm = neighbours.New(founders, max(sw.size, model.UnknownShape.Size), s.policy.IntervalMs, s.clock.NowMs, seed)
	if s.policy.Follows(model.StormTours) {
		sw.storm.NoteToursFromStart()
	}
}

// countMembers returns how many members have a listed peer in a role. One may have dozens.
func (sw *swarm) countMembers(r role) int {
	members := make([]model.MemberID, 0, foundersMax)
	for _, i := range sw.lists[r] {
		members = append(members, sw.peers[i].member)
	}
	slices.Sort(members)
	return len(slices.Compact(members))
}

func (s *Shard) standing(p *peer) neighbours.Announce {
	counted := s.counted(p)
	return neighbours.Announce{Member: p.member, Left: counted.Left(), Seeds: p.role == roleSeeder, Downloaded: counted.Downloaded() > 0 && p.role == roleSeeder}
}

// pickNeighbours is pick in a storm. Beside its neighbours, a member is shown its auditor,
// or else one of the watchers.
func (t *scratch) pickNeighbours(sw *swarm, p *peer, want int, random *draws) {
	t.picks = t.picks[:0]
	if !sw.isolates(p.member) {
		t.picks = sw.appendNewest(t.picks, sw.storm.Listed(p.member))
	}
	isolations, shown := sw.watched && sw.buffer.IsolatesAnyone(), t.picks[:0]
	for _, i := range t.picks {
		i = sw.shownTo(p, i)
		if i != noPeer && (!isolations || !sw.isolates(sw.peers[i].member)) {
			shown = append(shown, i)
		}
	}
	t.picks = shown
	shuffle := func() {
		for i := range t.picks {
			other := random.below(i + 1)
			t.picks[i], t.picks[other] = t.picks[other], t.picks[i]
		}
	}
	shuffle()
	if len(t.witnesses) == 0 || want == 0 {
		t.picks = t.picks[:min(want, len(t.picks))]
		return
	}
	witness := len(t.witnesses) - 1
	if !sw.buffer.UnderAudit(p.member) && !sw.buffer.Toured(p.member) {
		witness = random.below(len(t.witnesses))
	}
	t.picks = append(t.picks[:min(want-1, len(t.picks))], ^int32(witness))
	shuffle()
}

// shownTo returns the first record that p has a use for, in the chain from i.
func (sw *swarm) shownTo(p *peer, i int32) int32 {
	for ; i != noPeer; i = sw.peers[i].older {
		switch c := sw.contact(i); {
		case c.role == roleLeecher || c.role == roleSeeder && p.role != roleSeeder:
			return i
		case c.kind&contactHasOlder == 0:
			return noPeer
		}
	}
	return noPeer
}

// busyInStorm reports whether a member gets the short interval.
func (s *Shard) busyInStorm(sw *swarm, member model.MemberID) bool {
	return sw.storm != nil && (sw.storm.Busy(member, s.clock.NowMs, s.hosts.audited(&s.frame)) ||
		sw.watched && (sw.buffer.UnderAudit(member) || sw.buffer.OnTrial(member) || s.policy.Follows(model.StormTours) && sw.storm.OwesPiece(member)))
}

// stormScene completes a scene in which a member has only its neighbours to upload to.
func (f *frame) stormScene(sw *swarm, member model.MemberID, scene *window.Scene) {
	scene.Leechers = slices.DeleteFunc(sw.storm.AppendListed(nil, member, true), func(other model.MemberID) bool {
		return sw.latestPeer(other) == nil
	})
	scene.LeechedAtMs = sw.storm.LeechedAtMs(member, f.clock.NowMs)
}

// surveyStorm adds the members of a storm that await a probe or a closed audit.
func (s *Shard) surveyStorm(sw *swarm, probesMax int, reply *SurveyReply) {
	if s.policy.Follows(model.StormTours) {
		// A first seeder may leave before the probes begin, and is paid only once it has sent a piece.
		for _, member := range sw.storm.EarlySeeders() {
			if candidate, ok := s.candidate(sw, member); ok && !candidate.Audited && sw.buffer.MayAskForPiece(member) {
				reply.Free = append(reply.Free, candidate)
			}
		}
		reply.Storms = append(reply.Storms, s.describeStorm(sw))
	}
	probes, trials := sw.storm.Unaudited(probesMax, stormTrialsMax, s.clock.NowMs)
	reply.Untried = append(reply.Untried, trials...)
	for _, member := range probes {
		if candidate, ok := s.candidate(sw, member); ok && !candidate.Audited {
			reply.Unprobed = append(reply.Unprobed, candidate)
		}
	}
}

// surveyStorms is a survey of nothing else, which is cheap while there is none.
func (s *Shard) surveyStorms(request *SurveyRequest) (reply SurveyReply, err error) {
	for sw := range s.unpackedSwarms() {
		if sw.storm != nil && sw.buffer != nil {
			s.surveyStorm(sw, request.Witnesses, &reply)
			reply.NeedProof = append(reply.NeedProof, sw.hash)
		}
	}
	reply.Spend = s.traffic.Spend
	reply.Hosts, err = s.witnessHosts(nil)
	return reply, err
}

// repeatProbes looks at those that have just ended. From level 3 one that speaks against its member is repeated too.
func (f *frame) repeatProbes(sw *swarm, endedBefore int) {
	for probe := range sw.buffer.EndedProbes(endedBefore) {
		if probe.Received == 0 {
			sw.storm.RepeatProbes([]model.MemberID{probe.Member})
		} else if f.policy.Follows(model.StormTours) {
			sw.storm.DoubtProbe(probe.Member, probe.Received, probe.UnchokedMs)
		}
		if f.policy.Follows(model.SecondProbes) {
			sw.storm.DoubtLargeClaim(probe.Member)
		}
	}
}

func (sw *swarm) noteStormAudit(a *model.Assignment) {
	if sw.storm != nil {
		sw.storm.NoteAudit(a.Member, a.Kind)
	}
}

// AssumesPlainLists returns what AssumePlainLists was last given.
func (s *Shard) AssumesPlainLists() bool { return s.plainLists }
