package torrent

import (
	"cmp"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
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
func (w *awayRequest) observe(k *account, from *model.Announce, at proof.Arrival) proof.Outcome {
	return k.counter.Observe(&model.Announce{
		Member: from.Member, InfoHash: from.InfoHash, PeerID: from.PeerID, Addr: from.Addr, URL: w.url,
		Event: w.event, Uploaded: w.counter.Up, Downloaded: w.counter.Down, Left: w.left, Returned: model.Returned{Unread: true},
	}, at)
}

func (w *awayRequest) code(c *codec.Coder) {
	codePair(c, &w.counter, proof.Pair{})
	codec.Int(c, &w.left)
	codec.Uint(c, &w.event)
	codec.Uint(c, &w.url)
	codec.Uint(c, &w.up)
	codec.Uint(c, &w.down)
}

// homeAtMs returns k's for the counter. An outage is no silence of the client's, so it moves that time on.
func (f *frame) homeAtMs(k *account) int64 {
	if k.homeAtMs == 0 {
		return 0
	}
	spanMs := proof.AwayIntervals * f.policy.IntervalMs
	return k.homeAtMs + f.clock.NowMs - spanMs - f.clock.Ago(spanMs)
}

// noteWhereabouts follows the count and the price of an announce.
func (k *account) noteWhereabouts(a *model.Announce, t *tally, nowMs int64, policy *model.Policy) {
	highest := a.Uploaded >= max(t.before.Uploaded, k.away.counter.Up) && a.Downloaded >= max(t.before.Downloaded, k.away.counter.Down)
	switch {
	case k.homeAtMs == 0:
	case t.Away && highest && !t.before.Stopped:
		k.away = awayRequestOf(a, dateOf(nowMs, policy))
		k.firstAway = cmp.Or(k.firstAway, k.away)
	case k.counter.IsHome(a.Addr):
		k.homeAtMs, k.heardAtHome = nowMs, true
		k.firstAway, k.away = awayRequest{}, awayRequest{}
	}
}

// rebasesAway reports whether the first request from another endpoint is a base.
func (k *account) rebasesAway(policy *model.Policy) bool {
	return k.heardAtHome || k.homeAtMs != 0 && policy.Follows(model.RowsStayAtHome)
}

// rebaseAway comes before a is counted. What it adds to the counter is not paid.
func (k *account) rebaseAway(a *model.Announce, at proof.Arrival) {
	if !k.rebasesAway(at.Policy) || !k.counter.TakesOver(a, at) {
		return
	}
	if base := cmp.Or(k.firstAway, awayRequestOf(a, dateOf(at.NowMs, at.Policy))); base.counter != (proof.Pair{}) {
		k.rebase(base, a, at)
	}
}

// settleAway counts the request that waits in a record, once its client's own endpoint has been silent for long enough.
func (s *Shard) settleAway(sw *swarm, i int32) {
	if p := &sw.peers[i]; p.staleMs == 0 || s.bitsOf(p)&accountAway == 0 {
		return
	}
	var k account
	if s.load(&sw.peers[i], &k); k.homeAtMs > s.clock.Ago(proof.AwayIntervals*s.policy.IntervalMs) {
		return
	}
	p, w, left := sw.edit(i), k.away, k.latest().Left
	home := model.Announce{Member: p.member, InfoHash: sw.hash, PeerID: p.id, Addr: sw.endpointLike(p, netip.AddrPort{})}
	at := proof.Arrival{NowMs: s.clock.NowMs, Policy: &s.policy, Scratch: &s.scratch.counting}
	if k.rebasesAway(&s.policy) {
		k.rebase(k.firstAway, &home, at)
	}
	from := k.paid()
	out := w.observe(&k, &home, at)
	b := s.billUnannounced(sw, p, &k, from, w.multipliers)
	for i, item := range b.all() {
		b.items[i] = item.since(cmp.Or(item.pricedAtMs, w.pricedAtMs))
	}
	k.firstAway, k.away = awayRequest{}, awayRequest{}
	if s.store(p, &k); out.Uploaded|out.Downloaded == 0 {
		return
	}
	sw.changedAtMs = s.clock.NowMs
	s.book(sw, p, evidence.Claim{
		Member: p.member, Period: model.Period{FromMs: p.currentAtMs(), ToMs: s.clock.NowMs}, LeftBefore: left, LeftAfter: w.left, Stopped: !p.listed(),
	}, &b)
	s.queueUsage(sw, p, &b, false)
}
