package torrent

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Counting holds bytes back while an announce can be read two ways, and a later one makes up for
// them. From feature level 3 they keep the multipliers under which they were announced. The shard
// needs nothing of the counter for that: an announce that counts less than its counters have risen
// leaves a lot, and one that counts more takes from the lots. Lots never change how much counts.

// lotsMax is chosen. It takes that many changes of the multipliers within one doubt to need more.
const lotsMax = 4

// transfer is some upload and some download.
type transfer struct{ up, down int64 }

func (t *transfer) code(c *codec.Coder) {
	codec.Int(c, &t.up)
	codec.Int(c, &t.down)
}

func (t transfer) plus(o transfer) transfer {
	return transfer{model.Add(t.up, o.up), model.Add(t.down, o.down)}
}

func (t transfer) over(o transfer) transfer {
	return transfer{max(0, t.up-o.up), max(0, t.down-o.down)}
}

// lot is bytes that were announced under the same multipliers, and not counted then.
type lot struct {
	transfer
	upPercent, downPercent model.Percent
}

func (l *lot) Code(c *codec.Coder) {
	l.code(c)
	codec.Uint(c, &l.upPercent)
	codec.Uint(c, &l.downPercent)
}

func (l *lot) sameTerms(other *lot) bool {
	return l.upPercent == other.upPercent && l.downPercent == other.downPercent
}

// heldBytes is what one peer has announced and has not had counted.
type heldBytes struct {
	counters transfer // of its last announce
	// span runs from the start of the first lot's claim to the last lot's announce.
	span model.Period
	lots []lot // oldest first
}

func (h *heldBytes) code(c *codec.Coder) {
	h.counters.code(c)
	h.span.Code(c)
	codec.Slice(c, &h.lots)
}

func (h *heldBytes) add(l lot) {
	if n := len(h.lots); n > 0 && (n == lotsMax || h.lots[n-1].sameTerms(&l)) {
		l.transfer, h.lots = l.plus(h.lots[n-1].transfer), h.lots[:n-1]
	}
	h.lots = append(h.lots, l)
}

// take splits an amount among the lots, newest first, since an older one may have been a replay's.
// The oldest gets what is left, which a run that began unannounced can leave.
func (h *heldBytes) take(amount transfer) (taken []lot) {
	for i := range slices.Backward(h.lots) {
		part, rest := h.lots[i], amount.over(h.lots[i].transfer)
		if i == 0 {
			rest = transfer{}
		}
		if part.transfer, amount = amount.over(rest), rest; part.transfer != (transfer{}) {
			h.lots[i].transfer, taken = h.lots[i].over(part.transfer), append(taken, part)
		}
	}
	h.lots = slices.DeleteFunc(h.lots, func(l lot) bool { return l.transfer == transfer{} })
	slices.Reverse(taken)
	return taken
}

// peerKey names a record in its swarm.
type peerKey struct {
	member model.MemberID
	id     model.PeerID
}

func (k *peerKey) code(c *codec.Coder) {
	k.member.Code(c)
	k.id.Code(c)
}

func (k peerKey) compare(other peerKey) int {
	return cmp.Or(cmp.Compare(k.member, other.member), bytes.Compare(k.id[:], other.id[:]))
}

// doubt is a peer whose bytes may become due without another announce.
type doubt struct {
	hash model.InfoHash
	peerKey
	atMs int64
}

func (d *doubt) Code(c *codec.Coder) {
	d.hash.Code(c)
	d.code(c)
	codec.Int(c, &d.atMs)
}

func riseOf(counter, previous int64) int64 {
	if counter < previous {
		return counter // of a new run
	}
	return counter - previous
}

