package ledger

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The judge decides how many of a member's withheld bytes a step pays or forfeits. The holds say which
// bytes those are, and so what they are worth: each byte is paid once, at the multiplier of its own claim.
//
// Invariant: after a step that moves any, the lists have exactly the record's held and lost bytes, and their worth.
// No hold is ever forgotten. A list has at most holdsMax of them, and one more for each torrent, site id and multiplier.

// priceStep follows a step that the judge has just taken, and corrects its award. It
// returns the transfers of what the step moved apart from its verdict.
func (s *Shard) priceStep(account *Account, before *judge.Record, step *Step) []Transfer {
	if before.Withheld() == 0 && account.Withheld() == 0 && step.Outcome.Later.Empty() {
		return nil
	}
	h := s.holds[account.Member]
	transfers := h.price(before, &account.Record, step)
	s.keepHolds(account.Member, h)
	return transfers
}

// move is what one step does to a member's holds.
type move struct {
	*holds
	f                            *evidence.Finding
	credited, compensated, taken holdList // taken is what the step forfeits
}

func (h *holds) price(before, after *judge.Record, step *Step) []Transfer {
	m := move{holds: h, f: &step.Finding}
	credit, later := &step.Outcome.Credit, &step.Outcome.Later
	own := step.hold(after.Judged - before.Judged)
	own.split(credit.Credited)
	compensated := before.Lost() + later.Forfeited + credit.Forfeited - after.Lost()
	backed := after.Owed() - before.Owed()
	if own.bytes == 0 && later.Empty() && compensated == 0 && backed <= 0 {
		m.excuse(m.f.Excused)
		return nil
	}
	h.complete(before)
	m.credited = h.held.takeUpTo(nil, min(later.Credited, -backed), func(h *hold) int64 { return h.backed })
	m.credited = append(m.credited, h.held.takeReleased(m.f, later.Credited-m.credited.bytes())...)
	m.classify(&own, backed, step)
	lostAtOnce := own.split(credit.Forfeited)
	h.held.merge(own)
	m.credited = h.held.takeUpTo(m.credited, later.Credited-m.credited.bytes(), func(h *hold) int64 { return h.excused })
	m.credited = h.held.takeIf(m.credited, later.Credited-m.credited.bytes(), anyHold)
	m.taken = h.held.takeIf(nil, later.Forfeited, anyHold)
	h.lost.merge(append(slices.Clip(m.taken), lostAtOnce)...)
	m.compensated = h.lost.takeUpTo(nil, compensated, func(h *hold) int64 { return h.backed })
	m.compensated = h.lost.takeIf(m.compensated, compensated-m.compensated.bytes(), anyHold)
	if len(m.credited)+len(m.compensated) > 0 {
		m.compensated, h.owed = append(m.compensated, h.owed...), nil
	}
	price := ruling.Price{Paid: model.Add(m.credited.worth(), m.compensated.worth()), Held: h.held.worth(), Lost: h.lost.worth()}
	if len(h.held) > 0 {
		price.Held = model.Add(price.Held, h.owed.worth())
	} else {
		price.Lost = model.Add(price.Lost, h.owed.worth())
	}
	if price != after.PriceOf(later) {
		step.Price = &price
		after.Reprice(later, price)
	}
	return m.transfers(later.Awarded)
}

// complete makes the lists agree with the record. They lack what was withheld below feature
// level 3, without the transfer feed, or past holdsMax. Those bytes count as the oldest.
func (h *holds) complete(record *judge.Record) {
	pool := record.PriceOf(new(judge.Entry))
	rest := model.Add(pool.Held, pool.Lost) - model.Add(h.held.worth(), model.Add(h.lost.worth(), h.owed.worth()))
	held, lost := record.JudgedHeld()-h.held.bytes(), record.Lost()-h.lost.bytes()
	if held > 0 {
		worth := model.Scale(max(0, rest), held, held+max(0, lost))
		h.held, rest = slices.Insert(h.held, 0, hold{bytes: held, weighted: worth}), rest-worth
	}
	if lost > 0 {
		h.lost, rest = slices.Insert(h.lost, 0, hold{bytes: lost, weighted: max(0, rest)}), min(0, rest)
	}
	for _, list := range []holdList{h.held, h.lost} {
		for i := 0; i < len(list) && rest != 0; i++ { // what rounding has left
			change := max(rest, -list[i].weighted)
			list[i].weighted, rest = model.Add(list[i].weighted, change), rest-change
		}
	}
}

