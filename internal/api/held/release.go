package held

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/panics"
	"github.com/lanternhold/lanternhold/internal/yield"
)

const (
	payeesListedMax = 200
	// partBytes is where a command with a preview's pages ends.
	partBytes = 128 << 10
)

// Payee is what a release would pay one member.
type Payee struct {
	Member   model.MemberID `json:"member"`
	Name     string         `json:"name,omitempty"`
	Torrents int            `json:"torrents"`
	Bytes    int64          `json:"bytes"`
	Awarded  int64          `json:"awarded"`
	Repriced int64          `json:"repriced,omitempty" help:"As for the whole release."`
}

// Net returns what the member is left with.
func (p Payee) Net() int64 { return p.Awarded + p.Repriced }

// Sums is what a release pays.
type Sums struct {
	ledger.Released
	Repriced int64 `json:"repriced,omitempty" help:"What repricings of mistaken multipliers then add to awarded, or take from it if this is negative."`
}

// Net returns what the members are left with.
func (s Sums) Net() int64 { return s.Awarded + s.Repriced }

// Preview is what a release would pay.
type Preview struct {
	Sums
	LeftOut ledger.LeftOut `json:"left_out"`
	Seen    string         `json:"seen" help:"Give this with the same choice, within a day, to make the release."`
	Largest []Payee        `json:"largest" help:"The 200 members that are awarded most."`
}

func (p *Preview) keepLargest() {
	slices.SortFunc(p.Largest, func(a, b Payee) int {
		return cmp.Or(cmp.Compare(b.Net(), a.Net()), cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Member, b.Member))
	})
	p.Largest = p.Largest[:min(len(p.Largest), payeesListedMax)]
}

// add takes a shard's items in order, so only the last payee can be incomplete.
func (p *Preview) add(item *ledger.Releasable, repriced int64) {
	if last := len(p.Largest) - 1; last < 0 || p.Largest[last].Member != item.Member {
		if len(p.Largest) == 4*payeesListedMax {
			p.keepLargest()
		}
		p.Largest, p.Members = append(p.Largest, Payee{Member: item.Member}), p.Members+1
	}
	payee := &p.Largest[len(p.Largest)-1]
	payee.Torrents, payee.Bytes, payee.Awarded = payee.Torrents+1, payee.Bytes+item.Bytes, model.Add(payee.Awarded, item.Worth)
	p.Add(ledger.Released{Bytes: item.Bytes, Awarded: item.Worth})
	payee.Repriced, p.Repriced = payee.Repriced+repriced, p.Repriced+repriced
}

// shardPreview is one member shard's part of a preview.
type shardPreview struct {
	Preview
	// pages are encoded ledger.Releasables.
	pages [][]byte
}

// Preview pays nothing. The member shards keep what it shows, for the release.
func (c *Cluster) Preview(choice *Choice) (all Preview, _ error) {
	l, err := c.selection(choice)
	if l.HeldByMs = c.NowMs; err != nil {
		return all, err
	}
	shards, w := c.Layout.MemberGroups(), c.swarms()
	parts := make([]shardPreview, len(shards))
	inEachShard := func(do func(fsm.Group, *shardPreview) error) error {
		var calls panics.Group
		for i, shard := range shards {
			calls.Go(func() error { return do(shard, &parts[i]) })
		}
		return calls.Wait()
	}
	if err := inEachShard(func(shard fsm.Group, part *shardPreview) error { return w.preview(shard, &l, part) }); err != nil {
		return all, err
	}
	digest := sha256.New()
	for _, part := range parts {
		all.Add(part.Released)
		all.Repriced += part.Repriced
		all.LeftOut.Add(part.LeftOut)
		all.Largest = append(all.Largest, part.Largest...)
		for _, page := range part.pages {
			digest.Write(page)
		}
	}
	all.keepLargest()
	for i := range all.Largest {
		all.Largest[i].Name = c.Directory.MemberName(all.Largest[i].Member)
	}
	shown := c.seenOf(&l, binary.BigEndian.Uint64(digest.Sum(nil)), forecast{all.Repriced, all.Awarded})
	all.Seen = shown.String()
	return all, inEachShard(func(shard fsm.Group, part *shardPreview) error { return c.keep(shard, shown, part.pages) })
}

func (w *swarms) preview(shard fsm.Group, l *ledger.Selection, p *shardPreview) error {
	var spacer yield.Spacer
	for from, size := ledger.ReleaseCursor(0), 0; from != ledger.ReleaseEnd; spacer.Wait() {
		page, err := ledger.ListReleasable.Call(w.Caller, shard, &ledger.ReleasableRequest{Selection: *l, From: from})
		if err != nil {
			return err
		}
		var barred int64
		page.Items, barred = w.withoutBarred(page.Items)
		quoted, err := w.quote(shard, l, page.Items)
		if err != nil {
			return err
		}
		page.LeftOut.Add(ledger.LeftOut{FreeDownloads: max(0, bytesOf(page.Items)-bytesOf(quoted)), StoppedCredit: barred})
		p.LeftOut.Add(page.LeftOut)
		if from = page.Next; len(quoted) == 0 {
			continue
		}
		repriced, err := w.Forecast(shard, quoted)
		if err != nil {
			return err
		}
		for i := range quoted {
			p.add(&quoted[i], repriced[quoted[i].Member])
			delete(repriced, quoted[i].Member)
		}
		p.pages = append(p.pages, codec.Encode(&quoted))
		if size += len(p.pages[len(p.pages)-1]); size > ledger.PreviewBytesMax {
			return fsm.Refuse(fsm.Conflict, "this would pay over %d MiB of rows in one member shard, each a member's bytes on a torrent; "+
				"choose fewer codes, torrents or members", ledger.PreviewBytesMax>>20)
		}
	}
	return nil
}

