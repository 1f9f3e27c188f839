package ledger

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The judge keeps a member's withheld bytes in one pool. From level 3, and only for the transfer feed, the
// ledger notes which verdicts left them, so that a later release, pardon or forfeit can name its torrents.

// hold is bytes that a verdict did not credit. Those that are in no list have the zero hash.
type hold struct {
	hash            model.InfoHash
	windowMs        int64
	bytes, weighted int64
}

func (h *hold) Code(c *codec.Coder) {
	h.hash.Code(c)
	codec.Int(c, &h.windowMs)
	codec.Int(c, &h.bytes)
	codec.Near(c, &h.weighted, h.bytes)
}

// holdList is in the order of the verdicts.
type holdList []hold

// holdsMax is chosen: a member who is not suspect seldom has bytes held on ten torrents.
const holdsMax = 128

// add merges two holds of one torrent to make room, or else forgets the smallest.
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
// the feed finds the torrent's site id, so it moves the fewest bytes over the shortest time.
func (l holdList) fold() int {
	last, from, into, least := map[model.InfoHash]int{}, -1, -1, math.Inf(1)
	for i := range l {
		if larger, seen := last[l[i].hash]; seen {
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
	return from
}

func (l holdList) bytes() (sum int64) {
	for i := range l {
		sum += l[i].bytes
	}
	return sum
}

// takeIf removes up to so many bytes of the holds that fit, oldest first, and appends them to taken.
func (l *holdList) takeIf(taken holdList, bytes int64, fits func(*hold) bool) holdList {
	for i := 0; i < len(*l) && bytes > 0; i++ {
		if h := &(*l)[i]; fits(h) {
			part := hold{h.hash, h.windowMs, min(bytes, h.bytes), model.Scale(h.weighted, min(bytes, h.bytes), h.bytes)}
			h.bytes, h.weighted, bytes, taken = h.bytes-part.bytes, h.weighted-part.weighted, bytes-part.bytes, append(taken, part)
		}
	}
	*l = slices.DeleteFunc(*l, func(h hold) bool { return h.bytes == 0 })
	return taken
}

// take removes so many bytes of a pool, which leaves rest. Those that the list lacks count as the oldest.
func (l *holdList) take(bytes, rest int64) (taken holdList) {
	if unlisted := min(bytes, bytes+rest-l.bytes()); unlisted > 0 {
		taken, bytes = holdList{{bytes: unlisted, weighted: unlisted}}, bytes-unlisted
	}
	return l.takeIf(taken, bytes, func(*hold) bool { return true })
}

// takeReleased removes up to so many of the bytes that a finding backs late.
func (l *holdList) takeReleased(f *evidence.Finding, bytes int64) (taken holdList) {
	bytes = min(bytes, f.Released)
	for _, r := range f.Releases {
		taken = l.takeIf(taken, min(r.Bytes, bytes-taken.bytes()), func(h *hold) bool { return h.hash == f.InfoHash && h.windowMs == f.WindowStartMs-r.AgeMs })
	}
	return l.takeIf(taken, bytes-taken.bytes(), func(h *hold) bool { return h.hash == f.InfoHash })
}

// holds is one member's bytes that are held, and that were forfeited without compensation.
type holds struct{ held, lost holdList }

func (h *holds) code(c *codec.Coder) {
	codec.Slice(c, (*[]hold)(&h.held))
	codec.Slice(c, (*[]hold)(&h.lost))
}

// divide follows a step, and returns the transfers of what it moved apart from its verdict.
func (h *holds) divide(before, after *judge.Record, step *Step) (transfers []Transfer) {
	f, credit, later := &step.Finding, &step.Outcome.Credit, &step.Outcome.Later
	ofVerdict := func(bytes int64) hold {
		return hold{f.InfoHash, f.WindowStartMs, bytes, model.Scale(max(0, f.Weighted), bytes, f.Claimed)}
	}
	paid := h.held.takeReleased(f, later.Credited)
	h.held.add(ofVerdict(after.Judged - before.Judged - credit.Credited - credit.Forfeited))
	paid = append(paid, h.held.take(later.Credited-paid.bytes(), after.JudgedHeld()+later.Forfeited)...)
	forfeited := h.held.take(later.Forfeited, after.JudgedHeld())
	h.lost.add(append(forfeited, ofVerdict(credit.Forfeited))...)
	released := len(paid)
	paid = append(paid, h.lost.take(before.Lost()+later.Forfeited+credit.Forfeited-after.Lost(), after.Lost())...)
	if len(paid) == 0 {
		paid = holdList{ofVerdict(0)} // a finding may only correct a multiplier
	}

	// The judge says what all of it is worth, so the holds' own worth only gives the shares.
	awarded, weighted := later.Awarded, int64(0)
	for i := range paid {
		weighted = model.Add(weighted, paid[i].weighted)
	}
	for i, part := range paid {
		t := Transfer{InfoHash: part.hash, WindowStartMs: part.windowMs, Amounts: Amounts{Awarded: awarded}}
		if i < len(paid)-1 {
			t.Awarded = model.Scale(awarded, part.weighted, max(weighted, part.weighted))
		}
		if i < released {
			t.Credited, t.JudgedHeld = part.bytes, -part.bytes
		}
		awarded, weighted, transfers = awarded-t.Awarded, weighted-part.weighted, append(transfers, t)
	}
	for _, part := range forfeited {
		transfers = append(transfers, Transfer{InfoHash: part.hash, WindowStartMs: part.windowMs, JudgedHeld: -part.bytes})
	}
	return transfers
}

// laterTransfers returns what a step moved apart from its verdict, without the fields that all its transfers share.
func (s *Shard) laterTransfers(account *Account, before *judge.Record, step *Step) []Transfer {
	h := s.holds[account.Member]
	transfers := h.divide(before, &account.Record, step)
	if s.holds[account.Member] = h; len(h.held)+len(h.lost) == 0 {
		delete(s.holds, account.Member)
	}
	return transfers
}
