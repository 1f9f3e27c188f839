package proof

import "github.com/lanternhold/lanternhold/internal/core/model"

// A deaf client may take a new peer id in mid-run, and keep its key. The new id's record begins at its first announce,
// so the rise up to that is the old record's.

// HandOn counts the rise up to a, if that goes on with the run that r has heard under another peer id. It does so once.
func (r *Record) HandOn(a *model.Announce, oldID *model.PeerID, at Arrival) (rise Pair, goesOn bool) {
	s := &r.series
	if s.count == 0 || s.handedOn || a.Seq != 0 || a.Event == model.EventStarted || IdentityOf(a).Key != 0 || a.Key == 0 {
		return Pair{}, false
	}
	l, counter := &s.legs[s.count-1], Pair{a.Uploaded, a.Downloaded}
	if !l.started || l.stopped || l.top != r.latest.counter() || !counter.covers(l.top) || !l.has(legKey(a.Key, oldID)) || !r.IsHome(a.Addr) {
		return Pair{}, false
	}
	if at.NowMs-l.atMs > at.Policy.IntervalMs*3/2 {
		return Pair{}, false // announces under a further peer id may be missing
	}
	rise = counter.over(l.top)
	r.paid, l.top, s.handedOn = r.paid.plus(rise), counter, true
	return rise, true
}

// TakeOver notes that r's first announce has gone on with a run whose start was heard.
func (r *Record) TakeOver() { r.series.legs[0].started = r.series.count > 0 }
