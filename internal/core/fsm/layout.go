package fsm

import (
	"encoding/binary"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Kind says which state machine a group runs.
type Kind uint8

// The kinds of group.
const (
	KindRoster    Kind = iota // nodes and placement; the replication layer's own
	KindDirectory             // members, torrents, credentials and policy
	KindTorrent               // a torrent shard
	KindMember                // a member shard
)

// Group names one replicated state machine: its Kind and its index in that kind.
type Group uint32

// The groups of which there is one, and of which every node keeps a copy.
const (
	Roster    = Group(KindRoster) << 16
	Directory = Group(KindDirectory) << 16
)

// NewGroup returns the index'th group of a kind.
func NewGroup(kind Kind, index int) Group { return Group(kind)<<16 | Group(uint16(index)) }

// Kind returns the group's kind.
func (g Group) Kind() Kind { return Kind(g >> 16) }

// Index returns the group's place among those of its kind.
func (g Group) Index() int { return int(uint16(g)) }

func (g Group) String() string {
	switch g.Kind() {
	case KindRoster:
		return "roster"
	case KindDirectory:
		return "directory"
	case KindTorrent:
		return fmt.Sprintf("torrent-%d", g.Index())
	case KindMember:
		return fmt.Sprintf("member-%d", g.Index())
	}
	return fmt.Sprintf("group-%d", uint32(g))
}

// Layout is one version of the shard map.
//
// Torrents are placed by linear hashing (Litwin, 1980). Shard r holds the hashes that leave r under its
// modulus m, which begins as the founding number of shards. A split doubles m, and gives the hashes that
// then leave r+m to a new shard of that index. Shards split in the order of their indexes, so
// the number of splits says where every torrent is, and is the map's version.
type Layout struct {
	TorrentShards int `json:"torrent_shards"`
	MemberShards  int `json:"member_shards"`
	Splits        int `json:"splits,omitempty" help:"How many of the torrent shards were split off since the cluster was founded."`
}

// Code implements codec.Value for a founding layout. It leaves Splits out.
func (l *Layout) Code(c *codec.Coder) {
	codec.Int(c, &l.TorrentShards)
	codec.Int(c, &l.MemberShards)
}

// TorrentGroup returns the shard that holds a torrent.
func (l Layout) TorrentGroup(hash model.InfoHash) Group {
	// Made-up hashes often differ in a few bytes only, so all of them count.
	folded := model.Mix(binary.BigEndian.Uint64(hash[:])) + binary.BigEndian.Uint64(hash[8:])
	folded = model.Mix(folded) + uint64(binary.BigEndian.Uint32(hash[16:]))
	return l.Holder(int(model.Mix(folded) % uint64(l.Modulus())))
}

// MemberGroup returns the shard that holds a member's ledger.
func (l Layout) MemberGroup(member model.MemberID) Group {
	return NewGroup(KindMember, int(model.Mix(uint64(member))%uint64(l.MemberShards)))
}

// TorrentGroups lists the torrent shards.
func (l Layout) TorrentGroups() []Group { return groupsOf(KindTorrent, l.TorrentShards) }

// MemberGroups lists the member shards.
func (l Layout) MemberGroups() []Group { return groupsOf(KindMember, l.MemberShards) }

// Groups lists every group.
func (l Layout) Groups() []Group {
	return append(append([]Group{Roster, Directory}, l.TorrentGroups()...), l.MemberGroups()...)
}

func groupsOf(kind Kind, count int) []Group {
	groups := make([]Group, count)
	for i := range groups {
		groups[i] = NewGroup(kind, i)
	}
	return groups
}
