package held

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/yield"
)

const (
	payeesListedMax = 200
	restMax         = 50 * time.Millisecond
)

// Payee is what a release would pay one member.
type Payee struct {
	Member   model.MemberID `json:"member"`
	Name     string         `json:"name,omitempty"`
	Torrents int            `json:"torrents"`
	Bytes    int64          `json:"bytes"`
	Awarded  int64          `json:"awarded"`
}

// Preview is what a release would pay.
type Preview struct {
	ledger.Released
	LeftOut ledger.LeftOut `json:"left_out"`
	Seen    string         `json:"seen" help:"Give this with the same choice, within a day, to make the release."`
	Largest []Payee        `json:"largest" help:"The 200 members that are awarded most."`
}

func (p *Preview) keepLargest() {
	slices.SortFunc(p.Largest, func(a, b Payee) int {
		return cmp.Or(cmp.Compare(b.Awarded, a.Awarded), cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Member, b.Member))
	})
	p.Largest = p.Largest[:min(len(p.Largest), payeesListedMax)]
}

// add takes a shard's items in order, so only the last payee can be incomplete.
func (p *Preview) add(item *ledger.Releasable) {
	if last := len(p.Largest) - 1; last < 0 || p.Largest[last].Member != item.Member {
		if len(p.Largest) == 4*payeesListedMax {
			p.keepLargest()
		}
		p.Largest, p.Members = append(p.Largest, Payee{Member: item.Member}), p.Members+1
	}
	payee := &p.Largest[len(p.Largest)-1]
	payee.Torrents, payee.Bytes, payee.Awarded = payee.Torrents+1, payee.Bytes+item.Bytes, model.Add(payee.Awarded, item.Worth)
	p.Add(ledger.Released{Bytes: item.Bytes, Awarded: item.Worth})
}

// Preview changes nothing.
func (c *Cluster) Preview(choice *Choice) (all Preview, _ error) {
	l, err := c.selection(choice)
	if l.HeldByMs = c.NowMs; err != nil {
		return all, err
	}
	shards, w := c.Layout.MemberGroups(), c.swarms()
	parts := make([]Preview, len(shards))
	var calls errgroup.Group
	for i, shard := range shards {
		calls.Go(func() error { return w.preview(shard, &l, &parts[i]) })
	}
	if err := calls.Wait(); err != nil {
		return all, err
	}
	for _, part := range parts {
		all.Add(part.Released)
		all.LeftOut.Add(part.LeftOut)
		all.Largest = append(all.Largest, part.Largest...)
	}
	all.keepLargest()
	for i := range all.Largest {
		all.Largest[i].Name = c.Directory.MemberName(all.Largest[i].Member)
	}
	all.Seen = c.seenOf(&l, all.Awarded).String()
	return all, nil
}

func (w *swarms) preview(shard fsm.Group, l *ledger.Selection, p *Preview) error {
	var spacer yield.Spacer
	for from := ledger.ReleaseCursor(0); from != ledger.ReleaseEnd; spacer.Wait() {
		page, err := w.page(shard, l, from)
		if err != nil {
			return err
		}
		for i := range page.Items {
			p.add(&page.Items[i])
		}
		p.LeftOut.Add(page.LeftOut)
		from = page.Next
	}
	return nil
}

// Order makes the release that a preview has shown.
type Order struct {
	Choice
	Seen   string `json:"seen" required:"" help:"The seen of a preview of the same choice. All requests with it are one release, which pays no more than the preview showed."`
	Reason string `json:"reason" required:"" help:"Why. It goes into each member's history and the audit log."`
}

// Receipt is what all attempts at one release have paid.
type Receipt struct {
	ledger.Released
	Unshown int64 `json:"left_for_later,omitempty" help:"Bytes that it left, since members have qualified after the preview and it would have paid more than that showed."`
}

// ActionPaid is the audit log's entry for the end of a release.
const ActionPaid = "held.paid"

// Release logs the order, pays one shard after another, and logs what was paid. Each step is known by the preview and takes
// effect once, so any later attempt, on any node, completes a release that was cut short.
func (c *Cluster) Release(order *Order, act directory.Act) (receipt Receipt, _ error) {
	l, shown, err := c.resume(&order.Choice, order.Seen)
	if err = cmp.Or(err, directory.CheckText("reason", order.Reason, 1, directory.ReasonBytesMax)); err != nil {
		return receipt, err
	}
	act.ID, act.LookedUp = uint64(shown.ID)&^3|1, 0
	if err := directory.Note.Do(c.Caller, act, &codec.Empty{}); err != nil {
		return receipt, err
	}
	w := c.swarms()
	for _, shard := range c.Layout.MemberGroups() {
		progress, err := w.pay(shard, &ledger.ReleaseOrder{
			ID: shown.ID, Selection: l, AwardedMax: shown.Awarded - receipt.Awarded, Actor: act.Actor, Reason: order.Reason,
		})
		if err != nil {
			return receipt, fmt.Errorf("%w; part of the release may have been paid, and the same request completes it", err)
		}
		receipt.Add(progress.Released)
		receipt.Unshown = model.Add(receipt.Unshown, progress.Unshown)
	}
	act.ID, act.Action = act.ID|3, ActionPaid
	act.Detail = fmt.Sprintf(`{"members":%d,"bytes":%d,"awarded":%d}`, receipt.Members, receipt.Bytes, receipt.Awarded)
	return receipt, directory.Note.Do(c.Caller, act, &codec.Empty{})
}

// pay goes on from wherever the shard says that the release is, since another attempt may be under way.
func (w *swarms) pay(shard fsm.Group, order *ledger.ReleaseOrder) (ledger.ReleaseProgress, error) {
	var spacer yield.Spacer
	progress, err := ledger.ReadRelease.Call(w.Caller, shard, &order.ID)
	for from := progress.Next; err == nil && progress.Next != ledger.ReleaseEnd; spacer.Wait() {
		var page ledger.ReleasablePage
		began := time.Now()
		page, err = w.page(shard, &order.Selection, from)
		if from = page.Next; err == nil && (len(page.Items) > 0 || page.Next == ledger.ReleaseEnd) {
			order.From, order.To, order.Items = progress.Next, page.Next, page.Items
			progress, err = ledger.PayRelease.Call(w.Caller, shard, order)
			from = progress.Next
			// The spacer sees only this node, and every replica of the shard has just worked.
			time.Sleep(min(time.Since(began), restMax))
		}
	}
	return progress, err
}
