package swarms

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/neighbours"
	"github.com/lanternhold/lanternhold/internal/core/slots"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// indexedFrom is the number of records from which a swarm indexes them by
// member. Most swarms are smaller, and a scan is both quicker and free.
const indexedFrom = 17

// Totals is all that outlasts a swarm's peers and windows.
type Totals struct {
	Snatches int64
	SeededMs int64 // as far as it has gone to the outbox
}

// CodeTotals codes them.
func (t *Totals) CodeTotals(c *codec.Coder) {
	codec.Int(c, &t.Snatches)
	codec.Int(c, &t.SeededMs)
}

// facts are the numbers of a swarm that an idle announce seldom changes.
type facts struct {
	Size, PieceLength int64
	Totals
	FirstAtMs int64
	// LeechedAtMs is when a leecher last finished or stopped.
	LeechedAtMs int64
	// ImportedAtMs is when a peer was last imported, from level 3.
	ImportedAtMs int64
	// SiteID is that of the latest announce, likewise.
	SiteID uint64
	// NewLeechers and Watches count those that ever came, for the witnesses' coverage.
	NewLeechers, Watches int64
}

// codeFacts is for a body. Those that are often zero follow only if any is not.
func (f *facts) codeFacts(c *codec.Coder) {
	codec.Int(c, &f.Size)
	codec.Int(c, &f.PieceLength)
	codec.Int(c, &f.FirstAtMs)
	codec.Uint(c, &f.SiteID)
	f.CodeTotals(c)
	rare := f.LeechedAtMs|f.ImportedAtMs|f.NewLeechers|f.Watches != 0
	if codec.Bool(c, &rare); !rare {
		f.LeechedAtMs, f.ImportedAtMs, f.NewLeechers, f.Watches = 0, 0, 0, 0
		return
	}
	for _, n := range [...]*int64{&f.LeechedAtMs, &f.ImportedAtMs, &f.NewLeechers, &f.Watches} {
		codec.Int(c, n)
	}
}

// Swarm is one torrent's peers. Its arrays hold no pointers. Most swarms
// exist in this form only during a call; see open.go.
type Swarm struct {
	Hash        model.InfoHash
	sweptAtMs   int64
	ChangedAtMs int64 // of its counts, or any of its records
	Rate        rate
	facts

	// unread has a bit for each of peers that is still only in body.
	unread uint64
	peers  []Peer            // oldest first; only Compact moves them
	lists  [RoleGone][]int32 // the leechers and the seeders, in no order
	wide   []Endpoints       // of the peers with FlagWide, unless body has them
	// partialSeeds counts those with FlagPartial.
	partialSeeds int64
	// index has each member's newest record, unless the swarm is small or packed.
	index slots.Table
	// asked is the member of the last search, since an announce asks for its own five times. askedEnd is one more than the result.
	asked     model.MemberID
	askedEnd  int32
	addresses *addressIndex // nil until a trial or a report needs it
	contacts  *contacts     // nil until a peer list needs them

	Buffer      *window.Buffer               // nil until something is claimed or witnessed
	Storm       *neighbours.Graph            // or nil
	Forgotten   map[model.MemberID]forgotten // or nil
	Held        map[PeerKey]HeldBytes        // nil, but at feature level 3
	Watched     bool
	HasCanaries bool
	// touched says that it is in packer.touched, and staysOpen that it has outlasted a call, so that its row has no body.
	touched, staysOpen bool
	// keepsContacts follows staysOpen, but for the twin that tests compare a shard with.
	keepsContacts bool
	// misfits says that it did not fit a body, which is tried again after its next sweep.
	misfits bool
	// bufferIsAside says that it has a buffer, although Buffer is nil until takeBuffer.
	bufferIsAside bool
	// mayRecycle says that it is packed, and was opened for an announce or a sweep. recycles says that nothing else has seen its Buffer.
	mayRecycle, recycles bool
	// borrows says that its accounts are still in a snapshot; see packer.accounts.
	borrows     bool
	row         rowID
	snapshotted *swarmSnapshot // while a snapshot still needs the swarm as it was
	// These repeat its entry in a schedule, which spares an announce reading that.
	stage       stage
	pendingAtMs int64

	// The rest is for a packed swarm, until it is unpacked. Its body has bodyFacts, and ends in bufferBytes of its buffer.
	body        body
	store       *Store
	bufferBytes int
	bodyFacts   facts
}

// NewestOf returns the head of the chain of a member's records, or NoPeer.
func (sw *Swarm) NewestOf(member model.MemberID) int32 {
	if member != sw.asked {
		sw.asked, sw.askedEnd = member, 1+sw.searchNewest(member)
	}
	return sw.askedEnd - 1
}

