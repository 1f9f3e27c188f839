package swarms

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Compact removes the unlisted records that drop selects, and their aliases. It gives release each of the former.
//
// Nearly every sweep of a storm removes a few. So all that names records is given their new
// indexes, which takes a fraction of the time of making it anew, and a snapshot goes on as it was.
func (sw *Swarm) Compact(drop func(*Peer) bool, release func(*Peer)) {
	sw.Preserve()
	sw.unpack()
	moved := sw.unlinkDropped(drop, release)
	sw.closeGaps(moved)
	for f := sw.snapshotted; f != nil; f = f.earlier {
		f.renumber(moved)
	}
	if n := len(sw.peers); n <= packedRecordsMax || sw.index.Cap() == 0 || sw.index.Cap() > 4*n {
		sw.addresses, sw.contacts = nil, nil
		sw.rebuild()
		return
	}
	for _, list := range sw.lists {
		for at, i := range list {
			list[at] = moved[i]
		}
	}
	sw.index.Renumber(moved)
	sw.addresses.renumber(moved)
	sw.contacts.renumber(moved)
}

// unlinkDropped takes the records that go out of their members' chains. It returns where each record will be, or NoPeer.
func (sw *Swarm) unlinkDropped(drop func(*Peer) bool, release func(*Peer)) (moved []int32) {
	moved = make([]int32, len(sw.peers))
	for i, kept := int32(0), int32(0); i < sw.End(); i++ {
		p := &sw.peers[i]
		if p.Older != NoPeer && moved[p.Older] == NoPeer {
			p.Older = sw.peers[p.Older].Older
		}
		orphaned := p.Role == RoleAlias && moved[p.Position] == NoPeer
		if !orphaned && (p.Listed() || !drop(p)) {
			moved[i], kept = kept, kept+1
			continue
		}
		if moved[i] = NoPeer; orphaned {
			sw.Edit(i)
		} else {
			release(sw.Edit(i))
		}
		switch newest, at := sw.slotOf(p.Member); {
		case newest != i:
		case p.Older != NoPeer:
			sw.index.Set(at, model.Mix(uint64(p.Member)), int(p.Older))
		default:
			sw.index.Delete(at, func(i int) uint64 { return model.Mix(uint64(sw.peers[i].Member)) })
		}
	}
	return moved
}

// closeGaps moves the records that stay, and their endpoints.
func (sw *Swarm) closeGaps(moved []int32) {
	before, kept := Swarm{wide: sw.wide}, int32(0)
	sw.wide = nil
	for i, to := range moved {
		if to == NoPeer {
			continue
		}
		p := &sw.peers[i]
		if p.Role == RoleAlias {
			sw.Edit(int32(i)).Position = moved[p.Position]
		}
		if p.Flags&FlagWide != 0 {
			e := before.EndpointsOf(p)
			sw.Edit(int32(i)).Flags &^= FlagWide
			sw.storeEndpoints(p, e)
		}
		if p.Older != NoPeer {
			p.Older = moved[p.Older]
		}
		if kept++; int(to) != i {
			sw.peers[to] = *p
		}
	}
	sw.peers, sw.asked, sw.askedEnd = sw.peers[:kept], 0, 0
	if room := cap(sw.peers); int(kept) < room-spareRecords(room) {
		sw.peers = append([]Peer(nil), sw.peers...)
	}
}

// keptBefore counts the records before one that Compact keeps.
func keptBefore(moved []int32, end int32) int32 {
	for _, to := range slices.Backward(moved[:end]) {
		if to != NoPeer {
			return to + 1
		}
	}
	return 0
}