// withoutBarred takes out the items of members that the site has disabled or erased, and returns their bytes.
func (c *Cluster) withoutBarred(items ledger.Releasables) (_ ledger.Releasables, bytes int64) {
	all := bytesOf(items)
	items = slices.DeleteFunc(items, func(item ledger.Releasable) bool {
		member, _ := c.Directory.Member(item.Member) // an unknown one is neither
		return member.Disabled || member.Erased
	})
	return items, all - bytesOf(items)
}

// quote takes out of some items what rests on unproved free downloads.
func (w *swarms) quote(shard fsm.Group, l *ledger.Selection, items ledger.Releasables) (ledger.Releasables, error) {
	page, err := w.check(l, items)
	if err != nil || len(items) == 0 {
		return nil, err
	}
	return ledger.QuoteRelease.Call(w.Caller, shard, &page)
}

func bytesOf(items ledger.Releasables) (bytes int64) {
	for i := range items {
		bytes = model.Add(bytes, items[i].Bytes)
	}
	return bytes
}

// keep gives a shard its pages of a preview, even if it has none.
func (c *Cluster) keep(shard fsm.Group, shown seen, pages [][]byte) error {
	part := ledger.PreviewPart{ID: shown.ID, HeldByMs: shown.HeldByMs, Count: len(pages)}
	for {
		end := part.From
		for size := 0; end < len(pages) && size < partBytes; end++ {
			size += len(pages[end])
		}
		part.Pages = pages[part.From:end]
		if _, err := ledger.KeepPreview.Call(c.Caller, shard, &part); err != nil || end == len(pages) {
			return err
		}
		part.From = end
	}
}

// Order makes the release that a preview has shown.
type Order struct {
	Choice
	Seen   string `json:"seen" required:"" help:"The seen of a preview of the same choice. All requests with it are one release, which pays only what the preview showed."`
	Reason string `json:"reason" required:"" help:"Why. It goes into each member's history and the audit log."`
}

// Receipt is what all attempts at one release have paid.
type Receipt struct {
	Sums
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
	// Each shard forgets previews by itself. One that is down may still have this one.
	for _, shard := range c.Layout.MemberGroups() {
		if _, err := ledger.ReadRelease.Call(c.Caller, shard, &shown.ID); err != nil && !errors.Is(err, fsm.ErrUnavailable) {
			return receipt, withNote(err, "This request has paid nothing")
		}
	}
	act.ID, act.LookedUp = uint64(shown.ID)&^3|1, 0
	if err := directory.Note.Do(c.Caller, act, &codec.Empty{}); err != nil {
		return receipt, err
	}
	w := c.swarms()
	for _, shard := range c.Layout.MemberGroups() {
		paid, err := w.pay(shard, &l, &ledger.ReleaseOrder{ID: shown.ID, Actor: act.Actor, Reason: order.Reason})
		if errors.Is(err, fsm.ErrUnavailable) {
			return receipt, fmt.Errorf("%w; part of the release may have been paid, and the same request completes it", err)
		}
		if err != nil {
			return receipt, withNote(err, "Part of the release may have been paid")
		}
		receipt.Add(paid)
	}
	act.ID, act.Action = act.ID|3, ActionPaid
	act.Detail = fmt.Sprintf(`{"members":%d,"bytes":%d,"awarded":%d`, receipt.Members, receipt.Bytes, receipt.Awarded)
	if receipt.Repriced = shown.forecast.at(receipt.Awarded); receipt.Repriced != 0 {
		act.Detail += fmt.Sprintf(`,"after_repricing":%d`, receipt.Net())
	}
	act.Detail += "}"
	return receipt, directory.Note.Do(c.Caller, act, &codec.Empty{})
}

// withNote adds a sentence to a refusal, of which the client is shown only its own words.
func withNote(err error, note string) error {
	if refusal, refused := errors.AsType[*fsm.Refusal](err); refused {
		return fsm.Refuse(fsm.Conflict, "%v. %s", refusal, note)
	}
	return err
}

// pay goes on from wherever the shard says that the release is, since another attempt may be under way.
func (w *swarms) pay(shard fsm.Group, l *ledger.Selection, order *ledger.ReleaseOrder) (ledger.Released, error) {
	for {
		step, err := ledger.ReadRelease.Call(w.Caller, shard, &order.ID)
		if err != nil || step.Done() {
			return step.Released, err
		}
		order.Page = step.Next
		payable, _ := w.withoutBarred(step.Shown)
		if order.CheckedPage, err = w.check(l, payable); err == nil {
			_, err = ledger.PayRelease.Call(w.Background, shard, order)
		}
		if err != nil {
			return step.Released, err
		}
	}
}
