package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/machine"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

func (s *Shard) applyAnnounce(body []byte, wantReply bool) []byte {
	var a model.Announce
	c := codec.Decoder(body)
	a.Code(&c)
	err := c.Finish()
	if err != nil {
		err = machine.Refuse(machine.Invalid, "%v", err)
	} else {
		err = checkAnnounce(&a)
	}
	var sw *swarm
	var self int32
	if err == nil {
		sw = s.swarmOf(a.InfoHash)
		self, err = s.announce(sw, &a)
	}
	switch {
	case !wantReply:
		return nil
	case err != nil:
		return machine.AppendError(nil, err)
	}
	return s.reply(sw, self, &a)
}

func checkAnnounce(a *model.Announce) error {
	switch {
	case a.Member == 0:
		return machine.Refuse(machine.Invalid, "member must be positive")
	case a.Uploaded|a.Downloaded|a.Left|a.Corrupt|a.Terms.Size|a.Terms.PieceLength < 0:
		return machine.Refuse(machine.Invalid, "uploaded, downloaded, left, corrupt and sizes must not be negative")
	}
	return nil
}

// search is what one pass over a member's records finds for an announce.
type search struct {
	named   int32 // the record or alias with its peer id
	adopter int32 // the newest record that may be the same peer under another id
	latest  int32 // the record that was heard last
	records int
}

func (s *Shard) search(sw *swarm, a *model.Announce) search {
	found := search{named: noPeer, adopter: noPeer, latest: noPeer}
	for i := sw.newestOf(a.Member); i != noPeer; i = sw.peers[i].older {
		p := &sw.peers[i]
		if p.id == a.PeerID {
			return search{named: i}
		}
		found.records++
		if p.role == roleAlias {
			continue
		}
		if found.adopter == noPeer && s.counted(p).Adopts(a) {
			found.adopter = i
		}
		if found.latest == noPeer || p.heardAtMs > sw.peers[found.latest].heardAtMs {
			found.latest = i
		}
	}
	return found
}

// announce applies a, and returns the index of its peer's record.
func (s *Shard) announce(sw *swarm, a *model.Announce) (int32, error) {
	found := s.search(sw, a)
	self := found.named
	if self == noPeer && !s.hasRoom(a.Member, found.records) {
		return noPeer, machine.Refuse(machine.Forbidden, "too many peer ids in the last few days")
	}
	s.announces++
	sw.rate.count(s.clock.NowMs)
	sw.learn(&a.Terms)
	switch {
	case self != noPeer:
	case found.adopter != noPeer:
		self = s.addRecord(sw, &peer{member: a.Member, id: a.PeerID, role: roleAlias, place: found.adopter})
	default:
		return s.admit(sw, a, found.latest), nil
	}
	if p := sw.edit(self); p.role == roleAlias {
		p.heardAtMs, self = s.clock.NowMs, p.place
	}
	s.update(sw, self, a)
	return self, nil
}

func (sw *swarm) learn(terms *model.Terms) {
	if terms.Size != 0 {
		sw.size = terms.Size
	}
	if terms.PieceLength != 0 {
		sw.pieceLength = terms.PieceLength
	}
}

// admit records an unknown peer. latest is the member's record that was heard last.
func (s *Shard) admit(sw *swarm, a *model.Announce, latest int32) int32 {
	nowMs := s.clock.NowMs
	s.noteEndpoint(sw, nil, a)
	claim := newClaim(a, nowMs, nowMs)
	claim.Joined, claim.LeftBefore = true, a.Left
	wasLeecher := latest != noPeer && s.counted(&sw.peers[latest]).Left() > 0
	if wasLeecher {
		claim.LeftBefore = s.counted(&sw.peers[latest]).Left()
	}
	self := s.addRecord(sw, &peer{member: a.Member, id: a.PeerID, role: roleGone, heardAtMs: nowMs})
	p := &sw.peers[self]
	s.memory.Pack(&p.counted, new(count.Base(a, nowMs)))
	sw.hear(self, a.Addr, 0, window.ListedMs(&s.policy))
	s.list(sw, self, a)
	if a.Left > 0 && latest == noPeer {
		sw.newLeechers++
	}
	if a.Left > 0 || wasLeecher {
		s.book(sw, p, &claim)
	}
	if a.Event == model.EventCompleted {
		s.queueUsage(sw, p, a, count.Outcome{}, true)
	}
	s.hear(sw, self, a, window.Heard{Member: a.Member, Leecher: p.role == roleLeecher})
	return self
}

