package v2

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	v1 "github.com/lanternhold/lanternhold/internal/core/frozen/score/v1"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/downloads"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/lots"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/witness"
)

func isOfVersion1(state []byte) bool { return len(state) > 0 && state[0] < evidence.Version2 }

// stateFromV1 converts the state of version 1. Its open witness sums are dropped,
// because they do not name their hosts.
func stateFromV1(in *evidence.Inputs) (*state, error) {
	old, err := v1.DecodeState(in.ScorerState)
	if err != nil {
		return nil, err
	}
	s := &state{downloads: downloadsFromV1(old, in)}
	s.open = s.periodFromV1(&old.Open)
	for i := range old.Closed {
		s.closed = append(s.closed, s.periodFromV1(&old.Closed[i]))
	}
	for _, downloadBucket := range old.DownloadBuckets {
		s.history = append(s.history, balance.Bucket{Period: downloadBucket.Period, Received: downloadBucket.Received, Spare: downloadBucket.Spare})
		s.funds = signed(float64(s.funds) + float64(balance.Slack*float64(downloadBucket.Spare)))
	}
	stagesOf(&in.Policy).convert(s, old, in.Earlier)
	return s, nil
}

// keepUnusedDownloads is the stage convert. Version 1 took a bare fall in left for a download, and does not say whose
// claim that has paid. So only reported downloads stay, as far as all claims of their time together leave them unused.
func (s *state) keepUnusedDownloads(old *v1.State, earlier *evidence.EarlierDownloads) {
	proved, likely := s.reportedByState(old)
	if earlier == nil {
		s.keepOnly(s.openSurplus(), nil, min(proved, likely))
		return
	}
	unpaid := max(0, s.open.received-s.open.drawn())
	unused, _ := s.unusedOf(earlier, unpaid, likely)
	s.keepOnly(unpaid, unused, 0)
}

func (s *state) openSurplus() int64 { return exact.Amount(float64(s.open.received) - s.open.pooled()) }

// reportedByState returns how much of version 1's unclaimed backing was reported, going by the leechers that
// it still knows. It forgets one in the window after it finishes. proved is what they have reported less all that
// was claimed, and likely may instead be their part in its last window.
func (s *state) reportedByState(old *v1.State) (proved, likely int64) {
	var last balance.Bucket
	if n := len(s.history); n > 0 {
		last = s.history[n-1]
	}
	var reported, reportedLately, unreported int64
	for _, d := range old.Downloaders {
		bytes := min(d.Booked, d.Shown)
		reported, unreported = model.Add(reported, bytes), model.Add(unreported, d.Shown-bytes)
		if d.LastAtMs >= last.FromMs {
			reportedLately = model.Add(reportedLately, bytes)
		}
	}
	all := s.history.Since(0)
	surplus := s.openSurplus()
	unclaimed := model.Add(surplus, all.Spare)
	proved = max(0, reported-max(0, all.Received-unclaimed))
	recent := min(reportedLately, last.Received-unreported, model.Add(surplus, last.Spare))
	return proved, max(0, min(unclaimed-unreported, max(proved, recent)))
}

// keepOnly turns the spare backing and a surplus of the open period's into an excuse, apart from some
// lots and so many bytes without a downloader. The closed periods keep their backing.
func (s *state) keepOnly(surplus int64, further lots.List, kept int64) {
	unclaimed := model.Add(surplus, s.history.Since(0).Spare)
	s.funds = signed(float64(s.funds) - float64(balance.Slack*float64(unclaimed-kept-further.Bytes())))

	// The newest bytes are kept first.
	keep := func(bytes int64) (named lots.List, lost int64) {
		known := min(bytes, kept)
		named = further.Share(bytes - known)
		kept, further = kept-known, further.Minus(named)
		return named, bytes - known - named.Bytes()
	}
	var lost int64
	s.stock.fresh, lost = keep(surplus)
	s.open.received, s.open.excuse = s.open.received-lost, model.Add(s.open.excuse, lost)
	for i := range slices.Backward(s.history) {
		b := &s.history[i]
		b.Spares, b.Excuse = keep(b.Spare)
		b.Spare -= b.Excuse
	}
}

// periodFromV1 also adds to the funds what the period has not paid out.
func (s *state) periodFromV1(old *v1.AccountingPeriod) period {
	p := period{
		Period: old.Period, late: old.Late, timing: old.Timing, excuse: model.Add(old.Excuse, old.Extra),
		reachesMs: old.ReachesMs, revisitAtMs: old.RevisitAtMs,
	}
	received, drawn := float64(old.Received)-float64(old.Extra), 0.0
	for _, a := range old.Accounts {
		verified := min(a.Verified, a.Claimed)
		received -= float64(a.Verified)
		if early := a.Verified - verified; early > 0 && old.RevisitAtMs == 0 {
			s.unclaimed = append(s.unclaimed, unclaimed{bymember.Key{Member: a.Member}, witness.Bytes{Verified: early}, old.ToMs})
		}
		p.accounts = append(p.accounts, account{
			Key: bymember.Key{Member: a.Member}, claimed: a.Claimed, weighted: a.Weighted, activeMs: a.ActiveMs, heldSinceMs: old.FromMs,
			witnessed: witness.Bytes{Verified: verified}, reach: a.Reach, paid: a.Paid, drawn: max(0, a.Paid-verified),
			excused: a.Excused, sent: a.Sent, overbooked: a.Overbooked, linked: a.Linked, repeat: a.Repeat, joined: a.Joined,
		})
		drawn += float64(max(0, a.Paid-verified))
	}
	if old.RevisitAtMs != 0 {
		received = max(0, received)
	}
	p.received = signed(received)
	s.funds = signed(float64(s.funds) + max(0, float64(balance.Slack*received)-drawn))
	for _, part := range old.Free {
		p.sources = append(p.sources, source{bymember.Key{Member: part.Member}, exact.Amount(wholePPM * min(1, float64(part.Bytes)/max(1, received))), true})
	}
	slices.SortFunc(p.sources, func(a, b source) int { return cmp.Compare(a.Member, b.Member) })
	return p
}

func downloadsFromV1(old *v1.State, in *evidence.Inputs) (s downloads.State) {
	size := downloads.Size(in)
	for _, d := range old.Downloaders {
		shown := min(d.Shown, 2*size)
		counted := min(d.Booked, shown)
		copies := downloads.Copies{Key: bymember.Key{Member: d.Member}, Backed: counted, Arrived: shown, Day: d.LastAtMs / model.DayMs}
		if d.Repeat {
			copies.Backed, copies.Arrived = counted+size, shown+size
		}
		s.Active = append(s.Active, downloads.Downloader{
			Copies: copies, Period: model.Period{FromMs: d.LastAtMs, ToMs: d.LastAtMs}, Reported: d.Booked, Counted: counted,
			Fell: d.Fell, Starts: 1, Backing: counted, Left: d.Left, NextBytes: d.NextBytes, Silent: d.Silent, Uploading: d.Uploading,
		})
	}
	for _, member := range old.Finished {
		if bymember.Find(s.Active, member) == nil {
			s.Retired = append(s.Retired, downloads.Copies{Key: bymember.Key{Member: member}, Backed: size, Arrived: size, Day: old.FinishedSinceMs / model.DayMs})
		}
	}
	return s
}
