package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// The stream of peer changes is read from the peer table itself, so it has no log to overflow.
//
// A reader makes passes over the shard. Each sends the records that changed since the
// previous pass began, by info hash and then from a swarm's last record to its first. A record
// only ever moves towards the first, so none can slip behind the reader. One that changes
// during a pass is sent by the next. Times are the log's, and the same on every replica.

// ReadChanges returns the present state of the peers and swarms that changed after a cursor.
var ReadChanges = fsm.Query(140, (*Shard).changes).Since(model.Level2)

// ChangeCursor is a reader's position in one shard. The zero value asks for all live peers.
type ChangeCursor struct {
	sinceMs    int64  // when the previous pass began
	tombstones uint64 // how many have been looked at
	// The rest describes a pass under way.
	begunAtMs int64
	hash      model.InfoHash // of the swarm to go on with
	unread    int            // its records still to look at, or zero for all
}

// Code implements codec.Value.
func (k *ChangeCursor) Code(c *codec.Coder) {
	codec.Int(c, &k.sinceMs)
	codec.Uint(c, &k.tombstones)
	codec.Int(c, &k.begunAtMs)
	if k.begunAtMs != 0 {
		k.hash.Code(c)
		codec.Int(c, &k.unread)
	}
}

// More reports whether the cursor is in the middle of a pass.
func (k *ChangeCursor) More() bool { return k.begunAtMs != 0 }

// AtMs returns the time before which the reader has seen every change.
func (k *ChangeCursor) AtMs() int64 { return k.sinceMs }

// ChangesRequest asks for about Limit peers.
type ChangesRequest struct {
	After ChangeCursor
	Limit int
}

// Code implements codec.Value.
func (r *ChangesRequest) Code(c *codec.Coder) {
	r.After.Code(c)
	codec.Int(c, &r.Limit)
}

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

// SwarmCounts is the size of one torrent's swarm, witnesses apart.
type SwarmCounts struct {
	InfoHash model.InfoHash `json:"info_hash"`
	model.Counts
}

// Code implements codec.Value.
func (s *SwarmCounts) Code(c *codec.Coder) {
	s.InfoHash.Code(c)
	s.Counts.Code(c)
}

// Changes is ReadChanges' reply.
type Changes struct {
	Peers  []PeerState
	Swarms []SwarmCounts
	Next   ChangeCursor
	// LiveSinceMs is earlier than the last announce of every listed peer that the sweep has seen to.
	LiveSinceMs int64
	// Gap is set if a peer may have ended and been forgotten before the reader saw that.
	Gap bool
}

// Code implements codec.Value.
func (p *Changes) Code(c *codec.Coder) {
	codec.Slice(c, &p.Peers)
	codec.Slice(c, &p.Swarms)
	p.Next.Code(c)
	codec.Int(c, &p.LiveSinceMs)
	codec.Bool(c, &p.Gap)
}

func (s *Shard) changes(r *ChangesRequest) (Changes, error) {
	limit := min(max(1, r.Limit), PeersPageMax)
	page := Changes{Next: r.After, LiveSinceMs: s.clock.Ago(window.ListedMs(&s.policy))}
	next := &page.Next
	if next.begunAtMs == 0 {
		next.begunAtMs = s.clock.NowMs
	}
	page.Gap = next.sinceMs != 0 && next.sinceMs <= s.tombstones.forgottenAtMs
	// A new reader is spared the peers that ended long ago.
	endedSinceMs := next.sinceMs
	if endedSinceMs == 0 {
		endedSinceMs = page.LiveSinceMs
	}
	present := presences{}
	s.addTombstones(&page, endedSinceMs, present)

	changed := func(r *row) bool {
		if r.unpacked {
			return s.unpacked[r.hash].changedAtMs >= next.sinceMs
		}
		return r.changedAtMs >= next.sinceMs
	}
	for n, hash := range s.sweepQueue.firstByHash(next.hash, limit+1, changed) {
		sw := s.swarm(hash)
		if sw.hash != next.hash || next.unread <= 0 {
			next.hash, next.unread = sw.hash, len(sw.peers)
		}
		if n == limit {
			return page, nil
		}
		page.Swarms = append(page.Swarms, SwarmCounts{sw.hash, sw.counts()})
		for next.unread = min(next.unread, len(sw.peers)); next.unread > 0; next.unread-- {
			p := &sw.peers[next.unread-1]
			longEnded := !p.listed() && p.changedAtMs() < endedSinceMs
			if p.role == roleAlias || p.changedAtMs() < next.sinceMs || longEnded {
				continue
			}
			if len(page.Peers) >= limit {
				return page, nil
			}
			state := s.stateOf(sw, p)
			state.Addrs, state.FromBackup = sw.appendAddrs(nil, p), s.fromBackup(&state.Peer)
			present.fill(sw, &state)
			page.Peers = append(page.Peers, state)
		}
	}
	*next = ChangeCursor{sinceMs: next.begunAtMs, tombstones: next.tombstones}
	return page, nil
}

