package reprice

import (
	"errors"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// From feature level 6 a repricing stands in each member shard, and runs again for the members whose bytes come or are paid late.

func (c *Cluster) namesPrices() bool {
	return new(c.Directory.Policy()).Follows(model.PriceRevisions)
}

// checkStanding comes before a shard is planned. It refuses what accountFor would, had those repricings made their corrections already.
func (r *repricing) checkStanding(shard fsm.Group) error {
	if r.revisions.Named.Empty() {
		return nil
	}
	list, err := ledger.ListRepricings.Call(r.Caller, shard, &codec.Empty{})
	r.plannedAt[shard] = list.Position
	for _, other := range list.Standing {
		if other.Mistaken.OverlapMs(r.mistaken) > 0 && !r.narrows(other.Repriced, other.Mistaken) && !r.takesIn(other.Repriced) {
			return r.errSharesWindows(other.Repriced)
		}
	}
	return err
}

// leaveStanding comes before the corrections, so that no repricing which they reverse is made again.
func (r *repricing) leaveStanding() error {
	if r.revisions.Named.Empty() || !r.cancels {
		return nil
	}
	if _, err := directory.RenewPriceRevision.Call(r.Caller, fsm.Directory, &codec.Empty{}); err != nil {
		return err
	}
	order := ledger.Repricing{Repriced: r.blunder, Mistaken: r.mistaken, Revisions: r.revisions.Named, Actor: r.act.Actor, Reason: r.request.Reason}
	if _, err := fanout.Each(r.Layout().MemberGroups(), func(shard fsm.Group) (codec.Empty, error) {
		return ledger.OrderRepricing.Call(r.Caller, shard, &ledger.RepricingOrder{Repricing: order, PlannedAt: r.plannedAt[shard]})
	}); err != nil {
		return err
	}
	return fanout.InParts(r.remainders, func(shard fsm.Group, _ uint64, part []ledger.RepricingRun) error { return r.settle(shard, part) })
}

func (r *repricing) settle(shard fsm.Group, runs []ledger.RepricingRun) error {
	_, err := ledger.SettleRepricing.Call(r.Caller, shard, &ledger.RepricingRuns{Repriced: r.blunder, Mistaken: r.mistaken, Runs: runs})
	return err
}

// repriceLateBytes runs a shard's standing repricings for the members that are due.
func (c *Cluster) repriceLateBytes(shard fsm.Group, uploads *recordedUploads) error {
	if !c.namesPrices() {
		return nil
	}
	orders, err := ledger.ListLateRepricings.Call(c.Caller, shard, &codec.Empty{})
	for i := 0; i < len(orders) && err == nil; i++ {
		var job *repricing
		if job, err = c.resume(&orders[i], uploads); err == nil {
			err = job.runLate(shard)
		}
	}
	return err
}

func (r *repricing) runLate(shard fsm.Group) error {
	r.cancels = true // so it goes on with a narrowing that was cut short
	err := r.readUnended(shard)
	for request := (ledger.RemaindersRequest{Repriced: r.blunder, Period: r.around}); err == nil; {
		var page ledger.Holders
		if page, err = ledger.ListRemainders.Call(r.Caller, shard, &request); len(page) == 0 {
			break
		}
		request.After, err = page[len(page)-1].Member, r.runPage(shard, page)
	}
	return err
}

func (r *repricing) runPage(shard fsm.Group, page ledger.Holders) (err error) {
	var due refunds
	if slices.ContainsFunc(page, func(h ledger.Holder) bool { return h.Remainder.Billed }) {
		inPage := func(member model.MemberID) bool {
			return slices.ContainsFunc(page, func(h ledger.Holder) bool { return h.Member == member })
		}
		if due, err = r.readRefunds(shard, inPage); err != nil {
			return err
		}
	}
	runs, err := fanout.Each(page, func(member ledger.Holder) (ledger.RepricingRun, error) {
		plan, err := r.planMember(&member, due[member.Member])
		if refusal, refused := errors.AsType[*fsm.Refusal](err); refused && refusal.Kind == fsm.Conflict {
			r.Logger.Warn("a member's late bytes cannot be repriced", "member", member.Member, "error", err)
			plan, err = memberPlan{}, nil
		}
		plan.left.Mark = member.Remainder.Mark
		return ledger.RepricingRun{Member: member.Member, Remainder: plan.left, Corrections: plan.corrections()}, err
	})
	if err != nil {
		return err
	}
	return r.settle(shard, runs)
}

// resume returns a job that acts in the name of whoever ordered the repricing.
func (c *Cluster) resume(order *ledger.Repricing, uploads *recordedUploads) (*repricing, error) {
	job := newRepricing(c, directory.Act{Actor: order.Actor}, &RepricingRequest{Reason: order.Reason}, uploads)
	job.blunder, job.mistaken = order.Repriced, order.Mistaken
	return job, job.readPeriod()
}
