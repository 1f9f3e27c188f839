package ledger

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// At feature level 3 the holds serve only the transfer feed. They follow the judge's average prices, and forget the smallest.

// add merges two holds of one torrent and site id to make room, or else forgets the smallest.
func (l *holdList) add(holds ...hold) {
	for _, h := range holds {
		if h.bytes > 0 && h.hash != (model.InfoHash{}) {
			*l = append(*l, h)
		}
		if len(*l) > holdsMax {
			at := l.fold()
			*l = slices.Delete(*l, at, at+1)
		}
	}
}

// fold returns the position of a hold that the list can do without. A merged hold has one window, by which
// the feed finds the torrent's site id and late backing its bytes. It moves the fewest bytes over the shortest time.
func (l holdList) fold() int {
	last, from, into, least := map[model.InfoHash]int{}, -1, -1, math.Inf(1)
	for i := range l {
		if larger, seen := last[l[i].hash]; seen && max(l[i].siteIDChangedMs, l[larger].siteIDChangedMs) < min(l[i].windowMs, l[larger].windowMs) {
			smaller := i
			if l[smaller].bytes > l[larger].bytes {
				smaller, larger = larger, smaller
			}
			if cost := float64(l[smaller].bytes) * math.Abs(float64(l[smaller].windowMs-l[larger].windowMs)); cost < least {
				from, into, least = smaller, larger, cost
			}
		}
		last[l[i].hash] = i
	}
	if from < 0 {
		return slices.Index(l, slices.MinFunc(l, func(a, b hold) int { return cmp.Compare(a.bytes, b.bytes) }))
	}
	l[into].bytes, l[into].weighted = l[into].bytes+l[from].bytes, model.Add(l[into].weighted, l[from].weighted)
	l[into].siteIDChangedMs = max(l[into].siteIDChangedMs, l[from].siteIDChangedMs)
	return from
}

// unlisted returns the part of so many bytes of a pool, which leaves rest, that the list lacks. Those count as the oldest.
func (l holdList) unlisted(bytes, rest int64) holdList {
	if bytes = min(bytes, bytes+rest-l.bytes()); bytes > 0 {
		return holdList{{bytes: bytes, weighted: bytes}}
	}
	return nil
}

// take removes the oldest bytes of a pool, which leaves rest.
func (l *holdList) take(bytes, rest int64) holdList {
	taken := l.unlisted(bytes, rest)
	return l.takeIf(taken, bytes-taken.bytes(), anyHold)
}

// takeEvenly is take with the same share of the bytes at each multiplier, so that they are worth the pool's average.
func (l *holdList) takeEvenly(bytes, rest int64) holdList {
	taken := l.unlisted(bytes, rest)
	if bytes -= taken.bytes(); bytes <= 0 {
		return taken
	}
	total, byPercent := l.bytes(), map[int64]int64{}
	for i := range *l {
		byPercent[(*l)[i].percent()] += (*l)[i].bytes
	}
	for _, percent := range slices.Sorted(maps.Keys(byPercent)) {
		share := model.Scale(bytes, byPercent[percent], total)
		taken = l.takeIf(taken, share, func(h *hold) bool { return h.percent() == percent })
		bytes, total = bytes-share, total-byPercent[percent]
	}
	return taken
}

