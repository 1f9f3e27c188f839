package swarms

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// lotsMax is chosen. It takes that many changes of the multipliers within one doubt to need more.
const lotsMax = 4

// Transfer is some upload and some download.
type Transfer struct{ Up, Down int64 }

func (t *Transfer) code(c *codec.Coder) {
	codec.Int(c, &t.Up)
	codec.Int(c, &t.Down)
}

func (t Transfer) plus(o Transfer) Transfer {
	return Transfer{model.Add(t.Up, o.Up), model.Add(t.Down, o.Down)}
}

// Over returns by how much t is above o.
func (t Transfer) Over(o Transfer) Transfer {
	return Transfer{max(0, t.Up-o.Up), max(0, t.Down-o.Down)}
}

// Lot is bytes that were announced under the same multipliers, and not counted then.
type Lot struct {
	Transfer
	UpPercent, DownPercent model.Percent
}

// Code implements codec.Value.
func (l *Lot) Code(c *codec.Coder) {
	l.code(c)
	codec.Uint(c, &l.UpPercent)
	codec.Uint(c, &l.DownPercent)
}

// SameTerms reports whether two lots have the same multipliers.
func (l *Lot) SameTerms(other *Lot) bool {
	return l.UpPercent == other.UpPercent && l.DownPercent == other.DownPercent
}

// HeldBytes is what one peer has announced and has not had counted.
type HeldBytes struct {
	Counters Transfer // of its last announce
	// Span runs from the start of the first lot's claim to the last lot's announce.
	Span model.Period
	Lots []Lot // oldest first
}

func (h *HeldBytes) code(c *codec.Coder) {
	h.Counters.code(c)
	h.Span.Code(c)
	codec.Slice(c, &h.Lots)
}

// Add appends a lot, or joins it with the last.
func (h *HeldBytes) Add(l Lot) {
	if n := len(h.Lots); n > 0 && (n == lotsMax || h.Lots[n-1].SameTerms(&l)) {
		l.Transfer, h.Lots = l.plus(h.Lots[n-1].Transfer), h.Lots[:n-1]
	}
	h.Lots = append(h.Lots, l)
}

// Take splits an amount among the lots, newest first, since an older one may have been a replay's.
// The oldest gets what is left, which a run that began unannounced can leave.
func (h *HeldBytes) Take(amount Transfer) (taken []Lot) {
	for i := range slices.Backward(h.Lots) {
		part, rest := h.Lots[i], amount.Over(h.Lots[i].Transfer)
		if i == 0 {
			rest = Transfer{}
		}
		if part.Transfer, amount = amount.Over(rest), rest; part.Transfer != (Transfer{}) {
			h.Lots[i].Transfer, taken = h.Lots[i].Over(part.Transfer), append(taken, part)
		}
	}
	h.Lots = slices.DeleteFunc(h.Lots, func(l Lot) bool { return l.Transfer == Transfer{} })
	slices.Reverse(taken)
	return taken
}

// PeerKey names a record in its swarm.
type PeerKey struct {
	Member model.MemberID
	ID     model.PeerID
}

// CodeKey codes it. A type that embeds a PeerKey keeps the name Code for itself.
func (k *PeerKey) CodeKey(c *codec.Coder) {
	k.Member.Code(c)
	k.ID.Code(c)
}

func (k PeerKey) compare(other PeerKey) int {
	return cmp.Or(cmp.Compare(k.Member, other.Member), bytes.Compare(k.ID[:], other.ID[:]))
}

// SetHeld replaces what a peer holds back.
func (sw *Swarm) SetHeld(key PeerKey, h HeldBytes) {
	switch {
	case len(h.Lots) == 0:
		delete(sw.Held, key)
	case sw.Held == nil:
		sw.Held = map[PeerKey]HeldBytes{key: h}
	default:
		sw.Held[key] = h
	}
}

func (sw *Swarm) codeHeld(c *codec.Coder) {
	holds := len(sw.Held) > 0 // most swarms hold nothing, and need no map
	if codec.Bool(c, &holds); holds {
		codec.MapFunc(c, &sw.Held, PeerKey.compare, func(c *codec.Coder, key *PeerKey) { key.CodeKey(c) }, func(c *codec.Coder, h *HeldBytes) { h.code(c) })
	}
}

// ExpireHeld forgets the lots that are older than a time, or whose record has gone.
func (sw *Swarm) ExpireHeld(beforeMs int64) {
	maps.DeleteFunc(sw.Held, func(key PeerKey, h HeldBytes) bool {
		return h.Span.ToMs < beforeMs || sw.Find(key.Member, &key.ID) == NoPeer
	})
	if len(sw.Held) == 0 {
		sw.Held = nil
	}
}
