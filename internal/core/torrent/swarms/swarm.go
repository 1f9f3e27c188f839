package swarms

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/neighbours"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// indexedFrom is the number of records from which a swarm indexes them by
// member. Most swarms are smaller, and a scan is both quicker and free.
const indexedFrom = packedRecordsMax + 1

// Totals is all that outlasts a swarm's peers and windows.
type Totals struct {
	Snatches int64
	SeededMs int64 // as far as it has gone to the outbox
}

// Code implements codec.Value.
func (t *Totals) Code(c *codec.Coder) {
	codec.Int(c, &t.Snatches)
	codec.Int(c, &t.SeededMs)
}

// Swarm is one torrent's peers. Its arrays hold no pointers. Most swarms
// exist in this form only during a call; see packed.go.
type Swarm struct {
	Hash              model.InfoHash
	Size, PieceLength int64
	Totals
	FirstAtMs   int64
	sweptAtMs   int64
	ChangedAtMs int64 // of its counts, or any of its records
	Rate        rate
	// LeechedAtMs is when a leecher last finished or stopped.
	LeechedAtMs int64
	// ImportedAtMs is when a peer was last imported, from level 3.
	ImportedAtMs int64
	// SiteID is that of the latest announce, likewise.
	SiteID uint64
	// NewLeechers and Watches count those that ever came, for the witnesses' coverage.
	NewLeechers, Watches int64

	peers []Peer            // oldest first; only compact moves them
	lists [RoleGone][]int32 // the leechers and the seeders, in no order
	wide  []Endpoints       // of the peers with FlagWide
	// partialSeeds counts those with FlagPartial.
	partialSeeds int64
	// index is an open-addressed table of each member's newest record, or nil while
	// the swarm is small. A map would take four times the memory.
	index     []int32
	addresses *addressIndex // nil until a trial or a report needs it
	contacts  *contacts     // nil unless the swarm is crowded

	Buffer      *window.Buffer               // nil until something is claimed or witnessed
	Storm       *neighbours.Graph            // or nil
	Forgotten   map[model.MemberID]forgotten // or nil
	Held        map[PeerKey]HeldBytes        // nil, but at feature level 3
	Watched     bool
	HasCanaries bool
	// touched says that it is in packer.touched, and staysUnpacked that it has outlasted a call, so that its row has no body.
	touched, staysUnpacked bool
	row                    rowNumber
	snapshotted            *swarmSnapshot // while a snapshot still needs the swarm as it was
	// These repeat its entry in a schedule, which spares an announce reading that.
	stage       stage
	pendingAtMs int64
}

// NewestOf returns the head of the chain of a member's records, or NoPeer.
func (sw *Swarm) NewestOf(member model.MemberID) int32 {
	if sw.index != nil {
		return *sw.slotOf(member)
	}
	i := len(sw.peers) - 1
	for i >= 0 && sw.peers[i].Member != member {
		i--
	}
	return int32(i)
}

// ListedPeers yields a member's listed peers, or everyone's for member zero.
func (sw *Swarm) ListedPeers(member model.MemberID) iter.Seq[*Peer] {
	return func(yield func(*Peer) bool) {
		if member == 0 {
			for i := range sw.peers {
				if sw.peers[i].Listed() && !yield(&sw.peers[i]) {
					return
				}
			}
			return
		}
		for i := sw.NewestOf(member); i != NoPeer; i = sw.peers[i].Older {
			if sw.peers[i].Listed() && !yield(&sw.peers[i]) {
				return
			}
		}
	}
}

// Leechers yields them in no order. Where they are most of a swarm it reads the records in
// their order in memory, which is many times quicker.
func (sw *Swarm) Leechers() iter.Seq[*Peer] {
	return func(yield func(*Peer) bool) {
		list := sw.lists[RoleLeecher]
		if 8*len(list) < len(sw.peers) {
			for _, i := range list {
				if !yield(&sw.peers[i]) {
					break
				}
			}
			return
		}
		for i := range sw.peers {
			if sw.peers[i].Role == RoleLeecher && !yield(&sw.peers[i]) {
				return
			}
		}
	}
}

