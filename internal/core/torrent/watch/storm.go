package watch

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/neighbours"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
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

// followStorm gives an announce to the swarm's neighbours, and starts them if it makes a storm.
func (s *Watch) followStorm(sw *swarms.Swarm, self int32, news *window.Heard, t *account.Tally) {
	leechers, seeders := len(sw.List(swarms.RoleLeecher)), len(sw.List(swarms.RoleSeeder))
	awaitsSize := sw.PieceLength == model.UnknownShape.PieceLength && s.Policy.Follows(model.ResizedStorms)
	starts := sw.Storm == nil && leechers >= stormLeechers && seeders <= leechers && leechers+seeders <= foundersMax &&
		(sw.Size > 0 || awaitsSize) && s.Policy.Follows(model.StormNeighbours) && !s.PlainLists
	if starts && s.Policy.Follows(model.StormTours) {
		leechers, seeders = countMembers(sw, swarms.RoleLeecher), countMembers(sw, swarms.RoleSeeder)
		starts = leechers >= stormLeechers && seeders <= leechers
	}
	if sw.Storm == nil && !starts {
		return
	}
	// No client can choose the shard's count of announces, or knows it.
	seed := model.Mix(uint64(s.Clock.NowMs) + model.Mix(uint64(s.swarms.Announces)))
	if !starts {
		p := sw.At(self)
		heard := s.standing(p, t)
		heard.Uploaded, heard.Stopped = news.Uploaded, !p.Listed() && sw.LatestPeer(p.Member) == nil
		if s.Policy.Follows(model.StormTours) {
			heard.Charged = news.Charged
		}
		if s.Policy.Follows(model.ResizedStorms) && sw.Size > 0 {
			sw.Storm.Resize(sw.Size)
		}
		sw.Storm.Hear(&heard, s.Clock.NowMs, seed)
		s.bookTour(sw, p, seed)
		return
	}
	var founders []neighbours.Announce
	for p := range sw.ListedPeers(0) {
		founders = append(founders, s.standing(p, nil))
	}
	sw.Storm = neighbours.New(founders, max(sw.Size, model.UnknownShape.Size), s.Policy.IntervalMs, s.Clock.NowMs, seed)
	if s.Policy.Follows(model.StormTours) {
		sw.Storm.NoteToursFromStart()
	}
}

// countMembers returns how many members have a listed peer in a role. One may have dozens.
func countMembers(sw *swarms.Swarm, r swarms.Role) int {
	members := make([]model.MemberID, 0, foundersMax)
	for _, i := range sw.List(r) {
		members = append(members, sw.At(i).Member)
	}
	slices.Sort(members)
	return len(slices.Compact(members))
}

// standing reads p's account, unless t has just concluded with that.
func (s *Watch) standing(p *swarms.Peer, t *account.Tally) neighbours.Announce {
	var left, downloaded int64
	if t != nil {
		left, downloaded = t.Lacks, t.Fetched
	} else {
		counted := s.swarms.Counted(p)
		left, downloaded = counted.Left(), counted.Downloaded()
	}
	return neighbours.Announce{Member: p.Member, Left: left, Seeds: p.Role == swarms.RoleSeeder, Downloaded: downloaded > 0 && p.Role == swarms.RoleSeeder}
}

// stormScene completes a scene in which a member has only its neighbours to upload to.
func (s *Watch) stormScene(sw *swarms.Swarm, member model.MemberID, scene *window.Scene) {
	scene.Leechers = slices.DeleteFunc(sw.Storm.AppendListed(nil, member, true), func(other model.MemberID) bool {
		return sw.LatestPeer(other) == nil
	})
	scene.LeechedAtMs = sw.Storm.LeechedAtMs(member, s.Clock.NowMs)
}

// surveyStorm adds the members of a storm that await a probe or a closed audit.
func (s *Watch) surveyStorm(sw *swarms.Swarm, probesMax int, reply *SurveyReply) {
	if s.Policy.Follows(model.StormTours) {
		// A first seeder may leave before the probes begin, and is paid only once it has sent a piece.
		for _, member := range sw.Storm.EarlySeeders() {
			if candidate, ok := s.candidate(sw, member); ok && !candidate.Audited && sw.Buffer.MayAskForPiece(member) {
				reply.Free = append(reply.Free, candidate)
			}
		}
		reply.Storms = append(reply.Storms, s.describeStorm(sw))
	}
	probes, trials := sw.Storm.Unaudited(probesMax, stormTrialsMax, s.Clock.NowMs)
	reply.Untried = append(reply.Untried, trials...)
	for _, member := range probes {
		if candidate, ok := s.candidate(sw, member); ok && !candidate.Audited {
			reply.Unprobed = append(reply.Unprobed, candidate)
		}
	}
}

// surveyStorms is a survey of nothing else, which is cheap while there is none.
func (s *Watch) surveyStorms(request *SurveyRequest) (reply SurveyReply, err error) {
	for sw := range s.swarms.Unpacked() {
		if sw.Storm != nil && sw.Buffer != nil {
			s.surveyStorm(sw, request.Witnesses, &reply)
			reply.NeedProof = append(reply.NeedProof, sw.Hash)
		}
	}
	reply.Spend = s.traffic.Spend
	reply.Hosts, err = s.WitnessHosts(nil)
	return reply, err
}

// repeatProbes looks at those that have just ended. From level 3 one that speaks against its member is repeated too.
func (s *Watch) repeatProbes(sw *swarms.Swarm, endedBefore int) {
	for probe := range sw.Buffer.EndedProbes(endedBefore) {
		if probe.Received == 0 {
			sw.Storm.RepeatProbes([]model.MemberID{probe.Member})
		} else if s.Policy.Follows(model.StormTours) {
			sw.Storm.DoubtProbe(probe.Member, probe.Received, probe.UnchokedMs)
		}
		if s.Policy.Follows(model.SecondProbes) {
			sw.Storm.DoubtLargeClaim(probe.Member)
		}
	}
}

func noteStormAudit(sw *swarms.Swarm, a *model.Assignment) {
	if sw.Storm != nil {
		sw.Storm.NoteAudit(a.Member, a.Kind)
	}
}
