package ledger

import (
	"iter"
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
// No hold is ever forgotten.

// priceStep has a step judged, and corrects its award. It returns the transfers of what the step
// moved apart from its verdict, and whether replay needs the step to follow the holds.
func (s *Shard) priceStep(account *Account, before *judge.Record, step *Step, judged func()) (transfers []Transfer, needed bool) {
	if s.policy().Follows(model.NamedReleases) {
		h := s.holds[account.Member]
		h.watch = s.watchHolds()
		if transfers, needed = h.judgeNamed(before, &account.Record, step, s.policy(), judged); needed {
			s.noteWatched(h.watch, account.Member, step)
			h.watch = nil
			s.keepHolds(account.Member, h)
		}
		return transfers, needed
	}
	judged()
	if !s.policy().Follows(model.TotalsByTorrent) || before.Withheld() == 0 && account.Withheld() == 0 && step.Outcome.Later.Empty() {
		return nil, false
	}
	h := s.holds[account.Member]
	transfers = h.priceAtLevel4(before, &account.Record, step)
	s.keepHolds(account.Member, h)
	return transfers, false
}

// move is what one step does to a member's holds.
type move struct {
	held, lost                       *book
	f                                *evidence.Finding
	credited, compensated, forfeited holdList
	// repaid is the advanced bytes that the finding backs.
	repaid int64
	// keepsLater is as for hold.absorb.
	keepsLater bool
}

// compensated returns the forfeited bytes that a step has made up for.
func (s *Step) compensated(before, after *judge.Record) int64 {
	return before.Lost() + s.Outcome.Later.Forfeited + s.Outcome.Credit.Forfeited - after.Lost()
}

func (s *Step) movesHolds(before, after *judge.Record) bool {
	movesBytes := after.Judged-before.Judged > s.Outcome.Credit.Credited || !s.Outcome.Later.Empty() || s.compensated(before, after) > 0
	return movesBytes || after.Owed() > before.Owed() || s.Finding.Excused != 0
}

// priceAtLevel4 does not know which bytes the allowance or a pardon has paid.
func (h *holds) priceAtLevel4(before, after *judge.Record, step *Step) []Transfer {
	if !step.movesHolds(before, after) {
		return nil
	}
	later, own, backed := &step.Outcome.Later, step.hold(after.Judged-before.Judged), after.Owed()-before.Owed()
	own.split(step.Outcome.Credit.Credited)
	m := h.open(before, &step.Finding)
	m.credited = m.held.take(nil, min(later.Credited, -backed), backedBytes)
	m.release(later.Credited - m.credited.bytes())
	m.classify(&own, backed, step)
	m.settle(own, step.compensated(before, after), step)
	return h.close(&m, after, step)
}

// settle holds the step's own claim, and takes all else that the judge has moved. It returns the part of that claim which is forfeited.
func (m *move) settle(own hold, compensated int64, step *Step) (lostAtOnce hold) {
	later := &step.Outcome.Later
	lostAtOnce = own.split(step.Outcome.Credit.Forfeited)
	m.held.add(own, m.keepsLater)
	m.credited = m.held.take(m.credited, later.Credited-m.credited.bytes(), excusedBytes)
	m.credited = m.held.take(m.credited, later.Credited-m.credited.bytes(), anyBytes)
	m.forfeited = m.held.take(nil, later.Forfeited, anyBytes)
	for _, part := range m.forfeited {
		m.lost.add(part, m.keepsLater)
	}
	m.lost.add(lostAtOnce, m.keepsLater)
	m.compensated = m.lost.take(nil, compensated, backedBytes)
	m.compensated = m.lost.take(m.compensated, compensated-m.compensated.bytes(), anyBytes)
	return lostAtOnce
}

// close replaces the judge's price with that of the move, and stores the lists.
func (h *holds) close(m *move, after *judge.Record, step *Step) []Transfer {
	later := &step.Outcome.Later
	if len(m.credited)+len(m.compensated) > 0 {
		m.compensated, h.owed = append(m.compensated, h.owed...), nil
	}
	if price := m.price(h.owed.worth()); price != after.PriceOf(later) {
		step.Price = &price
		after.Reprice(later, price)
	}
	h.watch.closing(m)
	h.held, h.heldBook = m.held.close()
	h.lost, h.lostBook = m.lost.close()
	return m.transfers(later.Awarded)
}

// price counts what level 3 still owes with the bytes that a pardon would pay first.
func (m *move) price(owed int64) ruling.Price {
	price := ruling.Price{Paid: model.Add(m.credited.worth(), m.compensated.worth()), Held: m.held.worth(), Lost: m.lost.worth()}
	if m.held.bytes() > 0 {
		price.Held = model.Add(price.Held, owed)
	} else {
		price.Lost = model.Add(price.Lost, owed)
	}
	return price
}

// open makes the lists agree with the record. They lack what was withheld below feature level 3, or at
// that level without the transfer feed or past holdsMax. Those bytes count as the oldest.
func (h *holds) open(record *judge.Record, f *evidence.Finding) move {
	m := move{f: f}
	m.held, m.lost = h.books()
	pool := record.PriceOf(new(judge.Entry))
	rest := model.Add(pool.Held, pool.Lost) - model.Add(m.held.worth(), model.Add(m.lost.worth(), h.owed.worth()))
	held, lost := record.JudgedHeld()-m.held.bytes(), record.Lost()-m.lost.bytes()
	if held > 0 {
		worth := model.Scale(max(0, rest), held, held+max(0, lost))
		m.held, rest = bookOf(slices.Insert(m.held.live(), 0, hold{bytes: held, weighted: worth})), rest-worth
	}
	if lost > 0 {
		m.lost, rest = bookOf(slices.Insert(m.lost.live(), 0, hold{bytes: lost, weighted: max(0, rest)})), min(0, rest)
	}
	m.lost.adjust(m.held.adjust(rest))
	return m
}

// adjust changes the worth of the oldest holds by what level 3's rounding has left, and returns what it could not.
func (b *book) adjust(worth int64) int64 {
	for i := b.first[anyBytes]; i < len(b.list) && worth != 0; i++ {
		if b.list[i].bytes > 0 {
			change := max(worth, -b.list[i].weighted)
			b.edit(i, func(h *hold) { h.weighted = model.Add(h.weighted, change) })
			worth -= change
		}
	}
	return worth
}

// release credits up to so many of the bytes that the finding backs late: those of the windows that it names, and then its torrent's others.
func (m *move) release(bytes int64) {
	if bytes = min(bytes, m.f.Released); bytes <= 0 {
		return
	}
	positions := m.held.of(m.f.InfoHash)
	take := func(most int64, fits func(*hold) bool) {
		for _, i := range positions {
			if h := &m.held.list[i]; min(most, bytes, h.bytes) > 0 && fits(h) {
				part := m.held.split(i, min(most, bytes, h.bytes))
				m.credited, most, bytes = append(m.credited, part), most-part.bytes, bytes-part.bytes
			}
		}
	}
	for _, r := range m.f.Releases {
		take(r.Bytes, func(h *hold) bool { return h.windowMs == m.f.WindowStartMs-r.AgeMs })
	}
	// A hold that has absorbed others has lost their windows, but not their multiplier.
	released := hold{bytes: m.f.Released, weighted: max(0, m.f.ReleasedWeighted)}
	take(bytes, func(h *hold) bool { return h.percent() == released.percent() })
	take(bytes, func(*hold) bool { return true })
}

// classify notes which bytes the step has found backed without paying them, and which it has excused.
// Both lie in the step's own claim first, and then in the earlier ones of its torrent.
func (m *move) classify(own *hold, backed int64, step *Step) {
	own.backed = max(0, min(backed, m.f.Backed, own.bytes))
	backed -= own.backed
	if backed > 0 {
		backed = m.held.back(slices.Values(m.held.of(m.f.InfoHash)), backed)
		backed = m.lost.back(slices.Values(m.lost.of(m.f.InfoHash)), backed)
	}
	if backed > 0 {
		m.lost.back(m.lost.all(), m.held.back(m.held.all(), backed))
	}
	// A release of excused bytes has taken their excuse with it.
	excused := m.f.Excused + m.repaid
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

// back marks up to so many bytes of some holds as backed, and returns how many are left.
func (b *book) back(positions iter.Seq[int], bytes int64) int64 {
	for i := range positions {
		if bytes == 0 {
			break
		}
		b.edit(i, func(h *hold) {
			more := min(bytes, h.bytes-h.backed)
			h.backed, bytes = h.backed+more, bytes-more
			h.excused = min(h.excused, h.bytes-h.backed)
		})
	}
	return bytes
}

// excuse changes by so much the excused bytes of the finding's torrent, newest first.
func (m *move) excuse(change int64) {
	if change == 0 {
		return
	}
	for _, i := range slices.Backward(m.held.of(m.f.InfoHash)) {
		m.held.edit(i, func(h *hold) {
			part := max(-h.excused, min(change, h.bytes-h.backed-h.excused))
			h.excused, change = h.excused+part, change-part
		})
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
	for _, part := range m.forfeited {
		add(&part, 0, -part.bytes, 0)
	}
	return transfers
}

// previewVoid revokes a machine on a copy of an account. It returns what that awards, and whether any evidence rests on the machine.
func (s *Shard) previewVoid(account *Account, host model.HostID) (awarded int64, affected bool) {
	before, h := account.Record, s.holds[account.Member]
	if !s.policy().Follows(model.NamedDenials) || !account.Denies(host) {
		entry, affected := account.Void(host, s.policy())
		if affected {
			awarded = s.previewAward(&before, account, entry)
		}
		return awarded, affected
	}
	step := Step{Kind: StepVoid, Host: host}
	new(h.cloneWhole()).judgeNamed(&before, &account.Record, &step, s.policy(), func() {
		step.Outcome.Later, affected = account.VoidNamed(host, step.denied(), s.policy())
	})
	return step.Outcome.Later.Awarded, affected
}

// previewAward returns what a step on a copy of an account has awarded, at the price of its holds.
func (s *Shard) previewAward(before *judge.Record, account *Account, later judge.Entry) int64 {
	step := Step{Outcome: judge.Outcome{Later: later}}
	switch h := new(s.holds[account.Member]).clone(); {
	case later.Cause == ruling.CausePardon && s.policy().Follows(model.NamedReleases):
		step.Kind = StepPardon
		h.priceNamed(before, &account.Record, &step, nil, s.policy())
	case s.policy().Follows(model.NamedReleases):
		h.priceNamed(before, &account.Record, &step, nil, s.policy())
	case s.policy().Follows(model.TotalsByTorrent):
		h.priceAtLevel4(before, &account.Record, &step)
	}
	return step.Outcome.Later.Awarded
}
