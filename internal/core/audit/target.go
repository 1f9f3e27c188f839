package audit

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

const (
	// auditsMax bounds one member's audits at a time. Derived: that many bets can reach the bar.
	auditsMax = 24
	// A member that the judge does not yet suspect is tried like a suspect if one part in
	// suspectedOneIn of its claims is held, and enclosed if one in isolatedOneIn is. Waiting
	// for the judge would take most of a day. Both are fitted in simulation.
	suspectedOneIn = 40
	isolatedOneIn  = 5
	// restIntervals is the time between the trials of a member with less held than that.
	restIntervals = 4
	// isolatedSeedersMin is how many seeders a swarm needs to spare one.
	isolatedSeedersMin = 4
	// servingJobsMax bounds one suspect's serving audits in a round.
	servingJobsMax = 2
	// A swarm in which a member claimed more than it served gets idleAuditsMax serving audits
	// before the horizon, and any other one. Where others leech too it gets busyAuditsMax.
	idleAuditsMax = 4
	busyAuditsMax = 2
	// orderedAuditsMax takes its place under staff's order. Measured: a busy honest client often
	// leaves a witness choked, so two audits may show staff nothing.
	orderedAuditsMax = 12
)

// target is a member that may be worth auditing.
type target struct {
	ledger.Target
	ordered    bool // by staff
	passkey    model.PasskeyTag
	candidates []torrent.Candidate
}

// open reports whether audits can still change anything.
func (t *target) open() bool { return t.ordered || t.Standing != judge.Convicted }

// accused reports whether more than held bytes speak against the member.
func (t *target) accused() bool { return t.ordered || t.Usable || t.Standing == judge.Suspect }

// suspected reports whether the member is tried in all its swarms at once.
func (t *target) suspected() bool { return t.accused() || t.Held > t.Judged/suspectedOneIn }

// trialsWanted returns how many trials may be open.
func (r *round) trialsWanted(t *target) int {
	switch {
	case t.Bets == conviction.AtBar && t.passkey == t.Stopped:
		return 0 // no bet under this passkey can add anything
	case t.suspected() && t.Bets != conviction.Proven && (t.ordered || !t.Referred):
		return auditsMax
	case t.Due || t.Held > 0 && r.nowMs-t.TriedAtMs >= restIntervals*r.policy.IntervalMs:
		return 1
	}
	return 0
}

// proposeAudits proposes at most one audit in each of a member's swarms.
func (r *round) proposeAudits(t *target) {
	slices.SortStableFunc(t.candidates, func(a, b torrent.Candidate) int { return torrent.CompareCandidates(&a, &b, r.freshSinceMs()) })
	trials, servings, capacity := r.trialsWanted(t), 1, auditsMax
	if t.suspected() {
		servings = servingJobsMax
	}
	// Honest members in a ring's swarms have bytes held too. One pass in a fresh swarm ends their isolation.
	cleared := slices.ContainsFunc(t.candidates, func(c torrent.Candidate) bool {
		return c.SwarmAtMs > r.freshSinceMs() && c.Trials.Passed > 0 && c.Trials.Usable == 0
	})
	isolate := t.accused() || t.Held > t.Judged/isolatedOneIn && !cleared
	for i := 0; i < len(t.candidates) && capacity > 0; i++ {
		c := &t.candidates[i]
		isolated := isolate && c.SwarmAtMs > r.freshSinceMs() && canSpare(c)
		// A serving audit comes once trials have nothing more to tell, or would use up the last host that the member may call.
		wantsServing := r.wantsServing(c, t.ordered) || r.wantsFirstPiece(t, c)
		lastHost := c.Trials.Unreached() && len(c.Trials.Shown) == len(r.hosts)-1 && t.Unproved && t.Held > 0
		servingFirst := (c.Trials.Conclusive() || lastHost) && wantsServing
		switch {
		case c.Audited, r.reserved[witnessInSwarm{infoHash: c.InfoHash, member: c.Member}]:
			capacity--
		case r.awaitsTail(t, c):
		case !servingFirst && r.wantsDrawn(t, c, cleared):
			r.assignDrawn(c)
			capacity--
		case trials > 0 && !servingFirst && r.wantsTrial(t, c, isolated):
			r.proposeTrial(t, c, isolated)
			trials, capacity = trials-1, capacity-1
		case servings > 0 && !c.Trials.Promising() && wantsServing:
			r.proposeServing(t, c)
			servings, capacity = servings-1, capacity-1
		}
	}
}

// awaitsTail reports whether the rest of a trial's claim may be to come. Held bytes that need a first piece do not wait for that.
func (r *round) awaitsTail(t *target, c *torrent.Candidate) bool {
	needsPiece := t.Unproved && t.Held > 0
	return r.nowMs < c.Trials.QuietUntilMs && t.accused() && !needsPiece
}

// canSpare reports whether a swarm can do without a seeder, so that it may be enclosed.
func canSpare(c *torrent.Candidate) bool {
	return c.Left == 0 && c.Swarm.Seeders >= isolatedSeedersMin &&
		(c.Isolated || c.Swarm.Leechers <= window.IsolatedLeechersMax)
}

func (r *round) wantsTrial(t *target, c *torrent.Candidate, isolated bool) bool {
	// Without the private flag, peers that the tracker never sees find the member by DHT.
	file := r.torrents[c.InfoHash]
	if file == nil || !file.IsPrivate() || min(file.Size, file.PieceLength) < model.TrialBytesMax || !c.Seeds || c.Watched {
		return false
	}
	// A trial is how the member's shard learns of a new passkey, so any swarm will do.
	if t.Bets == conviction.AtBar && !c.Trials.Promising() {
		return r.nowMs-t.TriedAtMs >= restIntervals*r.policy.IntervalMs
	}
	return (isolated || !c.Contested) && (t.ordered || t.Due && !t.suspected() || !c.Trials.Conclusive())
}

// wantsFirstPiece reports whether to ask a member whose held bytes may wait for a good piece. They are paid if it is not
// asked twice, so that must not depend on what it announces now. An honest one may have been busy, so it is asked
// again, ever more seldom: about nine times in 60 intervals, and 26 times in a month.
func (r *round) wantsFirstPiece(t *target, c *torrent.Candidate) bool {
	awaited := t.Held > 0 && (t.Unproved || c.AfterStorm) && c.Audits.Verified == 0
	canAsk := r.torrents[c.InfoHash] != nil && !c.InStorm && (c.Seeds || c.Uploaded > 0)
	if !awaited || !canAsk {
		return false
	}
	asked := c.Audits.Idle + c.Audits.Busy
	return asked < busyAuditsMax || r.Random.Int64N(asked*asked) == 0
}

func (r *round) wantsServing(c *torrent.Candidate, ordered bool) bool {
	switch {
	case r.torrents[c.InfoHash] == nil, c.InStorm:
		return false // a storm's witnesses are needed for probes
	case c.Seeds && !c.Contested:
		return c.Audits.Idle <= c.Audits.Excessive && c.Audits.Idle < idleAuditsMax
	}
	return c.RoseAtMs == c.HeardAtMs && c.Uploaded > 0 && (c.Audits.Busy < busyAuditsMax || ordered && c.Audits.Busy < orderedAuditsMax)
}
