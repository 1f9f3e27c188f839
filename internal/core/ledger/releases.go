package ledger

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// match is one finding's late backing, divided among its torrent's lots before the judge sees it.
type match struct {
	cover ruling.Cover
	// held is what it backs of the bytes that are still held, believed of those with that fate, and paid of the released and observed.
	held           []lot
	believed, paid int64
	// wanted is the backing that is not yet placed, and lots what it has not taken.
	wanted, lots []lot
}

// matchRelease returns nil if the finding backs nothing late, or if the member has no bytes but those that are held.
func (h *holds) matchRelease(f *evidence.Finding) *match {
	if f.Released <= 0 || h.departed.empty() {
		return nil
	}
	m, excused := &match{wanted: releasesOf(f), lots: h.lotsOf(f.InfoHash)}, min(0, f.Excused)
	for own := range h.heldOf(f.InfoHash) {
		excused = min(0, excused+own.excused)
	}
	// An advance whose excuse the finding withdraws is repaid before any other byte of its window is paid.
	m.place(-excused, func(wanted, l *lot) bool { return l.windowMs == wanted.windowMs && l.fate == advanced })
	m.placeAll(h.departed.pooledToMs)
	return m
}

// heldOf yields the holds of one torrent, oldest first.
func (h *holds) heldOf(hash model.InfoHash) iter.Seq[*hold] {
	return func(yield func(*hold) bool) {
		held := cmp.Or(h.heldBook, &book{list: h.held})
		for _, i := range held.of(hash) {
			if !yield(&held.list[i]) {
				return
			}
		}
	}
}

// lotsOf returns a copy of one torrent's unbacked bytes, held or not, by window.
func (h *holds) lotsOf(hash model.InfoHash) []lot {
	lots := slices.Clone(h.departed.byTorrent[hash])
	for own := range h.heldOf(hash) {
		lots = append(lots, lot{own.windowMs, own.percent(), own.bytes - own.backed, stillHeld})
	}
	slices.SortStableFunc(lots, byWindow)
	return lots
}

// placeAll gives the wanted bytes to the lots that fit them best, and leaves in lots the departures that remain.
func (m *match) placeAll(pooledToMs int64) {
	const all = math.MaxInt64
	m.place(all, func(wanted, l *lot) bool { return l.windowMs == wanted.windowMs && l.fate == tooFast })
	m.place(all, func(wanted, l *lot) bool { return l.windowMs == wanted.windowMs })
	m.place(all, func(_, l *lot) bool { return l.fate == tooFast })
	m.cover.Pooled = slices.ContainsFunc(m.wanted, func(l lot) bool { return l.bytes > 0 && l.windowMs < pooledToMs })
	// The scorer names merged claims by the first window, and the ledger by a later one. Both keep multipliers apart if they can.
	m.place(all, func(wanted, l *lot) bool { return l.percent == wanted.percent && l.windowMs > wanted.windowMs })
	slices.SortStableFunc(m.lots, byFate)
	m.place(all, func(wanted, l *lot) bool { return l.percent == wanted.percent })
	m.place(all, func(_, _ *lot) bool { return true })
	for _, forgotten := range m.wanted {
		m.cover.Unheld += forgotten.bytes
	}
	m.lots = slices.DeleteFunc(m.lots, func(l lot) bool { return l.fate == stillHeld || l.bytes == 0 })
}

// releasesOf returns parts that add up to f.Released. One that names no window has window zero.
func releasesOf(f *evidence.Finding) (parts []lot) {
	rest := hold{bytes: f.Released, weighted: max(0, f.ReleasedWeighted)}
	unnamed := lot{percent: rest.percent(), bytes: f.Released}
	for _, r := range f.Releases {
		if bytes := min(r.Bytes, unnamed.bytes); bytes > 0 {
			part := hold{bytes: r.Bytes, weighted: max(0, r.Weighted)}
			parts, unnamed.bytes = append(parts, lot{windowMs: f.WindowStartMs - r.AgeMs, percent: part.percent(), bytes: bytes}), unnamed.bytes-bytes
		}
	}
	return append(parts, unnamed)
}

// place gives up to so many of the wanted bytes to the lots that fit them.
func (m *match) place(most int64, fits func(wanted, l *lot) bool) {
	for i := range m.wanted {
		for j := 0; j < len(m.lots) && min(most, m.wanted[i].bytes) > 0; j++ {
			wanted, l := &m.wanted[i], &m.lots[j]
			bytes := min(most, wanted.bytes, l.bytes)
			if bytes == 0 || !fits(wanted, l) {
				continue
			}
			most, wanted.bytes, l.bytes = most-bytes, wanted.bytes-bytes, l.bytes-bytes
			switch l.fate {
			case stillHeld:
				m.held = append(m.held, lot{l.windowMs, l.percent, bytes, stillHeld})
			case believed:
				m.believed += bytes
			case advanced:
				m.cover.Advanced += bytes
			case unheld:
				m.cover.Unheld += bytes
			case released, observed:
				m.cover.Unheld, m.paid = m.cover.Unheld+bytes, m.paid+bytes
			case pardoned, tooFast:
				m.cover.Pardoned += bytes
			}
		}
	}
}
