package ledger

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// hold is bytes that a verdict did not credit. Those whose torrent is not known have the zero hash.
type hold struct {
	hash            model.InfoHash
	reason          holdReason
	windowMs        int64
	bytes, weighted int64
	// siteIDChangedMs is when the torrent's site id last changed before the verdict, or zero.
	siteIDChangedMs int64
	// From feature level 4, backed is the part of bytes that waits only because
	// credit is stopped, and excused the part that the allowance may pay.
	backed, excused int64
	// judgedBefore is, from feature level 5, what the member had had judged before these bytes.
	judgedBefore int64
	// heldAtMs is, from feature level 6, when the last of them was judged.
	heldAtMs int64
}

// hold returns so many bytes of the step's own claim.
func (s *Step) hold(bytes int64) hold {
	f := &s.Finding
	return hold{
		hash: f.InfoHash, windowMs: f.WindowStartMs, siteIDChangedMs: s.siteIDChangedMs,
		bytes: bytes, weighted: model.Scale(max(0, f.Weighted), bytes, f.Claimed),
	}
}

// percent returns the multiplier, rounded.
func (h *hold) percent() int64 { return (model.Scale(h.weighted, 200, h.bytes) + 1) / 2 }

func (h *hold) Code(c *codec.Coder) {
	if h.code(c, c.AtLevel(4)); c.AtLevel(5) {
		codec.Int(c, &h.judgedBefore)
	}
	if c.AtLevel(6) {
		h.codeReason(c)
	}
}

func (h *hold) code(c *codec.Coder, withPortions bool) {
	h.hash.Code(c)
	codec.Int(c, &h.windowMs)
	codec.Int(c, &h.bytes)
	codec.Near(c, &h.weighted, h.bytes)
	codec.Int(c, &h.siteIDChangedMs)
	if withPortions {
		codec.Int(c, &h.backed)
		codec.Int(c, &h.excused)
	}
}

// split removes so many of the hold's bytes, and returns them. The backed ones go first, and then the excused.
func (h *hold) split(bytes int64) hold {
	part := *h
	part.bytes, part.weighted = bytes, model.Scale(h.weighted, bytes, h.bytes)
	part.backed = min(bytes, h.backed)
	part.excused = min(bytes-part.backed, h.excused)
	h.bytes, h.weighted, h.backed, h.excused = h.bytes-bytes, h.weighted-part.weighted, h.backed-part.backed, h.excused-part.excused
	return part
}

// holdList is in the order of the verdicts.
type holdList []hold

// holdsMax is where a list begins to merge its holds. A member who is not suspect seldom has bytes held on ten torrents.
const holdsMax = 128

func (l holdList) bytes() (sum int64) {
	for i := range l {
		sum += l[i].bytes
	}
	return sum
}

// judgedSince sums the bytes that were judged after the member's total had reached so many.
func (l holdList) judgedSince(judged int64) (sum int64) {
	for i := range l {
		if l[i].judgedBefore >= judged {
			sum += l[i].bytes
		}
	}
	return sum
}

func (l holdList) worth() (sum int64) {
	for i := range l {
		sum = model.Add(sum, l[i].weighted)
	}
	return sum
}

// holds is one member's bytes that are held, and that were forfeited without compensation.
type holds struct {
	held, lost holdList
	// owed has, as its bytes, the worth that feature level 3 credited and has yet to award.
	owed holdList
	// These are the books of long lists, whose emptied holds no snapshot has.
	heldBook, lostBook *book
	// departed is nil until the first step of feature level 5 that moves any.
	departed *departures
	// denials is nil while no machine has denied any under model.NamedDenials.
	denials *denials
	// watch is set only during a step of the ledger's own.
	watch *holdWatch
}

// clone copies the lists as a snapshot has them, without the departures.
func (h *holds) clone() holds {
	live := func(list holdList) holdList { return (&book{list: slices.Clone(list)}).live() }
	return holds{held: live(h.held), lost: live(h.lost), owed: h.owed}
}

// books returns those of the held and the lost list. One that is made here edits the list in place, but cannot add to it.
func (h *holds) books() (held, lost *book) {
	if held, lost = h.heldBook, h.lostBook; held == nil {
		held = bookOf(h.held)
	}
	if lost == nil {
		lost = bookOf(h.lost)
	}
	return held, lost
}

func (h *holds) count() int { return len(h.held) + len(h.lost) + len(h.owed) }

func (h *holds) empty() bool { return h.count() == 0 && h.departed.empty() && h.denials == nil }

func (h *holds) code(c *codec.Coder) {
	for _, list := range [...]*holdList{&h.held, &h.lost} {
		if h.heldBook != nil || h.lostBook != nil {
			list = new(slices.DeleteFunc(slices.Clone(*list), func(h hold) bool { return h.bytes == 0 }))
		}
		codec.Slice(c, (*[]hold)(list))
	}
	codec.Slice(c, (*[]hold)(&h.owed))
	if c.AtLevel(5) {
		codec.Optional(c, &h.departed)
	}
	if c.AtLevel(7) {
		codec.Optional(c, &h.denials)
	}
}

func (s *Shard) keepHolds(member model.MemberID, h holds) {
	if h.empty() {
		delete(s.holds, member)
	} else {
		s.holds[member] = h
	}
}
