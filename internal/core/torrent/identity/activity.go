package identity

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// This file keeps what ReadChanges needs, from feature level 2: when each record and swarm
// last changed, and what sites show of a peer besides its counters.

// BeginRun notes that p's client starts a run now.
func (s *Registry) BeginRun(p *swarms.Peer) {
	p.Activity = swarms.Activity{StartedAtSec: uint32(s.Clock.NowMs / 1000)}
}

// NoteAnnounce follows the setting of p.heardAtMs.
func (s *Registry) NoteAnnounce(sw *swarms.Swarm, p *swarms.Peer, a *model.Announce, listDebt uint16) {
	// The flag would let a replaced passkey speak from anywhere for a peer whose own is unknown.
	own := !a.OldPasskey || p.Passkeys.Latest != model.PasskeyUnknown
	if own && a.CountOnly && !p.Listed() {
		p.Flags |= swarms.FlagCutOff
	}
	run := &p.Activity
	if run.StartedAtSec == 0 {
		s.BeginRun(p)
	}
	if run.Agent == 0 && !a.UserAgent.Empty() {
		run.Agent = s.Agents.Intern(&a.UserAgent, a.Member, s.Clock.Ago(s.Policy.HorizonMs()))
	}
	s.Agents.Use(run.Agent, s.Clock.NowMs)
	run.Announces, run.UnlistedSec, run.ListDebt = min(run.Announces, math.MaxUint16-1)+1, 0, listDebt
	sw.ChangedAtMs = s.Clock.NowMs
}

// Rename gives p the next peer id of its client. To readers the peer with the last one has ended.
func (s *Registry) Rename(sw *swarms.Swarm, p *swarms.Peer, id *model.PeerID) {
	ended := s.StateOf(sw, p)
	ended.Active = false
	s.Tombstones.Kept = append(s.Tombstones.Kept, tombstone{ended, s.Clock.NowMs})
	s.Tombstones.trim(s.Clock.NowMs - tombstoneKeptMs)
	p.ID = *id
	s.BeginRun(p)
}

// noteUnlisted is for a peer that leaves the lists without an announce.
func (s *Registry) noteUnlisted(sw *swarms.Swarm, p *swarms.Peer) {
	if !s.Policy.Follows(model.PeerActivity) {
		return
	}
	p.Activity.UnlistedSec, sw.ChangedAtMs = uint16(min((s.Clock.NowMs-p.HeardAtMs+999)/1000, math.MaxUint16)), s.Clock.NowMs
	if p.ChangedAtMs() < s.Clock.NowMs {
		s.Tombstones.ForgottenAtMs = s.Clock.NowMs // the change is too late to be dated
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
	Kept    []tombstone
	Dropped uint64 // how many came before kept
	// ForgottenAtMs is the latest change of which nothing is left.
	ForgottenAtMs int64
}

type tombstone struct {
	PeerState   // without addresses, and all zero once its member is erased
	ChangedAtMs int64
}

func (t *tombstone) Code(c *codec.Coder) {
	t.PeerState.Code(c)
	codec.Int(c, &t.ChangedAtMs)
}

func (t *tombstones) Code(c *codec.Coder) {
	codec.Slice(c, &t.Kept)
	codec.Uint(c, &t.Dropped)
	codec.Int(c, &t.ForgottenAtMs)
}

// trim drops the oldest, while they are too many or changed before cutoffMs.
func (t *tombstones) trim(cutoffMs int64) {
	for len(t.Kept) > tombstonesMax || len(t.Kept) > 0 && t.Kept[0].ChangedAtMs < cutoffMs {
		t.ForgottenAtMs = max(t.ForgottenAtMs, t.Kept[0].ChangedAtMs)
		t.Kept, t.Dropped = t.Kept[1:], t.Dropped+1
	}
}

// Erase returns the time of the latest change that it drops, or zero.
func (t *tombstones) Erase(member model.MemberID) (latestMs int64) {
	for i := range t.Kept {
		if t.Kept[i].Member == member {
			latestMs, t.Kept[i] = max(latestMs, t.Kept[i].ChangedAtMs), tombstone{}
		}
	}
	return latestMs
}

// NoteForgotten comes before the unlisted record p is dropped, or given to another peer id.
func (s *Registry) NoteForgotten(sw *swarms.Swarm, p *swarms.Peer) {
	if !s.Policy.Follows(model.PeerActivity) || p.Role == swarms.RoleAlias {
		return
	}
	cutoffMs := s.Clock.NowMs - tombstoneKeptMs
	// One that lapsed long ago needs no tombstone, since Changes.LiveSinceMs has told of its end.
	if p.ChangedAtMs() < cutoffMs || p.HeardAtMs < min(cutoffMs, s.Clock.Ago(2*window.ListedMs(&s.Policy))) {
		s.Tombstones.ForgottenAtMs = max(s.Tombstones.ForgottenAtMs, p.ChangedAtMs())
		return
	}
	s.Tombstones.Kept = append(s.Tombstones.Kept, tombstone{s.StateOf(sw, p), p.ChangedAtMs()})
	s.Tombstones.trim(cutoffMs)
}