// slotOf returns the slot of the index that holds member, or else a free one.
func (sw *Swarm) slotOf(member model.MemberID) *int32 {
	slot, _ := bits.Mul64(model.Mix(uint64(member)), uint64(len(sw.index)))
	for sw.index[slot] != NoPeer && sw.peers[sw.index[slot]].Member != member {
		slot++
		if slot == uint64(len(sw.index)) {
			slot = 0
		}
	}
	return &sw.index[slot]
}

// Add appends an unlisted record.
func (sw *Swarm) Add(p *Peer) int32 {
	n := len(sw.peers)
	p.Older = sw.NewestOf(p.Member)
	sw.contacts.forgetNewest(p)
	if n == cap(sw.peers) {
		// Growing by a sixteenth, where append would double, bounds the waste.
		sw.peers = append(slices.Grow([]Peer(nil), n+n/16+1), sw.peers...)
	}
	sw.peers = append(sw.peers, *p)
	switch {
	case len(sw.peers) < indexedFrom:
	case 3*len(sw.peers) > 2*len(sw.index):
		sw.reindex()
	default:
		*sw.slotOf(p.Member) = int32(n)
	}
	return int32(n)
}

// reindex chains each member's records. It leaves the index two fifths full, and
// add rebuilds it at two thirds.
func (sw *Swarm) reindex() {
	if len(sw.peers) < indexedFrom {
		sw.index = nil
		for i := range sw.peers {
			older := i - 1
			for older >= 0 && sw.peers[older].Member != sw.peers[i].Member {
				older--
			}
			sw.peers[i].Older = int32(older)
		}
		return
	}
	sw.index = slices.Repeat([]int32{NoPeer}, len(sw.peers)*5/2)
	for i := range sw.peers {
		slot := sw.slotOf(sw.peers[i].Member)
		sw.peers[i].Older, *slot = *slot, int32(i)
	}
}

// SetRole moves a record between the lists.
func (sw *Swarm) SetRole(i int32, to Role) {
	if sw.peers[i].Role == to {
		return
	}
	p := sw.Edit(i)
	if p.Listed() {
		list := sw.lists[p.Role]
		last := list[len(list)-1]
		list[p.Position], sw.Edit(last).Position = last, p.Position
		sw.lists[p.Role] = list[:len(list)-1]
	}
	p.Role, p.Position = to, 0
	if p.Listed() {
		p.Position = int32(len(sw.lists[to]))
		sw.lists[to] = append(sw.lists[to], i)
	}
}

// Compact removes the unlisted records that drop selects, and their aliases.
func (sw *Swarm) Compact(drop func(*Peer) bool) {
	moved := make([]int32, len(sw.peers))
	kept, before := sw.peers[:0], Swarm{wide: sw.wide}
	sw.wide, sw.addresses, sw.contacts = nil, nil, nil
	for i := range sw.peers {
		p := sw.peers[i]
		if p.Role == RoleAlias {
			p.Position = moved[p.Position]
		}
		moved[i] = NoPeer
		if p.Position != NoPeer && (p.Listed() || !drop(&p)) {
			e := before.EndpointsOf(&p)
			p.Flags &^= FlagWide
			sw.SetEndpoints(&p, e)
			moved[i] = int32(len(kept))
			kept = append(kept, p)
		}
	}
	sw.peers = kept
	if len(kept) < cap(kept)-cap(kept)/16 {
		sw.peers = append([]Peer(nil), kept...)
	}
	sw.rebuild()
}

