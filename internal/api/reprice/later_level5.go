package reprice

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// For upload from below feature level 6, a repricing is run again for a member whenever some that it found withheld may have been paid.

func (c *Cluster) finishesRepricings() bool {
	return new(c.Directory.Policy()).Follows(model.StandingRepricings)
}

// checkUnfinished notes whether the shard awaits verdicts. It refuses what accountFor would, had the unfinished repricings made their corrections already.
func (r *repricing) checkUnfinished(shard fsm.Group) error {
	if !r.finishesRepricings() {
		return nil
	}
	judged, err := r.hasJudged(shard, r.around.ToMs)
	if err != nil {
		return err
	}
	if !judged {
		r.unjudged = append(r.unjudged, shard)
	}
	list, err := ledger.ListUnfinished.Call(r.Caller, shard, &codec.Empty{})
	for _, other := range list {
		if r.clashes(other.Mistaken, other.Around) && !r.narrows(other.Repriced, other.Mistaken) && !r.takesIn(other.Repriced) {
			return r.errSharesWindows(other.Repriced)
		}
	}
	return err
}

func (r *repricing) readUnended(shard fsm.Group) (err error) {
	if r.finishesRepricings() {
		r.unended, err = ledger.ListUnended.Call(r.Caller, shard, &codec.Empty{})
	}
	return err
}

// countedPart returns the part of another repricing's period that had passed when staff last gave it.
func (r *repricing) countedPart(period model.Period) model.Period {
	if i := slices.IndexFunc(r.unended, func(u ledger.Unfinished) bool { return u.Repriced == period }); i >= 0 {
		return r.unended[i].Mistaken
	}
	return period
}

// leaveUnfinished comes before the corrections, so that no repricing which they reverse is made again.
func (r *repricing) leaveUnfinished() error {
	if !r.finishesRepricings() || len(r.unfinished) == 0 && !r.cancels {
		return nil
	}
	whole := r.order(ledger.WholeShard, ledger.UnknownBytes)
	if _, err := fanout.Each(r.Layout().MemberGroups(), func(shard fsm.Group) (codec.Empty, error) {
		return ledger.SupersedeUnfinished.Call(r.Caller, shard, &whole)
	}); err != nil {
		return err
	}
	for i := 0; i < len(r.unjudged) && r.hasUnnamed(r.blunder); i++ {
		r.unfinished.Add(r.unjudged[i], whole)
	}
	return r.addUnfinished()
}

func (r *repricing) addUnfinished() error {
	return fanout.InParts(r.unfinished, func(shard fsm.Group, _ uint64, part []ledger.Unfinished) error {
		_, err := ledger.AddUnfinished.Call(r.Caller, shard, new(ledger.UnfinishedList(part)))
		return err
	})
}

func (c *Cluster) finishUnfinished(shard fsm.Group, uploads *recordedUploads) error {
	if err := c.repriceJudged(shard, uploads); err != nil {
		return err
	}
	due, err := ledger.ListDueRepricings.Call(c.Caller, shard, &codec.Empty{})
	if err != nil || len(due) == 0 {
		return err
	}
	left, err := fanout.Each(due, func(d ledger.DueRepricing) (ledger.Unfinished, error) { return c.repriceAgain(&d, uploads) })
	if err == nil {
		_, err = ledger.UpdateUnfinished.Call(c.Caller, shard, new(ledger.UnfinishedList(left)))
	}
	return err
}

// resumeUnfinished is resume for one of them.
func (c *Cluster) resumeUnfinished(u *ledger.Unfinished, uploads *recordedUploads) (*repricing, error) {
	return c.resume(&ledger.Repricing{Repriced: u.Repriced, Mistaken: u.Mistaken, Actor: u.Actor, Reason: u.Reason}, uploads)
}

// order returns what resumeUnfinished needs.
func (r *repricing) order(member model.MemberID, withheld int64) ledger.Unfinished {
	return ledger.Unfinished{
		Member: member, Repriced: r.blunder, Mistaken: r.mistaken, Around: r.around, Actor: r.act.Actor, Reason: r.request.Reason, Withheld: withheld,
	}
}

// repriceAgain corrects one member, and returns what is left of its repricing.
func (c *Cluster) repriceAgain(due *ledger.DueRepricing, uploads *recordedUploads) (ledger.Unfinished, error) {
	left, shard := due.Unfinished, c.Layout.MemberGroup(due.Member)
	left.Withheld = 0
	job, err := c.resumeUnfinished(&due.Unfinished, uploads)
	if err = cmp.Or(err, job.readUnended(shard)); err != nil {
		return left, err
	}
	member := ledger.Holder{Active: due.Active}
	if !job.revisions.Named.Empty() {
		if member, err = ledger.ReadHolder.Call(c.Caller, shard, &ledger.HolderRequest{Member: due.Member, Period: job.around}); err != nil {
			return left, err
		}
	}
	plan, err := job.planMember(&member, 0)
	if refusal, refused := errors.AsType[*fsm.Refusal](err); refused && refusal.Kind == fsm.Conflict {
		c.Logger.Warn("a member's late upload cannot be repriced", "member", due.Member, "error", err)
		return left, nil
	}
	if plan.withholdsUnnamed {
		left.Withheld = member.WithheldBytes()
	}
	if err != nil || plan.Upload == 0 {
		return left, err
	}
	job.corrections = append(job.corrections, plan.MemberCorrection)
	return left, job.correct()
}
