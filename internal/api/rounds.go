package api

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/watchman"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	roundPauseLeast = time.Second
	roundPauseMax   = 10 * time.Second
	// repairPoll is how often problems are looked for, so that each one that lasts is seen twice.
	repairPoll = time.Second
	// spikePoll is how often the pause switch looks for new convictions.
	spikePoll = 200 * time.Millisecond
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
		name, step := "automatic actions", s.Round
		select {
		case <-ctx.Done():
			return
		case <-rounds:
		case <-repairPolls:
			name, step = "repairs", s.NoteRepairs
		case <-polls:
			name, step = "spikes", func() error { return s.watchman().WatchConvictions(&convictions) }
		}
		if s.Cluster.Leads(fsm.Directory) {
			_ = s.Upkeep.Steps.Run(fsm.Directory, name, step) // the log and the status have it
		}
	}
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
	return errors.Join(s.moveHorizon(), s.concludeIntents(), s.finishErasures(), s.noteConditions(), s.watchman().Round(), s.finishRepricings(), s.adoptRotation(), s.forgetRemovedPortSettings())
}

func (s *Service) watchman() *watchman.Watchman {
	return &watchman.Watchman{Caller: s.Cluster, Directory: s.Directory, Layout: s.Layout, NowMs: s.NowMs, Actions: automatic{s}, Counts: s.lastCounts}
}

func (s *Service) unasked(action, target, detail string) call {
	s.Logger.Warn("automatic action", "action", action, "target", target, "detail", detail)
	return call{Service: s, act: newAct(directory.SystemActor, action, target, detail)}
}

// automatic implements watchman.Actions.
type automatic struct{ *Service }

func (a automatic) PauseConvictions(why string) error {
	return a.unasked(PauseConvictions.Name, PauseConvictions.Path, why).pause(true)
}

func (a automatic) Ban(member model.MemberID) error {
	c := a.unasked(Ban.Name, fmt.Sprintf("/v1/members/%d/ban", member), "automatic bans are on")
	_, err := c.decide(member, ledger.StepBan, "Convicted while automatic bans were on.", nil)
	return err
}

func (a automatic) FlagHost(host model.HostID, reason string) error {
	action := "machines.flag"
	if reason == "" {
		action = "machines.unflag"
	}
	return do(a.unasked(action, fmt.Sprintf("/v1/witness-machines/%d", host), reason), directory.FlagHost, &directory.HostNote{Host: host, Reason: reason})
}

func (a automatic) RefreshStanding(member model.MemberID, copied directory.Standing) error {
	return a.refreshStanding(copied, member)
}
