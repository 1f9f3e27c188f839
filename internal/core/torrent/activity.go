package torrent

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// This file keeps what ReadChanges needs, from feature level 2: when each record and swarm
// last changed, and what sites show of a peer besides its counters.

// activity is a record's share of that. It describes the client's present run.
type activity struct {
	startedAtSec uint32
	// unlistedSec is how long after its last announce the peer was taken off the lists, rounded up, or zero.
	unlistedSec uint16
	listDebt    uint16 // see harvest.go
	announces   uint16 // it stays at its largest value, which takes years to reach
	agent       agentID
}

func (a *activity) code(c *codec.Coder) {
	codec.Uint(c, &a.startedAtSec)
	codec.Uint(c, &a.unlistedSec)
	codec.Uint(c, &a.listDebt)
	codec.Uint(c, &a.announces)
	codec.Uint(c, &a.agent)
}

func (p *peer) changedAtMs() int64 { return p.heardAtMs + 1000*int64(p.activity.unlistedSec) }

func (f *frame) beginRun(p *peer) { p.activity = activity{startedAtSec: uint32(f.clock.NowMs / 1000)} }

// noteAnnounce follows the setting of p.heardAtMs.
func (s *Shard) noteAnnounce(sw *swarm, p *peer, a *model.Announce, listDebt uint16) {
	// The flag would let a replaced passkey speak from anywhere for a peer whose own is unknown.
	own := !a.OldPasskey || p.passkeys.latest != model.PasskeyUnknown
	if own && a.CountOnly && !p.listed() {
		p.flags |= flagCutOff
	}
	run := &p.activity
	if run.startedAtSec == 0 {
		s.beginRun(p)
	}
	if run.agent == 0 && !a.UserAgent.Empty() {
		run.agent = s.agents.intern(&a.UserAgent, a.Member, s.clock.Ago(s.policy.HorizonMs()))
	}
	s.agents.use(run.agent, s.clock.NowMs)
	run.announces, run.unlistedSec, run.listDebt = min(run.announces, math.MaxUint16-1)+1, 0, listDebt
	sw.changedAtMs = s.clock.NowMs
}

// rename gives p the next peer id of its client. To readers the peer with the last one has ended.
func (s *Shard) rename(sw *swarm, p *peer, id *model.PeerID) {
	ended := s.stateOf(sw, p)
	ended.Active = false
	s.tombstones.kept = append(s.tombstones.kept, tombstone{ended, s.clock.NowMs})
	s.tombstones.trim(s.clock.NowMs - tombstoneKeptMs)
	p.id = *id
	s.beginRun(p)
}

// noteUnlisted is for a peer that leaves the lists without an announce.
func (s *Shard) noteUnlisted(sw *swarm, p *peer) {
	if !s.policy.Follows(model.PeerActivity) {
		return
	}
	p.activity.unlistedSec, sw.changedAtMs = uint16(min((s.clock.NowMs-p.heardAtMs+999)/1000, math.MaxUint16)), s.clock.NowMs
	if p.changedAtMs() < s.clock.NowMs {
		s.tombstones.forgottenAtMs = s.clock.NowMs // the change is too late to be dated
	}
}

// The bounds of a shard's tombstones. A reader that misses one is told of a gap.
const (
	tombstoneKeptMs = 30 * 60 * 1000
	tombstonesMax   = 8192
)

// tombstones holds the last state of the peers whose records went soon after they changed,
// as when a client restarts under a new peer id. Readers would otherwise never see them end.
type tombstones struct {
	kept    []tombstone
	dropped uint64 // how many came before kept
	// forgottenAtMs is the latest change of which nothing is left.
	forgottenAtMs int64
}

type tombstone struct {
	PeerState   // without addresses, and all zero once its member is erased
	changedAtMs int64
}

func (t *tombstone) Code(c *codec.Coder) {
	t.PeerState.Code(c)
	codec.Int(c, &t.changedAtMs)
}

func (t *tombstones) Code(c *codec.Coder) {
	codec.Slice(c, &t.kept)
	codec.Uint(c, &t.dropped)
	codec.Int(c, &t.forgottenAtMs)
}

// trim drops the oldest, while they are too many or changed before cutoffMs.
func (t *tombstones) trim(cutoffMs int64) {
	for len(t.kept) > tombstonesMax || len(t.kept) > 0 && t.kept[0].changedAtMs < cutoffMs {
		t.forgottenAtMs = max(t.forgottenAtMs, t.kept[0].changedAtMs)
		t.kept, t.dropped = t.kept[1:], t.dropped+1
	}
}

// erase returns the time of the latest change that it drops, or zero.
func (t *tombstones) erase(member model.MemberID) (latestMs int64) {
	for i := range t.kept {
		if t.kept[i].Member == member {
			latestMs, t.kept[i] = max(latestMs, t.kept[i].changedAtMs), tombstone{}
		}
	}
	return latestMs
}

// noteForgotten comes before the unlisted record p is dropped, or given to another peer id.
func (s *Shard) noteForgotten(sw *swarm, p *peer) {
	if !s.policy.Follows(model.PeerActivity) || p.role == roleAlias {
		return
	}
	cutoffMs := s.clock.NowMs - tombstoneKeptMs
	// One that lapsed long ago needs no tombstone, since Changes.LiveSinceMs has told of its end.
	if p.changedAtMs() < cutoffMs || p.heardAtMs < min(cutoffMs, s.clock.Ago(2*window.ListedMs(&s.policy))) {
		s.tombstones.forgottenAtMs = max(s.tombstones.forgottenAtMs, p.changedAtMs())
		return
	}
	s.tombstones.kept = append(s.tombstones.kept, tombstone{s.stateOf(sw, p), p.changedAtMs()})
	s.tombstones.trim(cutoffMs)
}