// divide follows a step, and returns the transfers of what it moved apart from its verdict.
func (h *holds) divide(before, after *judge.Record, step *Step) (transfers []Transfer) {
	f, credit, later := &step.Finding, &step.Outcome.Credit, &step.Outcome.Later
	paid := h.held.takeReleased(f, later.Credited)
	h.held.add(step.hold(after.Judged - before.Judged - credit.Credited - credit.Forfeited))
	paid = append(paid, h.held.takeEvenly(later.Credited-paid.bytes(), after.JudgedHeld()+later.Forfeited)...)
	forfeited := h.held.take(later.Forfeited, after.JudgedHeld())
	h.lost.add(append(forfeited, step.hold(credit.Forfeited))...)
	released := len(paid)
	paid = append(paid, h.lost.take(before.Lost()+later.Forfeited+credit.Forfeited-after.Lost(), after.Lost())...)
	for i, part := range h.award(paid, later.Awarded, step.hold(0)) {
		t := Transfer{InfoHash: part.hash, WindowStartMs: part.windowMs, Amounts: Amounts{Awarded: part.weighted}}
		if i < released {
			t.Credited, t.JudgedHeld = part.bytes, -part.bytes
		}
		transfers = append(transfers, t)
	}
	if after.Withheld() == 0 {
		h.owed = nil
	}
	for _, part := range forfeited {
		transfers = append(transfers, Transfer{InfoHash: part.hash, WindowStartMs: part.windowMs, JudgedHeld: -part.bytes})
	}
	return transfers
}

// award sets the worth of the parts that are paid, and adds others, so that all come to what the judge awards. That may
// be an average, which it corrects later. So no hold gets more than its own worth, and one that gets less is owed the rest.
func (h *holds) award(paid holdList, awarded int64, otherwise hold) holdList {
	var worth int64
	for i := range paid {
		worth = model.Add(worth, paid[i].weighted)
	}
	if at := slices.IndexFunc(paid, func(part hold) bool { return part.hash == model.InfoHash{} }); at >= 0 {
		// The worth of unlisted bytes is not known, so it is what the others leave.
		worth -= paid[at].weighted
		paid[at].weighted = max(0, awarded-worth)
		worth += paid[at].weighted
	}
	for i := range paid {
		part, debt := &paid[i], paid[i]
		part.weighted = model.Scale(min(awarded, worth), debt.weighted, max(worth, debt.weighted))
		awarded, worth = awarded-part.weighted, max(0, worth-debt.weighted)
		debt.bytes, debt.weighted = debt.weighted-part.weighted, debt.weighted-part.weighted
		h.owed.add(debt)
	}
	settled := h.owed.takeIf(nil, awarded, anyHold)
	paid, awarded = append(paid, settled...), awarded-settled.bytes()
	for _, list := range []holdList{h.held, h.lost} {
		for i := 0; i < len(list) && awarded > 0; i++ {
			early := list[i]
			early.weighted = min(awarded, early.weighted)
			paid, list[i].weighted, awarded = append(paid, early), list[i].weighted-early.weighted, awarded-early.weighted
		}
	}
	if len(paid) == 0 {
		paid = holdList{otherwise}
	}
	paid[0].weighted += awarded // what rounding leaves
	return paid
}

// laterTransfers returns what a step moved apart from its verdict, without the fields that all its transfers share.
func (s *Shard) laterTransfers(account *Account, before *judge.Record, step *Step) []Transfer {
	h := s.holds[account.Member]
	transfers := h.divide(before, &account.Record, step)
	s.keepHolds(account.Member, h)
	return transfers
}

// takeIf removes up to so many bytes of the holds that fit, oldest first, and appends them to taken.
func (l *holdList) takeIf(taken holdList, bytes int64, fits func(*hold) bool) holdList {
	for i := 0; i < len(*l) && bytes > 0; i++ {
		if h := &(*l)[i]; fits(h) {
			part := h.split(min(bytes, h.bytes))
			bytes, taken = bytes-part.bytes, append(taken, part)
		}
	}
	*l = slices.DeleteFunc(*l, func(h hold) bool { return h.bytes == 0 })
	return taken
}

func anyHold(*hold) bool { return true }

// takeReleased removes up to so many of the bytes that a finding backs late.
func (l *holdList) takeReleased(f *evidence.Finding, bytes int64) (taken holdList) {
	bytes = min(bytes, f.Released)
	for _, r := range f.Releases {
		taken = l.takeIf(taken, min(r.Bytes, bytes-taken.bytes()), func(h *hold) bool { return h.hash == f.InfoHash && h.windowMs == f.WindowStartMs-r.AgeMs })
	}
	return l.takeIf(taken, bytes-taken.bytes(), func(h *hold) bool { return h.hash == f.InfoHash })
}
