package api

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
)

const (
	roundPauseLeast = time.Second
	roundPauseMax   = 10 * time.Second
	// repairPoll is how often problems are looked for, so that each one that lasts is seen twice.
	repairPoll = time.Second
	// spikePoll is how often the pause switch looks for new convictions.
	spikePoll = 200 * time.Millisecond

	// permitUsedMs is ample for a permit to reach its shard.
	permitUsedMs = 10_000
)

// Run does a Round every few seconds, watches for a spike and for repairs in between and delivers webhooks, while
// this node leads the directory and until ctx ends.
func (s *Service) Run(ctx context.Context) {
	s = s.reading(func() bool { return ctx.Err() != nil })
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { s.deliverWebhooks(ctx) })
	beside.Go(func() { s.notePortSettings(ctx) })
	interval := time.Duration(s.Directory.Policy().IntervalMs) * time.Millisecond
	rounds, polls := time.Tick(min(max(interval/10, roundPauseLeast), roundPauseMax)), time.Tick(spikePoll)
	repairPolls := time.Tick(repairPoll)
	var convictions ledger.Count
	for {
		step := s.Round
		select {
		case <-ctx.Done():
			return
		case <-rounds:
		case <-repairPolls:
			step = s.NoteRepairs
		case <-polls:
			step = func() error { return s.watchConvictions(&convictions) }
		}
		if !s.Cluster.Leads(fsm.Directory) {
			continue
		}
		if err := step(); err != nil && !errors.Is(err, fsm.ErrUnavailable) {
			s.Logger.Warn("the round of automatic actions failed", "error", err)
		}
	}
}

// watchConvictions checks for a spike if there are more convictions than it has seen.
func (s *Service) watchConvictions(seen *ledger.Count) error {
	counts, _, err := callServing(s, s.Layout.MemberGroups(), ledger.CountConvictions, &codec.Empty{})
	var sum ledger.Count
	for _, count := range counts {
		sum += count
	}
	if err != nil || sum == *seen {
		return err
	}
	if _, _, err = s.pauseOnSpike(); err == nil {
		*seen = sum
	}
	return err
}

// Round does what nobody asks for: it pauses convictions on a spike, flags
// witness hosts, keeps bans and referrals in step, logs or erases what a stopped node left,
// logs new cases and repairs, expires tokens and orders, and finishes repricings. Each part
// compares states, so a round that is cut short or runs twice does no harm.
func (s *Service) Round() error {
	if err := s.Cluster.Barrier(fsm.Directory); err != nil {
		return err
	}
	if s.Directory.HasExpired(s.NowMs()) {
		if _, err := directory.Expire.Call(s.Cluster, fsm.Directory, &codec.Empty{}); err != nil {
			return err
		}
	}
	return errors.Join(s.moveHorizon(), s.concludeIntents(), s.finishErasures(), s.noteConditions(), s.watchMembers(), s.finishRepricings(), s.adoptRotation(), s.forgetRemovedPortSettings())
}

func (s *Service) watchMembers() error {
	copies := s.Directory.Standings()
	// Listing comes before the switch, so that it has counted everyone who could be banned.
	shards, _, err := s.flagged()
	if err != nil {
		return err
	}
	// A member of a shard that is down is not in good standing for being missing from the list.
	maps.DeleteFunc(copies, func(id model.MemberID, _ directory.Standing) bool {
		return shards[s.Layout.MemberGroup(id).Index()] == nil
	})
	flagged := slices.Concat(present(shards)...)
	if err := s.countEarlierConvictions(flagged); err != nil {
		return err
	}
	sums, delay, err := s.pauseOnSpike()
	if err != nil {
		return err
	}
	err = s.syncStandings(copies, flagged)
	if delay.Delayed {
		return err // part of the tallies would flag and unflag machines wrongly
	}
	return errors.Join(err, s.flagHosts(sums.Tallies))
}

func (s *Service) unasked(action, target, detail string) call {
	s.Logger.Warn("automatic action", "action", action, "target", target, "detail", detail)
	return call{Service: s, act: newAct(directory.SystemActor, action, target, detail)}
}

// countEarlierConvictions tells the directory of the last day's convictions that were made below level 3.
func (s *Service) countEarlierConvictions(flagged []ledger.Summary) error {
	recent := s.Directory.Unpermitted(pipeline.RecentConvictions(flagged, s.NowMs()))
	if len(recent) == 0 || !s.takesWrites() {
		return nil
	}
	_, err := directory.CountConvictions.Call(s.Cluster, fsm.Directory, &recent)
	return err
}

// convictionCount is what a member shard last counted towards a spike.
type convictionCount struct{ resumedAtMs, recent int64 }

