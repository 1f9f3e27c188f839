package report

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	losersMax = 100
	// pointsMax is the most points of a line over time.
	pointsMax = 240
)

// Tally judges history again under hold and under convict. It is for concurrent use, if each member's steps come in order.
type Tally struct {
	// Policy is the one in force, by which time is divided and standings are explained.
	Policy model.Policy
	// ByMember says that each member's steps come together, so that only one record is kept at a time.
	ByMember bool
	// EndMs, unless it is zero, is when the announces ended. A backtest runs its clock on for days, until every deadline has passed.
	EndMs int64
	// Pause, if set, is called between two steps.
	Pause func()

	mu      sync.Mutex
	open    map[model.MemberID]*records
	changes map[int64]Upload // by the end of a window
	report  Report
	hold    Stage
	convict Stage
}

type records struct{ hold, convict ledger.Restaged }

func (r *records) upload() Upload {
	return Upload{r.hold.Judged, r.hold.Withheld(), r.convict.Withheld()}
}

func (u Upload) plus(more Upload) Upload {
	return Upload{sum(u.Judged, more.Judged), sum(u.UnderHold, more.UnderHold), sum(u.UnderConvict, more.UnderConvict)}
}

// Add judges a page.
func (t *Tally) Add(page *ledger.HistoryPage) error {
	for i := range page.Steps {
		if t.Pause != nil {
			t.Pause()
		}
		step := &page.Steps[i]
		r := t.recordsOf(step.Member)
		before := r.upload()
		if err := cmp.Or(r.hold.Take(*step, page.Policies, model.EnforceHold), r.convict.Take(*step, page.Policies, model.EnforceConvict)); err != nil {
			return err
		}
		if after := r.upload(); after != before {
			t.note(step, after.plus(Upload{-before.Judged, -before.UnderHold, -before.UnderConvict}))
		}
	}
	return nil
}

func (t *Tally) recordsOf(member model.MemberID) *records {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open[member] == nil {
		if t.open == nil || t.ByMember {
			t.closeAll()
		}
		t.open[member] = new(records)
	}
	return t.open[member]
}

func (t *Tally) note(step *ledger.StoredStep, change Upload) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.changes == nil {
		t.changes = map[int64]Upload{}
	}
	endMs := (step.AtMs/t.Policy.WindowMs + 1) * t.Policy.WindowMs
	t.changes[endMs] = t.changes[endMs].plus(change)
	t.report.ToMs = max(t.report.ToMs, step.AtMs)
	if startMs := step.Finding.WindowStartMs; step.Kind == ledger.StepFinding {
		t.report.FromMs = min(cmp.Or(t.report.FromMs, startMs), startMs)
	}
}

// closeAll adds the open records to the report.
func (t *Tally) closeAll() {
	for member, r := range t.open {
		upload := r.upload()
		if upload.Judged == 0 {
			continue
		}
		t.report.Uploaders, t.report.Judged = t.report.Uploaders+1, sum(t.report.Judged, upload.Judged)
		t.hold.add(upload.UnderHold, upload.Judged, r.hold.Standing)
		t.convict.add(upload.UnderConvict, upload.Judged, r.convict.Standing)
		if upload.UnderConvict == 0 {
			continue
		}
		loss := Loss{Member: member, Upload: upload, Standing: r.convict.Standing}
		if policy := t.Policy; loss.Standing == judge.Good {
			t.report.GoodLosers = keepFirst(t.report.GoodLosers, loss, losersMax, largerLoss)
		} else {
			policy.Enforcement = model.EnforceConvict
			loss.Reason = r.convict.Reason(&policy)
		}
		t.report.Losers = keepFirst(t.report.Losers, loss, losersMax, largerLoss)
	}
	t.open = map[model.MemberID]*records{}
}

func largerLoss(a, b Loss) int {
	return cmp.Or(cmp.Compare(b.UnderConvict, a.UnderConvict), cmp.Compare(a.Member, b.Member))
}

func (s *Stage) add(withheld, judged int64, standing judge.Standing) {
	if s.Withheld = sum(s.Withheld, withheld); withheld > 0 {
		s.Members++
	}
	if withheld > judged/10 {
		s.Heavily++
	}
	if standing == judge.Good {
		s.FromGood = sum(s.FromGood, withheld)
	}
	if standing == judge.Convicted {
		s.Convicted++
	}
}

// Report returns the part that history gives. No page may follow.
func (t *Tally) Report() *Report {
	t.closeAll()
	r := t.report
	r.ToMs = min(r.ToMs, cmp.Or(t.EndMs, r.ToMs))
	t.hold.Enforcement, t.convict.Enforcement = model.EnforceHold, model.EnforceConvict
	r.Stages = []Stage{{Enforcement: model.EnforceObserve}, t.hold, t.convict}
	now := Moment{AtMs: r.FromMs}
	for _, atMs := range slices.Sorted(maps.Keys(t.changes)) {
		if len(r.Timeline) == 0 && now.AtMs != 0 {
			r.Timeline = append(r.Timeline, now)
		}
		now = Moment{min(atMs, r.ToMs), now.plus(t.changes[atMs])}
		r.Timeline = append(r.Timeline, now)
	}
	r.Timeline = thinned(r.Timeline, func(m Moment) int64 { return m.AtMs })
	return &r
}

// keepFirst inserts an item into a sorted list, which keeps its first limit.
func keepFirst[T any](sorted []T, item T, limit int, compare func(a, b T) int) []T {
	at, _ := slices.BinarySearchFunc(sorted, item, compare)
	sorted = slices.Insert(sorted, at, item)
	return sorted[:min(len(sorted), limit)]
}

// thinned leaves at most pointsMax points, about evenly spread in time, with the first and the last.
func thinned[T any](points []T, atMs func(T) int64) []T {
	if len(points) <= pointsMax {
		return points
	}
	last := points[len(points)-1]
	stepMs := (atMs(last)-atMs(points[0]))/(pointsMax/2) + 1
	points = slices.CompactFunc(points[:len(points)-1], func(a, b T) bool { return atMs(a)/stepMs == atMs(b)/stepMs })
	return append(points, last)
}

// sum saturates, since one member's absurd counter must not turn the total negative.
func sum(a, b int64) int64 {
	if b > 0 {
		return min(a, 1<<63-1-b) + b
	}
	return max(a, -(1<<63-1)-b) + b
}