// rebuild derives the lists and the index from the records, and reports whether
// those are consistent.
func (sw *Swarm) rebuild() bool {
	var sizes [RoleAlias + 1]int
	for i := range sw.peers {
		if p := &sw.peers[i]; p.Role > RoleAlias || p.Flags&FlagWide != 0 && binary.LittleEndian.Uint32(p.address[:]) >= uint32(len(sw.wide)) {
			return false
		}
		sizes[sw.peers[i].Role]++
	}
	for r := range sw.lists {
		if list := sw.lists[r]; sizes[r] > cap(list) || cap(list) > packedRecordsMax {
			sw.lists[r] = make([]int32, sizes[r])
		}
		sw.lists[r] = sw.lists[r][:sizes[r]]
		for i := range sw.lists[r] {
			sw.lists[r][i] = NoPeer
		}
	}
	sw.partialSeeds = 0
	for i := range sw.peers {
		switch p := &sw.peers[i]; {
		case p.Listed():
			if p.Flags&FlagPartial != 0 {
				sw.partialSeeds++
			}
			list := sw.lists[p.Role]
			if uint(p.Position) >= uint(len(list)) || list[p.Position] != NoPeer {
				return false
			}
			list[p.Position] = int32(i)
		case p.Role == RoleAlias && (uint(p.Position) >= uint(i) || sw.peers[p.Position].Role == RoleAlias):
			return false
		}
	}
	sw.reindex()
	return true
}

// OpenBuffer returns the buffer, which it makes if need be.
func (sw *Swarm) OpenBuffer() *window.Buffer {
	if sw.Buffer == nil {
		sw.Buffer = new(window.Buffer)
	}
	return sw.Buffer
}

// ListedCount counts the leechers and the seeders.
func (sw *Swarm) ListedCount() int64 {
	return int64(len(sw.lists[RoleLeecher]) + len(sw.lists[RoleSeeder]))
}

// Counts returns the swarm's size, witnesses apart.
func (sw *Swarm) Counts() model.Counts {
	return model.Counts{
		Seeders: int64(len(sw.lists[RoleSeeder])) - sw.partialSeeds, Leechers: int64(len(sw.lists[RoleLeecher])) + sw.partialSeeds,
		PartialSeeds: sw.partialSeeds, Snatches: sw.Snatches,
	}
}

// Reuse puts the unlisted record p in the place of one of the same member, which has no account and no endpoints any more.
func (sw *Swarm) Reuse(i int32, p *Peer) {
	old := sw.Edit(i)
	p.Older, p.address, p.Flags = old.Older, old.address, p.Flags|old.Flags&FlagWide
	*old = *p
}

// At returns a record, for reading. It is valid until the next is added.
func (sw *Swarm) At(i int32) *Peer { return &sw.peers[i] }

// Len counts the records.
func (sw *Swarm) Len() int { return len(sw.peers) }

// End is one more than the index of the last record.
func (sw *Swarm) End() int32 { return int32(len(sw.peers)) }

// List returns the indexes of the leechers or the seeders, for reading.
func (sw *Swarm) List(r Role) []int32 { return sw.lists[r] }

// IsPending reports whether a window is not final.
func (sw *Swarm) IsPending() bool { return sw.stage != stageNone }

// ForgetAddresses frees the index that RecordsNear has made.
func (sw *Swarm) ForgetAddresses() { sw.addresses = nil }

// SetSiteID keeps later claims from being merged with those under an earlier id, whose credit is that id's.
func (sw *Swarm) SetSiteID(id uint64) {
	for i := 0; sw.SiteID != 0 && sw.SiteID != id && i < len(sw.peers); i++ {
		if sw.peers[i].Claim != 0 {
			sw.Edit(int32(i)).Claim = 0
		}
	}
	sw.SiteID = id
}

// SetPartial says whether the seeder p, which must come from Edit, lacks some of the torrent.
func (sw *Swarm) SetPartial(p *Peer, partial bool) {
	switch was := p.Flags&FlagPartial != 0; {
	case partial && !was:
		p.Flags, sw.partialSeeds = p.Flags|FlagPartial, sw.partialSeeds+1
	case was && !partial:
		p.Flags, sw.partialSeeds = p.Flags&^FlagPartial, sw.partialSeeds-1
	}
}

// Learn takes what the directory has said of the torrent.
func (sw *Swarm) Learn(a *model.Announce) {
	sw.Size, sw.PieceLength = cmp.Or(a.Terms.Size, sw.Size), cmp.Or(a.Terms.PieceLength, sw.PieceLength)
	sw.SetSiteID(a.Authorization.SiteID)
}
