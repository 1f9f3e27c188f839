package account

import (
	"encoding/binary"

	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A site may register the two hashes of a hybrid without saying that they are one torrent. libtorrent announces both with the
// same peer id and counters, and keeps one tracker id for the two. So its ids end in a mark of their client and their torrent,
// and an announce counts only in the swarm whose id it echoes. The other swarm issues none, unless the first has stopped answering.

// takeOverMs is chosen. It outlasts a shard's outage, after which the first swarm counts all that it has missed.
// If that torrent is deleted instead, it counts its refused announces meanwhile.
const takeOverMs = model.DayMs

// idMark has two bytes for the client, and two for the torrent.
type idMark [4]byte

func markOf(a *model.Announce) (mark idMark) {
	binary.LittleEndian.PutUint16(mark[:], uint16(model.Mix(model.Mix(uint64(a.Member))+binary.LittleEndian.Uint64(a.PeerID[12:]))))
	binary.LittleEndian.PutUint16(mark[2:], uint16(model.Mix(binary.LittleEndian.Uint64(a.InfoHash[:]))))
	return mark
}

// UnmarkEcho takes the mark off a's tracker id. It returns when that was issued if another swarm did so, and otherwise zero.
func (s *Teller) UnmarkEcho(a *model.Announce) (otherSwarmAtMs int64) {
	echo := a.Echo.Bytes()
	end := len(echo) - len(idMark{})
	if end <= 0 || !proof.IsLibtorrent(&a.PeerID) {
		return 0
	}
	mark, own := idMark(echo[end:]), markOf(a)
	if [2]byte(mark[:]) != [2]byte(own[:]) {
		return 0
	}
	if mark != own {
		if otherSwarmAtMs, _ = proof.Peek(new(model.ReceiptOf(echo[:end]))); otherSwarmAtMs == 0 {
			return 0 // it is from before ids had marks
		}
	}
	a.Echo.Shorten(end)
	return min(otherSwarmAtMs, s.Clock.NowMs)
}

// TakesTurns reports whether the directory has paired a's hash, so that one account serves both.
func (k *Account) TakesTurns(a *model.Announce) bool {
	return a.Authorization.TurnAtMs != 0 || k.Turn != Turn{}
}

// MakeTrackerID turns a receipt into the id for the reply to a. otherSwarmAtMs is its sender's.
func (s *Teller) MakeTrackerID(a *model.Announce, receipt *model.Receipt, otherSwarmAtMs int64) {
	if otherSwarmAtMs != 0 && otherSwarmAtMs >= s.Clock.Ago(takeOverMs) {
		*receipt = model.Receipt{}
	} else if !receipt.Empty() && proof.IsLibtorrent(&a.PeerID) {
		mark := markOf(a)
		receipt.Extend(mark[:])
	}
}

// LeaveToOtherSwarm moves the count on without paying it, and does the same for what a has yet to prove.
func (t *Tally) LeaveToOtherSwarm(k *Account) {
	k.Elsewhere.bytes, k.FirstRise = t.Pending, FirstRise{}
	t.from = SumOf(t.from, proof.Pair{Up: t.Uploaded, Down: t.Downloaded})
	t.Uploaded, t.Downloaded, t.Pending, t.Snatch = 0, 0, proof.Pair{}, false
}
