package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
	"github.com/lanternhold/lanternhold/internal/core/torrent/identity"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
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
	Peers  []identity.PeerState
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
	page := Changes{Next: r.After, LiveSinceMs: s.frame.Clock.Ago(window.ListedMs(&s.frame.Policy))}
	next := &page.Next
	if next.begunAtMs == 0 {
		next.begunAtMs = s.frame.Clock.NowMs
	}
	page.Gap = next.sinceMs != 0 && next.sinceMs <= s.registry.Tombstones.ForgottenAtMs
	// A new reader is spared the peers that ended long ago.
	endedSinceMs := next.sinceMs
	if endedSinceMs == 0 {
		endedSinceMs = page.LiveSinceMs
	}
	present := presences{}
	s.addTombstones(&page, endedSinceMs, present)

	hashes := s.swarms.ChangedSince(next.sinceMs, next.hash, limit+1)
	for n, hash := range hashes {
		s.swarms.Settle(0)
		s.swarms.FetchAhead(n, len(hashes), func(n int) *model.InfoHash { return &hashes[n] })
		sw := s.swarms.Find(hash)
		if sw.Hash != next.hash || next.unread <= 0 {
			next.hash, next.unread = sw.Hash, sw.Len()
		}
		if n == limit {
			return page, nil
		}
		page.Swarms = append(page.Swarms, SwarmCounts{sw.Hash, sw.Counts()})
		for next.unread = min(next.unread, sw.Len()); next.unread > 0; next.unread-- {
			i := int32(next.unread - 1)
			p := sw.Glance(i)
			longEnded := !p.Listed() && p.ChangedAtMs() < endedSinceMs
			if p.Role == swarms.RoleAlias || p.ChangedAtMs() < next.sinceMs || longEnded {
				continue
			}
			if len(page.Peers) >= limit {
				return page, nil
			}
			state := s.registry.StateOf(sw, sw.At(i))
			state.Addrs, state.FromBackup = sw.AppendAddrs(nil, p), s.fromBackup(&state.Peer)
			present.fill(sw, &state)
			page.Peers = append(page.Peers, state)
		}
	}
	*next = ChangeCursor{sinceMs: next.begunAtMs, tombstones: next.tombstones}
	return page, nil
}

// addTombstones goes first on a page, since a peer may have come back since.
func (s *Shard) addTombstones(page *Changes, sinceMs int64, present presences) {
	t := &s.registry.Tombstones
	end := t.Dropped + uint64(len(t.Kept))
	for _, stone := range t.Kept[min(max(page.Next.tombstones, t.Dropped), end)-t.Dropped:] {
		if stone.Member == 0 || stone.ChangedAtMs < sinceMs {
			continue
		}
		if sw := s.swarms.Find(stone.InfoHash); sw != nil {
			if stone.Announces == 0 && listsAgain(sw, &stone.Peer) {
				continue // sites leave an imported peer's row as it is, so they would not undo its end
			}
			present.fill(sw, &stone.PeerState)
		} else {
			page.Swarms = append(page.Swarms, SwarmCounts{stone.InfoHash, model.Counts{Snatches: s.swarms.Dormant[stone.InfoHash].Snatches}})
		}
		stone.FromBackup = s.fromBackup(&stone.Peer)
		page.Peers = append(page.Peers, stone.PeerState)
	}
	page.Next.tombstones = end
}

// listsAgain reports whether a peer that has ended is back, as after a second load.
func listsAgain(sw *swarms.Swarm, ended *identity.Peer) bool {
	for p := range sw.ListedPeers(ended.Member) {
		if p.ID == ended.PeerID {
			return true
		}
	}
	return false
}

// presences remembers, for one page, what was found of members with several records in a
// swarm. Walking a member's thousands of records once for each would stall the shard.
type presences map[frame.Subject]presence

type presence struct{ active, seeding bool }

// fill says whether the member has a listed peer in the swarm, and one with the whole torrent.
func (known presences) fill(sw *swarms.Swarm, state *identity.PeerState) {
	key := frame.Subject{Member: state.Member, Hash: sw.Hash}
	found, ok := known[key]
	if !ok {
		for p := range sw.ListedPeers(state.Member) {
			found = presence{true, found.seeding || p.Role == swarms.RoleSeeder && p.Flags&swarms.FlagPartial == 0}
		}
		if newest := sw.NewestOf(state.Member); newest != swarms.NoPeer && sw.At(newest).Older != swarms.NoPeer {
			known[key] = found
		}
	}
	state.MemberActive, state.MemberSeeding = found.active, found.seeding
}