// addTombstones goes first on a page, since a peer may have come back since.
func (s *Shard) addTombstones(page *Changes, sinceMs int64, present presences) {
	t := &s.tombstones
	end := t.dropped + uint64(len(t.kept))
	for _, stone := range t.kept[min(max(page.Next.tombstones, t.dropped), end)-t.dropped:] {
		if stone.Member == 0 || stone.changedAtMs < sinceMs {
			continue
		}
		if sw := s.swarm(stone.InfoHash); sw != nil {
			if stone.Announces == 0 && sw.listsAgain(&stone.Peer) {
				continue // sites leave an imported peer's row as it is, so they would not undo its end
			}
			present.fill(sw, &stone.PeerState)
		} else {
			page.Swarms = append(page.Swarms, SwarmCounts{stone.InfoHash, model.Counts{Snatches: s.dormant[stone.InfoHash].snatches}})
		}
		stone.FromBackup = s.fromBackup(&stone.Peer)
		page.Peers = append(page.Peers, stone.PeerState)
	}
	page.Next.tombstones = end
}

// listsAgain reports whether a peer that has ended is back, as after a second load.
func (sw *swarm) listsAgain(ended *Peer) bool {
	for p := range sw.listedPeers(ended.Member) {
		if p.id == ended.PeerID {
			return true
		}
	}
	return false
}

func (s *Shard) describe(sw *swarm, p *peer) Peer {
	counted := s.counted(p)
	uploaded, downloaded := counted.Marks()
	return Peer{
		Member: p.member, InfoHash: sw.hash, PeerID: p.id, Uploaded: uploaded, Downloaded: downloaded, Left: counted.Left(), LastAtMs: p.heardAtMs,
	}
}

func (s *Shard) stateOf(sw *swarm, p *peer) PeerState {
	state := PeerState{
		Peer: s.describe(sw, p), StartedAtMs: int64(p.activity.startedAtSec) * 1000,
		Announces: int(p.activity.announces), Active: p.listed(),
		Refused: p.flags&flagCutOff != 0 && !p.listed() && s.policy.Follows(model.OrderedAccess),
	}
	state.UserAgent = s.agents.text(p.activity.agent)
	if state.StartedAtMs == 0 {
		state.StartedAtMs = p.heardAtMs // it has not announced since the upgrade
	}
	return state
}

// presences remembers, for one page, what was found of members with several records in a
// swarm. Walking a member's thousands of records once for each would stall the shard.
type presences map[presenceKey]presence

type presenceKey struct {
	swarm  *swarm
	member model.MemberID
}

type presence struct{ active, seeding bool }

// fill says whether the member has a listed peer in the swarm, and one with the whole torrent.
func (known presences) fill(sw *swarm, state *PeerState) {
	key := presenceKey{sw, state.Member}
	found, ok := known[key]
	if !ok {
		for p := range sw.listedPeers(state.Member) {
			found = presence{true, found.seeding || p.role == roleSeeder && p.flags&flagPartial == 0}
		}
		if newest := sw.newestOf(state.Member); newest != noPeer && sw.peers[newest].older != noPeer {
			known[key] = found
		}
	}
	state.MemberActive, state.MemberSeeding = found.active, found.seeding
}
