package ledger

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file moves a member's holds under model.NamedReleases. The ledger and replay both go through judgeNamed.

// judgeNamed gives a step what the holds know, has it judged, and prices it. It reports whether the holds may have changed.
func (h *holds) judgeNamed(before, after *judge.Record, step *Step, policy *model.Policy, judged func()) (transfers []Transfer, moved bool) {
	var found *match
	switch step.Kind {
	case StepFinding:
		if found = h.matchRelease(&step.Finding); found != nil {
			if step.Cover = &found.cover; policy.Follows(model.NamedDenials) {
				step.Cover.Released = found.paid
			}
		}
		if excused := h.excuseOfReleased(&step.Finding); excused != 0 {
			step.Cover = cmp.Or(step.Cover, new(ruling.Cover))
			step.Cover.Excused = excused
		}
		if sure := h.sureOfDeparted(&step.Finding); sure != 0 && policy.Follows(model.NamedDenials) {
			step.Cover = cmp.Or(step.Cover, new(ruling.Cover))
			step.Cover.Sure = sure
		}
	case StepPardon:
		step.Unpaid = h.newest(step.Unpaid.Bytes, before)
	case StepVoid:
		if policy.Follows(model.NamedDenials) && before.Denies(step.Host) {
			step.Cover = &ruling.Cover{Denied: h.believe(step.Host)}
		}
	default:
	}
	if judged(); step.Kind == StepFinding && policy.Follows(model.AdvancesNeedExcusedHolds) {
		h.boundAdvance(before, after, step, judged)
	}
	quiet := before.Withheld() == 0 && after.Withheld() == 0 && step.Outcome.Later.Empty() || !step.movesHolds(before, after)
	if quiet && step.Cover == nil && step.Kind != StepPardon && step.Outcome.Credit.Credited <= step.Finding.Backed {
		return nil, false
	}
	if h.departed == nil {
		h.begin(before, step)
	}
	transfers = h.priceNamed(before, after, step, found, policy)
	if h.departed.sweep(step.AtMs, h.denials, policy); policy.Follows(model.NamedDenials) {
		h.followDenials(step, after)
	}
	return transfers, true
}

// opening is the holds that a member had from earlier levels.
type opening struct{ holds }

func (o *opening) Code(c *codec.Coder) {
	for _, list := range [...]*holdList{&o.held, &o.lost, &o.owed} {
		codec.SliceOf(c, (*[]hold)(list), func(c *codec.Coder, h *hold) { h.code(c, true) })
	}
}

// begin starts a member's departures. The step records any holds of earlier levels, so that replay can go on from them.
func (h *holds) begin(before *judge.Record, step *Step) {
	if earlier := h.clone(); earlier.count() > 0 {
		step.opening = &opening{earlier}
	}
	h.departed = &departures{byTorrent: map[model.InfoHash][]lot{}, sweptAtMs: step.AtMs}
	if before.Withheld() > 0 || before.Unbacked() > 0 {
		h.departed.pooledToMs = step.AtMs
	}
}

// newest describes the last so many of the withheld bytes. The forfeited ones are older than any that are held.
func (h *holds) newest(bytes int64, record *judge.Record) ruling.Rest {
	backed := func(list holdList, bytes int64) (sum int64) {
		for i := len(list) - 1; i >= 0 && bytes > 0; i-- {
			sum += max(0, min(bytes, list[i].bytes)-(list[i].bytes-list[i].backed)) // a split takes the backed bytes first
			bytes -= list[i].bytes
		}
		return sum
	}
	return ruling.Rest{Bytes: bytes, BackedHeld: backed(h.held, bytes), BackedLost: backed(h.lost, bytes-record.JudgedHeld())}
}

func (h *holds) priceNamed(before, after *judge.Record, step *Step, found *match, policy *model.Policy) []Transfer {
	m := h.open(before, &step.Finding)
	m.keepsLater = policy.Follows(model.MergedHoldsKeepTheLaterWindow)
	h.watch.opened(&m)
	transfers := h.moveNamed(&m, before, after, step, found, policy)
	if len(m.credited) > 0 && policy.Follows(model.HoldsKeepTheirAges) {
		m.correctAges(before, after, step, policy)
	}
	return transfers
}

// correctAges replaces the judge's guess at which bytes the step has paid.
func (m *move) correctAges(before, after *judge.Record, step *Step, policy *model.Policy) {
	var departed []ruling.Departed
	for _, part := range slices.Concat(m.credited, m.forfeited) {
		if part.judgedBefore < before.Judged { // and so is no part of the step's own claim
			departed = append(departed, ruling.Departed{HeldAtMs: part.heldAtMs, Bytes: part.bytes})
		}
	}
	if step.Ages = before.AgesAfter(departed, &after.Balance, m.f.WindowStartMs, policy, step.AtMs); step.Ages != nil {
		after.SetAges(*step.Ages)
	}
}

