package identity

import (
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// PeerState is a peer as it stands, live or not.
type PeerState struct {
	Peer
	StartedAtMs   int64 `json:"started_at" help:"When the client's present run began."`
	Announces     int   `json:"announces" help:"The announces of that run, which are none for a peer that was only imported."`
	Active        bool  `json:"active" help:"False once the peer has stopped, lapsed or been refused."`
	MemberActive  bool  `json:"member_active" help:"Whether any peer of the member is active on this torrent."`
	MemberSeeding bool  `json:"member_seeding" help:"Whether any of those has the whole torrent."`
	Refused       bool  `json:"refused,omitempty" help:"True if the peer has lost its access or been refused since it was last active. A refused announce still moves last_at."`
	FromBackup    bool  `json:"from_backup,omitempty" help:"True if the peer has not announced since a restore, so that the site may have a later row."`
}

// Code implements codec.Value.
func (p *PeerState) Code(c *codec.Coder) {
	p.Peer.Code(c)
	codec.String(c, &p.UserAgent)
	codec.Int(c, &p.StartedAtMs)
	codec.Int(c, &p.Announces)
	codec.Flags(c, &p.Active, &p.MemberActive, &p.MemberSeeding, &p.Refused, &p.FromBackup)
}

// Describe returns p without its addresses and its user agent.
func (s *Registry) Describe(sw *swarms.Swarm, p *swarms.Peer) Peer {
	counted := s.swarms.Counted(p)
	uploaded, downloaded := counted.Marks()
	return Peer{
		Member: p.Member, InfoHash: sw.Hash, PeerID: p.ID, Uploaded: uploaded, Downloaded: downloaded, Left: counted.Left(), LastAtMs: p.HeardAtMs,
	}
}

// StateOf returns p as a reader of changes sees it, without its addresses.
func (s *Registry) StateOf(sw *swarms.Swarm, p *swarms.Peer) PeerState {
	state := PeerState{
		Peer: s.Describe(sw, p), StartedAtMs: int64(p.Activity.StartedAtSec) * 1000,
		Announces: int(p.Activity.Announces), Active: p.Listed(),
		Refused: p.Flags&swarms.FlagCutOff != 0 && !p.Listed() && s.Policy.Follows(model.OrderedAccess),
	}
	state.UserAgent = s.Agents.text(p.Activity.Agent)
	if state.StartedAtMs == 0 {
		state.StartedAtMs = p.HeardAtMs // it has not announced since the upgrade
	}
	return state
}

// DescribeLive is Describe with the addresses and, once every node can read it, the user agent.
func (s *Registry) DescribeLive(sw *swarms.Swarm, p *swarms.Peer) Peer {
	described := s.Describe(sw, p)
	described.Addrs = sw.AppendAddrs(nil, p)
	if s.Policy.Follows(model.PeerSearch) {
		described.UserAgent = s.Agents.text(p.Activity.Agent)
	}
	return described
}

// Peer is a live peer. Its counters are those of its current run.
type Peer struct {
	Member     model.MemberID   `json:"member"`
	InfoHash   model.InfoHash   `json:"info_hash"`
	PeerID     model.PeerID     `json:"peer_id"`
	Addrs      []netip.AddrPort `json:"addrs"`
	Uploaded   int64            `json:"uploaded"`
	Downloaded int64            `json:"downloaded"`
	Left       int64            `json:"left"`
	LastAtMs   int64            `json:"last_at"`
	UserAgent  string           `json:"user_agent"`
}

// Code implements codec.Value, but for the user agent.
func (p *Peer) Code(c *codec.Coder) {
	p.Member.Code(c)
	p.InfoHash.Code(c)
	p.PeerID.Code(c)
	codec.SliceOf(c, &p.Addrs, codec.AddrPort)
	codec.Int(c, &p.Uploaded)
	codec.Int(c, &p.Downloaded)
	codec.Int(c, &p.Left)
	codec.Int(c, &p.LastAtMs)
}