// pauseOnSpike throws the switch if it must, and returns the figures that it went by.
func (s *Service) pauseOnSpike() (ledger.Stats, Delay, error) {
	rules := s.rules()
	request := ledger.StatsRequest{SinceMs: max(s.NowMs()-model.DayMs, rules.ResumedAtMs)}
	shards, delay, err := fromServing(s.Layout.MemberGroups(), func(group fsm.Group) (ledger.Stats, error) {
		return ledger.ReadStats.Call(s.Cluster, group, &request)
	})
	sums := sumStats(present(shards), rules.Revision)
	for i, shard := range shards {
		// A shard that is down convicts nobody, so its last count stands until a resumption.
		last := &s.lastCounts[i]
		if shard != nil {
			last.Store(&convictionCount{rules.ResumedAtMs, shard.RecentConvictions})
		} else if count := last.Load(); count != nil && count.resumedAtMs == rules.ResumedAtMs {
			sums.RecentConvictions += count.recent
		}
	}
	// Permits also count the convictions that were undone. The newest are left out, or the pause would overtake their convictions.
	sums.RecentConvictions = max(sums.RecentConvictions, s.Directory.PermitsBetween(s.NowMs()-model.DayMs, s.NowMs()-permitUsedMs))
	if err != nil || rules.ConvictionsPaused || sums.RecentConvictions < rules.SpikeConvictions {
		return sums, delay, err
	}
	why := fmt.Sprintf("%d convictions within 24 hours reached the limit of %d", sums.RecentConvictions, rules.SpikeConvictions)
	return sums, delay, s.unasked(PauseConvictions.Name, PauseConvictions.Path, why).pause(true)
}

func (s *Service) flagHosts(tallies judge.Tallies) error {
	refused, err := s.refusedHosts()
	if err != nil {
		return err
	}
	disagreeing := tallies.Disagreeing()
	for _, m := range s.Directory.Hosts() {
		flag, action := "", "machines.unflag"
		if slices.Contains(disagreeing, m.ID) {
			flag, action = "Its reports contradict the other machines' far more often than is usual.", "machines.flag"
		} else if slices.Contains(refused, m.ID) {
			flag, action = refusedHostFlag, "machines.flag"
		}
		if m.Revoked || m.Flag == flag {
			continue
		}
		c := s.unasked(action, fmt.Sprintf("/v1/witness-machines/%d", m.ID), flag)
		if err := do(c, directory.FlagHost, &directory.HostNote{Host: m.ID, Reason: flag}); err != nil {
			return err
		}
	}
	return nil
}

// syncStandings makes the directory's bans and referrals, as read before the listing,
// agree with the members who are convicted, banned or referred.
func (s *Service) syncStandings(copies map[model.MemberID]directory.Standing, flagged []ledger.Summary) error {
	var failures []error
	for i := range flagged {
		account := &flagged[i]
		copied := copies[account.Member]
		delete(copies, account.Member)
		var err error
		switch {
		case account.Standing == judge.Convicted && !account.Banned && s.bansAutomatically():
			c := s.unasked(Ban.Name, fmt.Sprintf("/v1/members/%d/ban", account.Member), "automatic bans are on")
			_, err = c.decide(account.Member, ledger.StepBan, "Convicted while automatic bans were on.", nil)
		case copied.Banned != account.Banned || copied.Referral != account.Referral || copied.CreditStopped != (account.StopsCredit() && s.copiesStops()):
			err = s.refreshStanding(copied, account.Member)
		case account.Referral == ruling.ReferralNewPasskey, account.Referral == ruling.ReferralRetesting:
			err = s.notePasskey(account.Member)
		}
		if errors.Is(err, fsm.ErrUnavailable) {
			return err
		}
		failures = append(failures, err)
	}
	// These have no ban or referral any more, by staff's decision or by voided evidence.
	for id, copied := range copies {
		if err := s.refreshStanding(copied, id); err != nil {
			return err
		}
	}
	return errors.Join(failures...)
}

// notePasskey tells a member's shard if the passkey under which its credit was stopped has been replaced, or is back.
func (s *Service) notePasskey(id model.MemberID) error {
	if !new(s.Directory.Policy()).Follows(model.NewPasskeys) {
		return nil
	}
	account, err := askLedger(s, id, ledger.GetMember, &id)
	if err != nil {
		return err
	}
	member, err := s.Directory.Member(id)
	if _, needed := account.PasskeyStep(member.Passkey.Tag()); err == nil && !member.Erased && needed {
		_, err = askLedger(s, id, ledger.NotePasskey, &ledger.CurrentPasskey{Member: id, Passkey: member.Passkey.Tag()})
	}
	return err
}

// bansAutomatically is asked for each member, so that a pause stops a round's bans midway.
func (s *Service) bansAutomatically() bool {
	policy := s.Directory.Policy()
	return policy.AutomaticBans && !policy.ConvictionsPaused && policy.Enforcement == model.EnforceConvict
}
