package account

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The counter leaves out an imported client's requests from elsewhere while it may still be at home. If it has
// moved and then ends, no later request makes up for them. So the highest waits in the account, and counts in a sweep.
//
// Another endpoint than the row's may be a second machine or a replay, whose past the other tracker has paid, so its
// first request is a base of its own. Below feature level 5, the row is the base of the first endpoint that goes on from it.

// awayRequest is such a request. The zero value is none.
type awayRequest struct {
	counter proof.Pair
	left    int64
	event   model.Event
	url     uint32
	multipliers
	// pricedAtMs is as in offer.
	pricedAtMs int64
}

func awayRequestOf(a *model.Announce, pricedAtMs int64) awayRequest {
	return awayRequest{proof.Pair{Up: a.Uploaded, Down: a.Downloaded}, a.Left, a.Event, a.URL, multipliersOf(&a.Terms), pricedAtMs}
}

// observe has k's counter take w from the sender of another announce. Nobody reads the reply.
func (w *awayRequest) observe(k *Account, from *model.Announce, at proof.Arrival) proof.Outcome {
	return k.Counter.Observe(&model.Announce{
		Member: from.Member, InfoHash: from.InfoHash, PeerID: from.PeerID, Addr: from.Addr, URL: w.url,
		Event: w.event, Uploaded: w.counter.Up, Downloaded: w.counter.Down, Left: w.left, Returned: model.Returned{Unread: true},
	}, at)
}

func (w *awayRequest) code(c *codec.Coder) {
	codePair(c, &w.counter, proof.Pair{})
	codec.Int(c, &w.left)
	codec.Uint(c, &w.event)
	codec.Uint(c, &w.url)
	codec.Uint(c, &w.UpPercent)
	codec.Uint(c, &w.DownPercent)
}

// HomeAtMs returns k's for the counter. An outage is no silence of the client's, so it moves that time on.
func (s *Teller) HomeAtMs(k *Account) int64 {
	if k.HomeAtMs == 0 {
		return 0
	}
	spanMs := proof.AwayIntervals * s.Policy.IntervalMs
	return k.HomeAtMs + s.Clock.NowMs - spanMs - s.Clock.Ago(spanMs)
}

// NoteWhereabouts follows the count and the price of an announce.
func (k *Account) NoteWhereabouts(a *model.Announce, t *Tally, nowMs int64, policy *model.Policy) {
	highest := a.Uploaded >= max(t.Before.Uploaded, k.away.counter.Up) && a.Downloaded >= max(t.Before.Downloaded, k.away.counter.Down)
	switch {
	case k.HomeAtMs == 0:
	case t.Away && highest && !t.Before.Stopped:
		k.away = awayRequestOf(a, dateOf(nowMs, policy))
		k.firstAway = cmp.Or(k.firstAway, k.away)
	case k.Counter.IsHome(a.Addr):
		k.HomeAtMs, k.heardAtHome = nowMs, true
		k.firstAway, k.away = awayRequest{}, awayRequest{}
	}
}

// rebasesAway reports whether the first request from another endpoint is a base.
func (k *Account) rebasesAway(policy *model.Policy) bool {
	return k.heardAtHome || k.HomeAtMs != 0 && policy.Follows(model.RowsStayAtHome)
}

// rebaseAway comes before a is counted. What it adds to the counter is not paid.
func (k *Account) rebaseAway(a *model.Announce, at proof.Arrival) {
	if !k.rebasesAway(at.Policy) || !k.Counter.TakesOver(a, at) {
		return
	}
	if base := cmp.Or(k.firstAway, awayRequestOf(a, dateOf(at.NowMs, at.Policy))); base.counter != (proof.Pair{}) {
		k.rebase(base, a, at)
	}
}
