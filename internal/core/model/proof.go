package model

import (
	"crypto/sha1"
	"encoding/binary"
	"net/netip"
	"slices"
)

// A good piece proves only as much of a torrent as it was drawn from. A draw from half of it or more
// counts as a whole proof, and any other piece is a partial proof of so many bytes.

// vouchedPerProved is derived: two copies of upload then take half of the torrent, which is a whole proof.
const vouchedPerProved = 4

// VouchedBytes returns how much of a member's upload in a storm a partial proof vouches for.
func VouchedBytes(provedBytes int64) int64 { return Scale(provedBytes, vouchedPerProved, 1) }

// ProvedGrowth is chosen. A member that passes every audit must then hold half of what it announces.
const ProvedGrowth = 2

// ProvedBytes returns how much of a member's download a piece that was drawn from so many bytes stands for.
func ProvedBytes(drawnFromBytes int64) int64 { return Scale(drawnFromBytes, ProvedGrowth, 1) }

// AllowedFast returns the pieces that libtorrent lets an address fetch while it is choked. They follow from that address
// and the info hash as in BEP 6, except that libtorrent hashes the whole address. So a member can foresee them.
func AllowedFast(hash InfoHash, pieces uint, addr netip.Addr) (allowed []uint) {
	sum := sha1.Sum(append(addr.AsSlice(), hash[:]...))
	for word := range slices.Chunk(sum[:], 4) {
		allowed = append(allowed, uint(binary.BigEndian.Uint32(word))%max(1, pieces))
	}
	return allowed
}