// keepTerms follows the counting of a, which gave claim. It books those of the claim's bytes that were
// announced under other multipliers, and takes them out of the claim.
func (s level3) keepTerms(sw *swarm, p *peer, a *model.Announce, before count.Summary, claim *evidence.Claim) {
	key, counters := peerKey{p.member, p.id}, transfer{a.Uploaded, a.Downloaded}
	h, known := sw.held[key]
	if !known {
		h.counters.up, h.counters.down = before.Marks()
		h.span.FromMs = claim.FromMs
	}
	counted := transfer{claim.Uploaded, claim.Downloaded}
	announced := transfer{riseOf(counters.up, h.counters.up), riseOf(counters.down, h.counters.down)}
	own := lot{announced.over(counted), claim.UpPercent, claim.DownPercent}
	if !known && own.transfer == (transfer{}) {
		return
	}
	for _, l := range h.take(counted.over(announced)) {
		if !l.sameTerms(&own) {
			s.bookLot(sw, p, &l, claim)
		}
	}
	if h.counters = counters; own.transfer != (transfer{}) {
		h.add(own)
		h.span.ToMs = s.clock.NowMs
		var r count.Record
		if s.counters.read(p, &r); r.Forked() {
			s.doubts = append(s.doubts, doubt{sw.hash, key, s.clock.NowMs})
		}
	}
	sw.setHeld(key, h)
}

func (sw *swarm) setHeld(key peerKey, h heldBytes) {
	switch {
	case len(h.lots) == 0:
		delete(sw.held, key)
	case sw.held == nil:
		sw.held = map[peerKey]heldBytes{key: h}
	default:
		sw.held[key] = h
	}
}

func (sw *swarm) codeHeld(c *codec.Coder) {
	holds := len(sw.held) > 0 // most swarms hold nothing, and need no map
	if codec.Bool(c, &holds); holds {
		codec.MapFunc(c, &sw.held, peerKey.compare, func(c *codec.Coder, key *peerKey) { key.code(c) }, func(c *codec.Coder, h *heldBytes) { h.code(c) })
	}
}

// bookLot moves a lot's bytes from a claim to one of their own, which comes first.
func (s level3) bookLot(sw *swarm, p *peer, l *lot, from *evidence.Claim) {
	claim := evidence.Claim{
		Member: p.member, Period: from.Period, Uploaded: l.up, Downloaded: l.down, UpPercent: l.upPercent, DownPercent: l.downPercent,
		LeftBefore: from.LeftBefore, LeftAfter: min(from.LeftBefore, max(from.LeftAfter, from.LeftBefore-l.down)), AfterReset: from.AfterReset,
	}
	from.Uploaded, from.Downloaded, from.LeftBefore, from.AfterReset = from.Uploaded-l.up, from.Downloaded-l.down, claim.LeftAfter, false
	claim.Stopped = from.Stopped && from.Uploaded|from.Downloaded == 0
	s.buffer(sw, p, &claim)
	s.addUsage(sw, usageOf(sw, &claim))
}

// doubtsMax bounds the work of one tick.
const doubtsMax = 1024

// settleDoubts counts the bytes that waited only for a possible second client, which has not come.
func (s level3) settleDoubts(unbounded bool) {
	dueMs := s.clock.Ago(s.policy.DueAfterMs())
	for n := 0; len(s.doubts) > 0 && s.doubts[0].atMs < dueMs && (n < doubtsMax || unbounded); n++ {
		d := s.doubts[0]
		s.doubts = s.doubts[1:]
		if sw := s.changing(d.hash); sw != nil {
			s.settle(sw, d.peerKey)
		}
	}
}

func (s level3) settle(sw *swarm, key peerKey) {
	i, h := sw.find(key.member, &key.id), sw.held[key]
	if i == noPeer || sw.peers[i].role == roleAlias || len(h.lots) == 0 {
		return
	}
	p := sw.edit(i)
	var out count.Outcome
	s.editCounter(p, func(r *count.Record) { out = r.ReleaseOverdue(s.clock.NowMs, &s.policy) })
	left := s.counted(p).Left()
	claim := evidence.Claim{
		Period: model.Period{FromMs: h.span.FromMs, ToMs: s.clock.NowMs}, Uploaded: out.Uploaded, Downloaded: out.Downloaded,
		LeftBefore: left, LeftAfter: left, Stopped: !p.listed(),
	}
	for _, l := range h.take(transfer{out.Uploaded, out.Downloaded}) {
		s.bookLot(sw, p, &l, &claim)
	}
	sw.setHeld(key, h)
}

// expireHeld forgets the lots that are older than a time, or whose record has gone.
func (sw *swarm) expireHeld(beforeMs int64) {
	maps.DeleteFunc(sw.held, func(key peerKey, h heldBytes) bool {
		return h.span.ToMs < beforeMs || sw.find(key.member, &key.id) == noPeer
	})
	if len(sw.held) == 0 {
		sw.held = nil
	}
}
