package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// At the switch to feature level 4 each record becomes a heritage, and the old counter never counts again.
// The records in the cold log are converted when they are recalled.

// raiseToLevel4 converts the state of level 3. The policy is already the new one.
func (s *Shard) raiseToLevel4() {
	for sw := range s.unpackedSwarms() {
		sw.release()
	}
	old := s.counters
	s.counters, s.doubts, s.switchedAtMs = newCounters(&s.policy), nil, s.clock.NowMs
	var handles []arena.Handle
	for sw := range s.unpackedSwarms() {
		handles = handles[:0]
		for i := range sw.peers {
			p := &sw.peers[i]
			if p.role == roleAlias { // it goes on as a record of its own
				p.counted, p.passkeys = handles[p.position], sw.peers[p.position].passkeys
				p.role, p.flags, p.position = roleGone, sw.peers[p.position].flags&flagSnatched, 0
			}
			handles = append(handles, p.counted)
			k := s.inheritedAccount(old.arena.Get(p.counted), &p.id)
			k.heritage.AtMs = min(k.heritage.AtMs, s.switchedAtMs-1) // before any request of level 4
			if p.onlyImported() {
				k.homeAtMs = p.heardAtMs
			}
			k.terms.keepLots(k.heritage.Paid, sw.held[peerKey{p.member, p.id}])
			if p.flags&flagReassigned != 0 { // it holds the marks of other peer ids
				s.keepFormers(sw, p, &k, old.arena.Get(p.counted))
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
func (f *frame) inheritedAccount(bytes []byte, id *model.PeerID) account {
	var r count.Record
	r.Decode(bytes)
	l := r.Legacy(id)
	if f.policy.Follows(model.ShownResets) {
		l.AtMs = max(l.AtMs, l.RoseAtMs) // or a request that is paid would seem to follow it
	}
	k := accountOf(&l)
	k.repeating = r.Summary().Repeating()
	if l.Seq == 0 || r.MissingNumbers() != nil {
		k.level3 = count.WithoutEndpoints(bytes)
	}
	if count.IsTransmission(id) {
		k.heritage.keyTags = l.Keys
	}
	return k
}

func accountOf(l *count.Legacy) account {
	return account{corrupt: l.Corrupt, download: download{lacks: l.Left > 0, fetched: l.Fetched}, heritage: heritage{present: true, Heritage: proof.Heritage{
		Name: l.Chain, Paid: proof.Pair{Up: l.PaidUp, Down: l.PaidDown}, Apart: l.Apart, Whole: l.Whole,
		Counter: proof.Pair{Up: l.Uploaded, Down: l.Downloaded}, Left: l.Left, AtMs: l.AtMs, Seq: l.Seq,
		Stopped: l.Stopped, Resets: l.Resets, Echoes: l.Echoes, HadID: l.HadID,
	}}}
}

// doubt is for the record of a Transmission's peer id that has been in the cold log. Later ids of its launch may have counted more.
func (h *heritage) doubt(nowMs int64) {
	h.Name, h.Blank, h.Whole, h.AtMs = (h.Name+2)|1, true, false, nowMs // under another name, its old tracker ids prove nothing
}

// keepFormers is for a record with which peer ids took turns past their member's quota. Its history has
// where each of them stood, and goes to the swarm. k is the account of the last of them.
func (s *Shard) keepFormers(sw *swarm, p *peer, k *account, record []byte) {
	f := sw.forgotten[p.member]
	f.formers = append(f.formers, count.FormersOf(record, &p.id, s.clock.NowMs, &s.policy))
	f.snatched = f.snatched || p.flags&flagSnatched != 0
	sw.setForgotten(p.member, f)
	if k.heritage.Whole = false; k.heritage.Seq == 0 {
		k.level3 = nil
	}
}

// findFormer returns the account of a's client, if that had lost its record to another at the switch. sw may be nil.
func (s *Shard) findFormer(sw *swarm, a *model.Announce) (r retiredPeer, found bool) {
	if sw == nil {
		return r, false
	}
	f := sw.forgotten[a.Member]
	for i := range f.formers {
		l, found := f.formers[i].Legacy(&a.PeerID, s.switchedAtMs-1)
		if !found {
			continue
		}
		k, c := accountOf(&l), codec.Encoder(nil)
		if count.IsTransmission(&a.PeerID) && a.Seq == 0 {
			k.heritage.doubt(s.clock.NowMs)
		}
		k.code(&c)
		r = retiredPeer{heardAtMs: s.switchedAtMs, staleMs: clampMs(s.policy.DueAfterMs()), counted: c.Buffer(), account: true}
		if f.snatched {
			r.flags = flagSnatched
		}
		return r, true
	}
	return r, false
}

// inheritNumbers gives k's new counter the announces that were waiting behind missing numbers at the switch.
func (k *account) inheritNumbers() {
	var r count.Record
	r.Decode(k.level3)
	if numbers := r.MissingNumbers(); numbers != nil {
		k.counter.Await(numbers)
		k.level3 = nil
	}
}

// placeAtLevel3 returns the Seen and AfterMs of a's proof.Arrival. k is the account of its client.
func (s *Shard) placeAtLevel3(who *sender, k *account, a *model.Announce) (seen bool, afterMs int64) {
	if s.switchedAtMs < s.clock.Ago(s.policy.HorizonMs()) {
		k.level3 = nil
		return false, 0
	}
	foreign := a.Echo == model.ForeignReceipt && s.policy.Follows(model.ShownResets)
	if !a.Echo.Empty() && !foreign || a.Seq != 0 {
		return false, 0
	}
	if len(k.level3) > 0 {
		var r count.Record
		r.Decode(k.level3)
		if atMs := r.ReadAfter(a, s.clock.NowMs); atMs != 0 {
			afterMs = min(atMs+1, s.switchedAtMs)
		}
		seen = r.HasHeard(a)
	}
	for _, formers := range who.swarm.forgotten[a.Member].formers {
		heard, follows := formers.Place(a, s.clock.NowMs)
		if seen = seen || heard; follows {
			afterMs = s.switchedAtMs
		}
	}
	return seen || k.key != 0 && hasHeard(s.level3RecordOfID(who, a), a), afterMs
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
		k.offer(offer{through: through, multipliers: multipliers{up: l.upPercent, down: l.downPercent}, span: held.span})
	}
}
