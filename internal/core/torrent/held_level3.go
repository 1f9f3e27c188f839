package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// Counting holds bytes back while an announce can be read two ways, and a later one makes up for
// them. From feature level 3 they keep the multipliers under which they were announced. The shard
// needs nothing of the counter for that: an announce that counts less than its counters have risen
// leaves a lot, and one that counts more takes from the lots. Lots never change how much counts.

// doubt is a peer whose bytes may become due without another announce.
type doubt struct {
	hash model.InfoHash
	swarms.PeerKey
	atMs int64
}

func (d *doubt) Code(c *codec.Coder) {
	d.hash.Code(c)
	d.CodeKey(c)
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
func (s level3) keepTerms(sw *swarms.Swarm, p *swarms.Peer, a *model.Announce, before count.Summary, claim *evidence.Claim) {
	key, counters := swarms.PeerKey{Member: p.Member, ID: p.ID}, swarms.Transfer{Up: a.Uploaded, Down: a.Downloaded}
	h, known := sw.Held[key]
	if !known {
		h.Counters.Up, h.Counters.Down = before.Marks()
		h.Span.FromMs = claim.FromMs
	}
	counted := swarms.Transfer{Up: claim.Uploaded, Down: claim.Downloaded}
	announced := swarms.Transfer{Up: riseOf(counters.Up, h.Counters.Up), Down: riseOf(counters.Down, h.Counters.Down)}
	own := swarms.Lot{Transfer: announced.Over(counted), UpPercent: claim.UpPercent, DownPercent: claim.DownPercent}
	if !known && own.Transfer == (swarms.Transfer{}) {
		return
	}
	for _, l := range h.Take(counted.Over(announced)) {
		if !l.SameTerms(&own) {
			s.bookLot(sw, p, &l, claim)
		}
	}
	if h.Counters = counters; own.Transfer != (swarms.Transfer{}) {
		h.Add(own)
		h.Span.ToMs = s.frame.Clock.NowMs
		var r count.Record
		if s.swarms.Counters.Read(p, &r); r.Forked() {
			s.doubts = append(s.doubts, doubt{sw.Hash, key, s.frame.Clock.NowMs})
		}
	}
	sw.SetHeld(key, h)
}

// bookLot moves a lot's bytes from a claim to one of their own, which comes first.
func (s level3) bookLot(sw *swarms.Swarm, p *swarms.Peer, l *swarms.Lot, from *evidence.Claim) {
	claim := evidence.Claim{
		Member: p.Member, Period: from.Period, Uploaded: l.Up, Downloaded: l.Down, UpPercent: l.UpPercent, DownPercent: l.DownPercent,
		LeftBefore: from.LeftBefore, LeftAfter: min(from.LeftBefore, max(from.LeftAfter, from.LeftBefore-l.Down)), AfterReset: from.AfterReset,
	}
	from.Uploaded, from.Downloaded, from.LeftBefore, from.AfterReset = from.Uploaded-l.Up, from.Downloaded-l.Down, claim.LeftAfter, false
	claim.Stopped = from.Stopped && from.Uploaded|from.Downloaded == 0
	s.buffer(sw, p, &claim)
	s.sealer.AddUsage(sw, usageOf(sw, &claim))
}

// doubtsMax bounds the work of one tick.
const doubtsMax = 1024

// settleDoubts counts the bytes that waited only for a possible second client, which has not come.
func (s level3) settleDoubts(unbounded bool) {
	dueMs := s.frame.Clock.Ago(s.frame.Policy.DueAfterMs())
	for n := 0; len(s.doubts) > 0 && s.doubts[0].atMs < dueMs && (n < doubtsMax || unbounded); n++ {
		d := s.doubts[0]
		s.doubts = s.doubts[1:]
		if sw := s.swarms.Changing(d.hash); sw != nil {
			s.settle(sw, d.PeerKey)
		}
	}
}

func (s level3) settle(sw *swarms.Swarm, key swarms.PeerKey) {
	i, h := sw.Find(key.Member, &key.ID), sw.Held[key]
	if i == swarms.NoPeer || sw.At(i).Role == swarms.RoleAlias || len(h.Lots) == 0 {
		return
	}
	p := sw.Edit(i)
	var out count.Outcome
	s.editCounter(p, func(r *count.Record) { out = r.ReleaseOverdue(s.frame.Clock.NowMs, &s.frame.Policy) })
	left := s.counted(p).Left()
	claim := evidence.Claim{
		Period: model.Period{FromMs: h.Span.FromMs, ToMs: s.frame.Clock.NowMs}, Uploaded: out.Uploaded, Downloaded: out.Downloaded,
		LeftBefore: left, LeftAfter: left, Stopped: !p.Listed(),
	}
	for _, l := range h.Take(swarms.Transfer{Up: out.Uploaded, Down: out.Downloaded}) {
		s.bookLot(sw, p, &l, &claim)
	}
	sw.SetHeld(key, h)
}