// update applies the announce of a known peer.
func (s *Shard) update(sw *swarm, self int32, a *model.Announce) {
	p, nowMs := sw.edit(self), s.clock.NowMs
	s.noteEndpoint(sw, p, a)
	claim := newClaim(a, p.settledAtMs(), nowMs)
	counted := s.memory.Unpack(&p.counted)
	claim.LeftBefore = counted.Left()
	out := s.memory.Observe(&counted, a, count.Time{NowMs: nowMs, GraceMs: s.policy.GraceMs()})
	s.memory.Pack(&p.counted, &counted)
	claim.Uploaded, claim.Downloaded, claim.Corrupt, claim.AfterReset = out.Uploaded, out.Downloaded, out.Corrupt, out.AfterReset
	claim.LeftAfter, claim.Stopped = counted.Left(), claim.Stopped && out.Age != count.Stale

	was, sinceMs, listedMs := p.role, nowMs-p.heardAtMs, window.ListedMs(&s.policy)
	if was == roleSeeder && counted.Left() == 0 && p.heardAtMs >= s.clock.Ago(listedMs) && !s.seedsElsewhere(sw, p) {
		p.seededMs = clampMs(int64(p.seededMs) + sinceMs)
	}
	// An idle peer's announce cannot be told from a copy of its last, so it vouches
	// for the counters only if it comes about when one is expected.
	current := out.Age == count.Newest || out.Age == count.Repeated && sinceMs >= s.policy.IntervalMs/2
	p.heardAtMs, p.unsettledMs = nowMs, clampMs(int64(p.unsettledMs)+sinceMs)
	if current {
		p.unsettledMs = 0
	}
	if out.Age != count.Stale {
		sw.hear(self, a.Addr, sinceMs, listedMs)
		s.list(sw, self, a)
	}

	if out.Uploaded|out.Downloaded|out.Corrupt != 0 || claim.LeftAfter != claim.LeftBefore || was == roleLeecher && claim.Stopped {
		s.book(sw, p, &claim)
	} else if was == roleGone && p.role == roleLeecher && counted.Left() > 0 {
		claim.FromMs, claim.Joined = nowMs, true
		s.book(sw, p, &claim)
	}
	_, downloaded := counted.Marks()
	finished := a.Event == model.EventCompleted || claim.LeftBefore > 0 && claim.LeftAfter == 0 && downloaded > 0
	s.queueUsage(sw, p, a, out, finished && p.flags&flagSnatched == 0)
	s.hear(sw, self, a, window.Heard{
		Member: a.Member, Uploaded: out.Uploaded, Leecher: p.role == roleLeecher || was == roleLeecher,
		Current: out.Age >= count.Repeated,
	})
}

func newClaim(a *model.Announce, fromMs, toMs int64) evidence.Claim {
	return evidence.Claim{
		Member: a.Member, Period: model.Period{FromMs: fromMs, ToMs: toMs}, LeftAfter: a.Left,
		UpPercent: a.Terms.UpPercent, DownPercent: a.Terms.DownPercent, Stopped: a.Event == model.EventStopped,
	}
}

func (s *Shard) book(sw *swarm, p *peer, claim *evidence.Claim) {
	p.claim = sw.openBook().AddClaim(claim, p.claim, &s.policy)
	if sw.schedule == nil || claim.ToMs < sw.pendingAtMs {
		s.reschedule(sw)
	}
}
