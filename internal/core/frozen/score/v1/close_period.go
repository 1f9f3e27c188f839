package v1

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/frozen/score/v1/blame"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// An accounting period closes once its timing error is this share of it, or after this many periods.
const closingError, openPeriodsMax = 0.03, 6

// apportionOpen apportions the open accounting period, and closes it if its end is clear enough.
func (w *window) apportionOpen() {
	b, open := w.scorerState, &w.scorerState.Open
	claimed := open.most()
	sent, timing, receivable := w.estimate(claimed)
	_, spare := b.earlier(open.ReachesMs)
	drawn := exact.Clamp(claimed-sent, 0, spare)
	silent, _ := w.silence()
	gap := periodBalance{
		Gap: blame.Gap{
			Bytes: claimed - sent - drawn, Received: sent + drawn, Excuse: float64(open.Excuse) + silent, Copy: float64(w.size),
			// Spare bytes would have covered a larger claim just as well.
			Timing: timing + float64(open.Timing) + min(drawn, spare-drawn),
		},
		extra:   min(float64(open.Extra)+w.laterExtra, sent+drawn),
		claimed: claimed, receivable: receivable + spare + float64(open.Excuse),
		closing: timing+float64(open.Timing) <= closingError*sent || open.LengthMs() >= openPeriodsMax*w.periodMs() || len(w.in.Later)+len(w.later) == 0,
	}
	w.apportion(open, &gap, 0)
	newest := downloadBucket{Period: w.in.Window, Received: exact.Amount(w.received)}
	if gap.closing {
		b.drawSpare(drawn)
		w.spendSilence(gap.Bytes)
		newest.Spare = exact.Amount(w.closeOpen(&gap, sent))
		b.Open.Timing = exact.Amount(timing)
	}
	b.addDownloadBucket(newest, w.in.Policy.HorizonMs())
}

// closeOpen starts the next accounting period, and returns the bytes that nobody has claimed.
func (w *window) closeOpen(gap *periodBalance, sent float64) float64 {
	b := w.scorerState
	done := b.Open
	b.Open = accountingPeriod{}
	surplus := max(0, -gap.Bytes)
	if done.Received > 0 && len(w.in.Later) == 0 {
		// No claim that could use the rest is known to be on its way.
		surplus, sent = max(surplus, float64(done.Received)-sent+surplus), max(sent, float64(done.Received))
	}
	b.Open.Received = signedAmount(float64(done.Received) - sent)
	b.Open.Extra = max(0, done.Extra-exact.Amount(min(gap.extra, gap.claimed)))
	unused := max(0, float64(b.Open.Received)) + surplus
	if gap.claimed == 0 {
		b.Open.Free = done.Free // it may have come from an earlier accounting period's spare bytes
	} else {
		b.Open.inheritFree(&done, unused/(unused+gap.claimed))
	}
	for i := len(b.Closed) - 1; i >= 0; i-- {
		if ch := &b.Closed[i]; done.Late > 0 && ch.Late > 0 || ch.Timing > 0 && ch.ToMs == done.FromMs {
			surplus -= w.backfill(ch, min(surplus, float64(max(ch.Late, ch.Timing))))
		}
	}
	for i := range done.Accounts {
		// A witness may report bytes before their sender does.
		if a := &done.Accounts[i]; a.Verified > a.Claimed && (a.Claimed > 0 || gap.claimed == 0 || w.finding(a.Member).Seen) {
			b.Open.Accounts = append(b.Open.Accounts, account{Member: a.Member, Verified: a.Verified - a.Claimed})
		}
	}
	done.Accounts = slices.DeleteFunc(done.Accounts, func(a account) bool { return a.Claimed == 0 })
	if done.holds() {
		done.Received, done.Timing, done.Excuse = exact.Amount(gap.Received), exact.Amount(gap.Timing), exact.Amount(gap.Excuse)
		done.Extra, done.RevisitAtMs = exact.Amount(gap.extra), done.ToMs+1
		b.Closed = append(b.Closed, done)
	} else {
		w.finish(&done)
	}
	return surplus
}

// finish forgets an accounting period's accounts, which makes their evidence final.
func (w *window) finish(ch *accountingPeriod) {
	for i := range ch.Accounts {
		beliefUpdate := &w.finding(ch.Accounts[i].Member).BeliefUpdate
		beliefUpdate.Final = beliefUpdate.Final.Plus(ch.Accounts[i].Sent)
	}
	ch.Accounts, ch.claimedSum = nil, 0
}

// An accounting period that holds bytes is apportioned again at ever longer
// intervals, because the members' records grow meanwhile. After agePeriodsMax it is forgotten.
const (
	agePeriodsMax = 256
	closedMax     = 6 // beyond it, neighbours merge
)

func (w *window) periodMs() int64 { return max(1, w.in.Policy.WindowMs, w.in.Policy.IntervalMs) }

func (w *window) revisit(ch *accountingPeriod) {
	periodMs := w.periodMs()
	age := max(1, (w.in.Window.ToMs-ch.ToMs)/periodMs)
	claimed, received := ch.most(), float64(ch.Received)
	w.apportion(ch, &periodBalance{
		Gap:   blame.Gap{Bytes: claimed - received, Received: received, Timing: float64(ch.Timing), Excuse: float64(ch.Excuse), Copy: float64(w.size)},
		extra: float64(ch.Extra), claimed: claimed, receivable: received + float64(ch.Excuse) + float64(3*float64(ch.Timing)),
	}, age)
	if age >= agePeriodsMax || !ch.holds() || w.in.Window.ToMs-ch.ToMs > max(8*periodMs, slowestAnnounceMs) && !ch.holdsUnlikely() {
		w.finish(ch)
	}
	// Whole multiples of a power of two let a torrent's accounting periods share windows.
	stepMs := periodMs
	for stepMs <= age*periodMs {
		stepMs *= 2
	}
	// It is also looked at as soon as the bar falls.
	fallsAt := int64(agePeriodsMax)
	if bar := barAt(age); bar != nil {
		fallsAt = bar.untilAge
	}
	ch.RevisitAtMs = min((w.in.Window.ToMs/stepMs+2)*stepMs-1, ch.ToMs+fallsAt*periodMs)
}

func (w *window) trimClosed() {
	b := w.scorerState
	b.Closed = slices.DeleteFunc(b.Closed, func(ch accountingPeriod) bool { return !ch.holds() })
	if len(b.Closed) > closedMax {
		i := closestPair(len(b.Closed), w.in.Window.ToMs, func(i int) model.Period { return b.Closed[i].Period })
		b.Closed[i].absorb(&b.Closed[i+1])
		b.Closed = slices.Delete(b.Closed, i+1, i+2)
	}
}