func (h *holds) moveNamed(m *move, before, after *judge.Record, step *Step, found *match, policy *model.Policy) []Transfer {
	later := &step.Outcome.Later
	if step.Kind == StepRelease {
		return h.payRelease(m, after, step)
	}
	if step.Kind == StepPardon {
		m.credited, m.compensated = m.held.take(nil, later.Credited, anyBytes), m.lost.take(nil, before.Lost()-after.Lost(), anyBytes)
		for i := range m.held.all() {
			m.held.edit(i, func(rest *hold) { rest.excused = 0 })
		}
		if h.departed != nil {
			h.departed.pardon()
			h.departed.add(pardoned, m.credited...)
		}
		return h.close(m, after, step)
	}
	marked := step.denied()
	backed, surplus := after.Owed()-before.Owed()-marked.Held-marked.Lost, advanced
	m.credited = m.held.take(nil, min(later.Credited, -backed), backedBytes)
	if found != nil {
		h.departed.set(m.f.InfoHash, found.lots)
		backed -= m.releaseFound(found, later.Credited-m.credited.bytes(), backed-max(0, m.f.Backed))
		m.repaid = found.cover.Advanced
	}
	if found == nil || found.cover.Pooled {
		m.release(later.Credited - m.credited.bytes())
	}
	if step.Kind == StepVoid || found != nil && found.believed > 0 {
		surplus = believed
	}
	own := step.hold(after.Judged - before.Judged)
	own.judgedBefore = before.Judged
	if policy.Follows(model.HoldReasons) {
		own.explain(step)
	}
	unbacked := own.split(step.Outcome.Credit.Credited)
	unbacked.split(max(0, min(m.f.Backed, unbacked.bytes)))
	h.departed.add(advanced, unbacked.split(max(0, min(after.Advanced()-before.Advanced()+m.repaid, unbacked.bytes))))
	if policy.Follows(model.NamedDenials) {
		h.departed.add(observed, unbacked)
		if step.Kind == StepFinding && after.TooFast() > before.TooFast() {
			h.departed.add(tooFast, step.hold(m.f.Claimed-max(0, m.f.Backed)))
		}
	} else {
		h.departed.add(unheld, unbacked)
	}

	m.classify(&own, backed, step)
	backedLate := len(m.credited)
	lostAtOnce := m.settle(own, step.compensated(before, after), step)
	h.departed.add(surplus, m.credited[backedLate:]...)
	for _, lost := range append(slices.Clip(m.forfeited), lostAtOnce) {
		lost.split(lost.backed)
		h.departed.add(unheld, lost)
	}
	transfers := h.close(m, after, step)
	if before.Advanced() > 0 || step.Kind != StepFinding { // a repaid advance pays other torrents' bytes
		return transfers
	}
	return nameReleased(transfers, step)
}

// nameReleased gives a finding's torrent the credit for what it has released of the bytes that were held without one.
// Their doubt falls where it was counted, which is under no torrent.
func nameReleased(transfers []Transfer, step *Step) []Transfer {
	f, rest := &step.Finding, step.Finding.Released
	if step.Cover != nil {
		rest -= step.Cover.Pardoned + step.Cover.Advanced
	}
	for i := range transfers {
		if transfers[i].InfoHash == f.InfoHash {
			rest -= transfers[i].Credited
		}
	}
	if rest <= 0 {
		return transfers
	}
	releases := releasesOf(f)
	slices.SortStableFunc(releases, byWindow)
	for i := range len(transfers) {
		for j := 0; j < len(releases) && transfers[i].InfoHash == (model.InfoHash{}); j++ {
			unnamed := &transfers[i].Amounts
			if bytes := min(rest, releases[j].bytes, unnamed.Credited); bytes > 0 {
				part := Amounts{Credited: bytes, Awarded: model.Scale(unnamed.Awarded, bytes, unnamed.Credited)}
				unnamed.Credited, unnamed.Awarded = unnamed.Credited-bytes, unnamed.Awarded-part.Awarded
				rest, releases[j].bytes = rest-bytes, releases[j].bytes-bytes
				transfers = append(transfers, Transfer{InfoHash: f.InfoHash, WindowStartMs: releases[j].windowMs, Amounts: part})
			}
		}
	}
	return transfers
}

// releaseFound credits up to so many of the held bytes that a match has found. If credit is stopped, it marks up to owed of
// them as backed instead, and then forfeited ones of the windows that the finding names. It returns how many it has marked.
func (m *move) releaseFound(found *match, credited, owed int64) (marked int64) {
	mark := func(b *book, l lot) {
		if bytes := min(l.bytes, owed-marked); bytes > 0 {
			marked += bytes - b.back(slices.Values(b.ofWindow(m.f.InfoHash, l.windowMs)), bytes)
		}
	}
	for _, l := range found.held {
		mark(m.held, l)
		for _, i := range m.held.ofWindow(m.f.InfoHash, l.windowMs) {
			if bytes := min(credited, l.bytes, m.held.list[i].bytes); bytes > 0 {
				m.credited, credited, l.bytes = append(m.credited, m.held.split(i, bytes)), credited-bytes, l.bytes-bytes
			}
		}
	}
	for _, l := range releasesOf(m.f) {
		mark(m.lost, l)
	}
	return marked
}