func (sw *Swarm) searchNewest(member model.MemberID) int32 {
	if sw.body.bytes != nil {
		return sw.body.newestBefore(sw.body.records, member)
	}
	if sw.index.Cap() > 0 {
		newest, _ := sw.slotOf(member)
		return newest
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
			for i := range sw.End() {
				if p := sw.At(i); p.Listed() && !yield(p) {
					return
				}
			}
			return
		}
		for i := sw.NewestOf(member); i != NoPeer; i = sw.At(i).Older {
			if p := sw.At(i); p.Listed() && !yield(p) {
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
				if !yield(sw.At(i)) {
					break
				}
			}
			return
		}
		for i := range sw.End() {
			if sw.roleAt(i) == RoleLeecher && !yield(sw.At(i)) {
				return
			}
		}
	}
}

// slotOf searches the index for a member.
func (sw *Swarm) slotOf(member model.MemberID) (newest int32, at slots.Slot) {
	i, at := sw.index.Find(model.Mix(uint64(member)), func(i int) bool { return sw.peers[i].Member == member })
	return int32(i), at
}

// Add appends an unlisted record.
func (sw *Swarm) Add(p *Peer) int32 {
	n := len(sw.peers)
	if p.Older = sw.NewestOf(p.Member); !sw.addToBody(p) {
		sw.unpack()
	}
	sw.contacts.forget(p)
	if n == cap(sw.peers) {
		sw.peers = append(slices.Grow([]Peer(nil), n+spareRecords(n)+1), sw.peers...)
	}
	sw.peers, sw.asked, sw.askedEnd = append(sw.peers, *p), 0, 0
	switch {
	case sw.index.Cap() == 0 && (len(sw.peers) < indexedFrom || !sw.staysOpen && len(sw.peers) <= packedRecordsMax):
	case len(sw.peers) > sw.index.Cap():
		sw.reindex()
	default:
		_, at := sw.slotOf(p.Member)
		sw.index.Set(at, model.Mix(uint64(p.Member)), n)
	}
	return int32(n)
}

// spareRecords is the room that a swarm of so many grows by. A sixteenth, where append would double, bounds the waste.
// A storm gets more, since each copy holds up its shard for milliseconds.
func spareRecords(records int) int {
	const stormRecordsMin = 16384
	if records >= stormRecordsMin {
		return records / 2
	}
	return records / 16
}

// reindex chains each member's records, and makes an index with room for half as many again, if the swarm will keep one.
func (sw *Swarm) reindex() {
	if len(sw.peers) < indexedFrom || !sw.staysOpen && len(sw.peers) <= packedRecordsMax {
		sw.index = slots.Table{}
		for i := range sw.peers {
			older := i - 1
			for older >= 0 && sw.peers[older].Member != sw.peers[i].Member {
				older--
			}
			sw.peers[i].Older = int32(older)
		}
		return
	}
	sw.index = slots.New(len(sw.peers) * 3 / 2)
	for i := range sw.peers {
		p := &sw.peers[i]
		older, at := sw.slotOf(p.Member)
		p.Older = older
		sw.index.Set(at, model.Mix(uint64(p.Member)), i)
	}
}

// SetRole moves a record between the lists.
func (sw *Swarm) SetRole(i int32, to Role) {
	if sw.At(i).Role == to {
		return
	}
	p := sw.Edit(i)
	if sw.contacts.forget(p); p.Listed() {
		list := sw.lists[p.Role]
		sw.contacts.forgetPlace(p.Role, int32(len(list)-1))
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
		if list := sw.lists[r]; sizes[r] > cap(list) || cap(list) > 2*packedRecordsMax {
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
	if sw.takeBuffer(); sw.Buffer == nil {
		sw.Buffer = sw.newBuffer()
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
	sw.contacts.forget(old)
	p.Older, p.address, p.Flags = old.Older, old.address, p.Flags|old.Flags&FlagWide
	*old = *p
}

// At returns a record, for reading. It is valid until the next is added.
func (sw *Swarm) At(i int32) *Peer {
	if sw.unread != 0 {
		sw.readRecord(i)
	}
	return &sw.peers[i]
}

// roleAt returns a record's role without reading the rest.
func (sw *Swarm) roleAt(i int32) Role {
	if sw.isUnread(i) {
		return sw.body.key(int(i)).role()
	}
	return sw.peers[i].Role
}

// MemberAt does the same for its member.
func (sw *Swarm) MemberAt(i int32) model.MemberID {
	if sw.isUnread(i) {
		return sw.body.key(int(i)).member()
	}
	return sw.peers[i].Member
}

func (sw *Swarm) isUnread(i int32) bool { return sw.unread>>uint32(i)&1 != 0 }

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
		if sw.At(int32(i)).Claim != 0 {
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

// Spares yields the member of each record that is not its member's first.
func (sw *Swarm) Spares() iter.Seq[model.MemberID] {
	return func(yield func(model.MemberID) bool) {
		if sw.body.bytes != nil && !sw.store.table.row(sw.row).is(rowHasSpares) {
			return
		}
		for i := range sw.End() {
			if p := sw.At(i); p.Older != NoPeer && !yield(p.Member) {
				return
			}
		}
	}
}
