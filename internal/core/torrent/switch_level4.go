package torrent

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/count"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// At the switch to feature level 4 each record becomes a heritage, and the old counter never counts again.
// The records in the cold log are converted when they are recalled.

// raiseToLevel4 converts the state of level 3. The policy is already the new one.
func (s *Shard) raiseToLevel4() {
	for _, sw := range s.sweepQueue {
		sw.release()
	}
	old := s.counters
	s.counters, s.doubts, s.switchedAtMs = newCounters(&s.policy), nil, s.clock.NowMs
	var handles []arena.Handle
	for _, sw := range s.sweepQueue {
		handles = handles[:0]
		for i := range sw.peers {
			p := &sw.peers[i]
			if p.role == roleAlias { // it goes on as a record of its own
				p.counted, p.passkeys = handles[p.position], sw.peers[p.position].passkeys
				p.role, p.flags, p.position = roleGone, sw.peers[p.position].flags&flagSnatched, 0
			}
			handles = append(handles, p.counted)
			k := inheritedAccount(old.arena.Get(p.counted), &p.id)
			k.terms.keepLots(k.heritage.Paid, sw.held[peerKey{p.member, p.id}])
			if p.flags&flagReassigned != 0 { // it holds the marks of other peer ids
				k.heritage.Whole = false
				sw.setForgotten(p.member, forgotten{untaggedAtMs: s.clock.NowMs, snatched: true})
			}
			if p.flags&flagRecalled != 0 && count.IsTransmission(&p.id) && k.heritage.Seq == 0 {
				k.heritage.doubt(s.clock.NowMs)
			}
			p.counted, p.flags = 0, p.flags&^(flagReassigned|flagAliased)
			s.store(p, &k)
		}
		sw.held, sw.contacts = nil, nil
	}
}

// inheritedAccount converts the encoded count.Record of the peer named id.
func inheritedAccount(bytes []byte, id *model.PeerID) account {
	var r count.Record
	r.Decode(bytes)
	l := r.Legacy(id)
	k := account{corrupt: l.Corrupt, repeating: r.Summary().Repeating(), download: download{lacks: l.Left > 0, fetched: l.Fetched}}
	k.heritage = heritage{present: true, Heritage: proof.Heritage{
		Name: l.Chain, Paid: proof.Pair{Up: l.PaidUp, Down: l.PaidDown}, Apart: l.Apart, Whole: l.Whole,
		Counter: proof.Pair{Up: l.Uploaded, Down: l.Downloaded}, Left: l.Left, AtMs: l.AtMs, Seq: l.Seq,
		Stopped: l.Stopped, Resets: l.Resets, Echoes: l.Echoes,
	}}
	if l.Seq == 0 || r.AwaitsNumbers() {
		k.level3 = count.WithoutEndpoints(bytes)
	}
	if count.IsTransmission(id) {
		k.heritage.keyTags = l.Keys
	}
	return k
}

// doubt is for the record of a Transmission's peer id that has been in the cold log. Later ids of its launch may have counted more.
func (h *heritage) doubt(nowMs int64) {
	h.Name, h.Blank, h.Whole, h.AtMs = (h.Name+2)|1, true, false, nowMs // under another name, its old tracker ids prove nothing
}

// countAwaited counts the requests of a client that had numbers missing at the switch, until those have come. A missing
// start changes how all later numbers are read, so the rules that began that reading must finish it.
func (s *Shard) countAwaited(k *account, a *model.Announce) (counted proof.Pair, awaited bool) {
	if a.Seq == 0 || len(k.level3) == 0 {
		return counted, false
	}
	var r count.Record
	if r.Decode(slices.Clone(k.level3)); !r.AwaitsNumbers() {
		return counted, false
	}
	counted.Up, counted.Down = r.CountAwaited(a, s.clock.NowMs)
	if r.AwaitsNumbers() {
		k.level3 = r.Encode()
		return counted, true
	}
	l := r.Legacy(&a.PeerID)
	k.level3 = nil
	k.counter.GoOnAfter(l.Seq, &proof.Reading{Uploaded: l.Uploaded, Downloaded: l.Downloaded, Left: l.Left, Stopped: l.Stopped})
	return counted, true
}

// heardAtLevel3 reports whether a may be a replay of a request from before the switch. k is the account of its client.
func (s *Shard) heardAtLevel3(who *sender, k *account, a *model.Announce) bool {
	if s.switchedAtMs < s.clock.Ago(s.policy.HorizonMs()) {
		k.level3 = nil
		return false
	}
	if !a.Echo.Empty() || a.Seq != 0 {
		return false
	}
	return hasHeard(k.level3, a) || k.key != 0 && hasHeard(s.level3RecordOfID(who, a), a)
}

func hasHeard(record []byte, a *model.Announce) bool {
	var r count.Record
	r.Decode(record)
	return len(record) > 0 && r.HasHeard(a)
}

// level3RecordOfID returns the count.Record that a's peer id had. A Transmission had one for each.
func (s *Shard) level3RecordOfID(who *sender, a *model.Announce) []byte {
	sw := who.swarm
	for i := sw.newestOf(a.Member); i != noPeer; i = sw.peers[i].older {
		if i != who.self && sw.peers[i].id == a.PeerID {
			var other account
			s.load(&sw.peers[i], &other)
			return other.level3
		}
	}
	if retired, found := s.findCold(a, &a.PeerID); found && !retired.account && retired.flags&flagAliased == 0 {
		return retired.counted
	}
	return nil
}

// keepLots makes offers of the bytes that level 3 has held back.
func (k *keptTerms) keepLots(through proof.Pair, held heldBytes) {
	for _, l := range held.lots {
		through = sumOf(through, proof.Pair{Up: l.up, Down: l.down})
		k.offer(offer{through, multipliers{l.upPercent, l.downPercent}, held.span})
	}
}
