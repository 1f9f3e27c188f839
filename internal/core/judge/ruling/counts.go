package ruling

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Key is a short name for a swarm, a counterparty or a meeting. Two that collide
// count as one, which only ever loses evidence.
type Key uint16

// KeyOf returns the key of a swarm or, with a salt, of something in it.
func KeyOf(hash model.InfoHash, salt uint64) Key {
	mixed := model.Mix(salt)
	for _, at := range []int{0, 8, 12} {
		mixed = model.Mix(mixed ^ binary.LittleEndian.Uint64(hash[at:]))
	}
	return Key(mixed)
}

// Keys remembers the latest keysMax keys.
type Keys []Key

const keysMax = 64

// Code implements codec.Value.
func (k *Keys) Code(c *codec.Coder) { codec.SliceOf(c, (*[]Key)(k), codec.Uint[Key]) }

// Add reports whether the key is new.
func (k *Keys) Add(newest Key) bool {
	if slices.Contains(*k, newest) {
		return false
	}
	*k = append(slices.Clip((*k)[max(0, len(*k)+1-keysMax):]), newest)
	return true
}

// count is in how many swarms another member turned up.
type count struct {
	member model.MemberID
	swarms int64
	latest Key
}

func (n *count) Code(c *codec.Coder) {
	n.member.Code(c)
	codec.Int(c, &n.swarms)
	codec.Uint(c, &n.latest)
}

// Counts keeps the members that turn up most often, in little room. When it is
// full a newcomer takes the place of one of the rarest. That one is chosen by a hash, so
// members cannot take turns to push each other out.
type Counts []count

const countsMax = 24

// Code implements codec.Value.
func (n *Counts) Code(c *codec.Coder) { codec.Slice(c, (*[]count)(n)) }

// Add returns the member's count, with this swarm.
func (n *Counts) Add(member model.MemberID, swarm Key) int64 {
	i := slices.IndexFunc(*n, func(known count) bool { return known.member == member })
	if i >= 0 && (*n)[i].latest == swarm {
		return (*n)[i].swarms
	}
	next := count{member, 1, swarm}
	if i >= 0 {
		next.swarms += (*n)[i].swarms
	} else if len(*n) >= countsMax {
		i = 0
		for j, known := range *n {
			if cmp.Or(cmp.Compare(known.swarms, (*n)[i].swarms), cmp.Compare(model.Mix(uint64(known.member)), model.Mix(uint64((*n)[i].member)))) < 0 {
				i = j
			}
		}
	}
	kept := slices.Clone(*n)
	if i >= 0 {
		kept = slices.Delete(kept, i, i+1)
	}
	kept = append(kept, next)
	*n = kept
	return next.swarms
}