// classify notes which bytes the step has found backed without paying them, and which it has excused.
// Both lie in the step's own claim first, and then in the earlier ones of its torrent.
func (m *move) classify(own *hold, backed int64, step *Step) {
	own.backed = max(0, min(backed, m.f.Backed, own.bytes))
	backed -= own.backed
	for _, fits := range []func(*hold) bool{func(h *hold) bool { return h.hash == m.f.InfoHash }, anyHold} {
		for _, list := range []holdList{m.held, m.lost} {
			for i := 0; i < len(list) && backed > 0; i++ {
				if h := &list[i]; fits(h) {
					more := min(backed, h.bytes-h.backed)
					h.backed, backed = h.backed+more, backed-more
					h.excused = min(h.excused, h.bytes-h.backed)
				}
			}
		}
	}
	// A release of excused bytes has taken their excuse with it.
	excused := m.f.Excused
	for i := range m.credited {
		excused += m.credited[i].excused
	}
	if step.Outcome.Verdict.Advanced {
		excused -= max(0, step.Outcome.Credit.Credited-m.f.Backed)
	}
	own.excused = max(0, min(excused, own.bytes-own.backed))
	m.excuse(excused - own.excused)
	if step.Outcome.Verdict.Hold == evidence.HoldFree {
		own.excused = own.bytes - own.backed // the allowance pays past the cap on free copies too
	}
}

// excuse changes by so much the excused bytes of the finding's torrent, newest first.
func (m *move) excuse(change int64) {
	for i := len(m.held) - 1; i >= 0 && change != 0; i-- {
		if h := &m.held[i]; h.hash == m.f.InfoHash {
			part := max(-h.excused, min(change, h.bytes-h.backed-h.excused))
			h.excused, change = h.excused+part, change-part
		}
	}
}

// transfers awards no more than the record did, whose total saturates.
func (m *move) transfers(awarded int64) (transfers []Transfer) {
	add := func(part *hold, credited, held, worth int64) {
		worth = min(worth, awarded)
		awarded -= worth
		transfers = append(transfers, Transfer{InfoHash: part.hash, WindowStartMs: part.windowMs, Amounts: Amounts{Credited: credited, Awarded: worth}, JudgedHeld: held})
	}
	for _, part := range m.credited {
		add(&part, part.bytes, -part.bytes, part.weighted)
	}
	for _, part := range m.compensated {
		add(&part, 0, 0, part.weighted)
	}
	for _, part := range m.taken {
		add(&part, 0, -part.bytes, 0)
	}
	return transfers
}

// merge appends holds. In a long list each joins the latest one of its torrent, site id and multiplier. The
// two keep the larger one's window, by which the feed finds the site id, and late backing its bytes.
func (l *holdList) merge(holds ...hold) {
	var latest map[holdKind]int // for many holds, which would each search the list
	if len(holds) > holdsMax/8 && len(*l)+len(holds) > holdsMax {
		latest = make(map[holdKind]int, len(*l))
		for i := range *l {
			latest[(*l)[i].kind()] = i
		}
	}
	for _, h := range holds {
		if h.bytes == 0 {
			continue
		}
		at, found := latest[h.kind()]
		for i := len(*l) - 1; latest == nil && !found && len(*l) >= holdsMax && i >= 0; i-- {
			at, found = i, (*l)[i].hash == h.hash && (*l)[i].percent() == h.percent()
		}
		if found && len(*l) >= holdsMax && (*l)[at].absorb(&h) {
			continue
		}
		if *l = append(*l, h); latest != nil {
			latest[h.kind()] = len(*l) - 1
		}
	}
}

type holdKind struct {
	hash    model.InfoHash
	percent int64
}

func (h *hold) kind() holdKind { return holdKind{h.hash, h.percent()} }

// absorb adds another hold of the same kind, unless the site id has changed since either's window.
func (h *hold) absorb(other *hold) bool {
	changedMs := max(h.siteIDChangedMs, other.siteIDChangedMs)
	if changedMs != 0 && changedMs >= min(h.windowMs, other.windowMs) {
		return false
	}
	if other.bytes > h.bytes {
		h.windowMs = other.windowMs
	}
	h.bytes, h.weighted, h.siteIDChangedMs = h.bytes+other.bytes, model.Add(h.weighted, other.weighted), changedMs
	h.backed, h.excused = h.backed+other.backed, h.excused+other.excused
	return true
}

// previewAward returns what a step on a copy of an account has awarded, at the price of its holds.
func (s *Shard) previewAward(before *judge.Record, account *Account, later judge.Entry) int64 {
	step := Step{Outcome: judge.Outcome{Later: later}}
	if s.policy().Follows(model.TotalsByTorrent) {
		h := s.holds[account.Member]
		h = holds{slices.Clone(h.held), slices.Clone(h.lost), h.owed}
		h.price(before, &account.Record, &step)
	}
	return step.Outcome.Later.Awarded
}
