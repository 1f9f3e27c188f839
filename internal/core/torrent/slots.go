package torrent

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/identity"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// ReadLeeching says how many of a member's download slots this shard fills. A torrent takes one, however many
// of the member's leechers are listed on it.
var ReadLeeching = fsm.Query(141, (*Shard).readLeeching).Since(model.Level2)

// LeechingRequest names a member and the torrent that it wants to download.
type LeechingRequest struct {
	Member   model.MemberID
	InfoHash model.InfoHash
}

// Code implements codec.Value.
func (r *LeechingRequest) Code(c *codec.Coder) {
	r.Member.Code(c)
	r.InfoHash.Code(c)
}

// Leeching is ReadLeeching's reply.
type Leeching struct {
	Torrents int64
	// Already is whether one of them is the torrent that was named.
	Already bool
}

// Code implements codec.Value.
func (l *Leeching) Code(c *codec.Coder) {
	codec.Int(c, &l.Torrents)
	codec.Bool(c, &l.Already)
}

func (s *Shard) readLeeching(r *LeechingRequest) (Leeching, error) {
	sw := s.swarms.Find(r.InfoHash)
	return Leeching{Torrents: int64(s.registry.Downloads[r.Member]), Already: sw != nil && sw.LeecherOf(r.Member) != swarms.NoPeer}, nil
}

// A member's downloads lie in many shards, so two that start together could each find the last slot
// free. Each therefore joins a queue in one shard before it counts, and leaves it once it is listed or
// refused. A start that came first is then either in the queue or in the count.

// Reservation is one announce's place in its member's queue.
type Reservation struct {
	Member model.MemberID
	ID     uint64
}

// Code implements codec.Value.
func (r *Reservation) Code(c *codec.Coder) {
	r.Member.Code(c)
	codec.Uint(c, &r.ID)
}

type reservation struct {
	Reservation
	atMs int64
}

func (r *reservation) Code(c *codec.Coder) {
	r.Reservation.Code(c)
	codec.Int(c, &r.atMs)
}

// Queued is ReserveSlot's reply.
type Queued struct {
	// Ahead counts the member's earlier reservations.
	Ahead int64
}

// Code implements codec.Value.
func (q *Queued) Code(c *codec.Coder) { codec.Int(c, &q.Ahead) }

// ReserveSlot makes a reservation, or renews it in its place.
var ReserveSlot = fsm.Command(221, func(s *Shard, _ fsm.Stamp, r *Reservation) (queued Queued, _ error) {
	s.reservations = slices.DeleteFunc(s.reservations, func(old reservation) bool { return old.atMs < s.frame.Clock.NowMs-identity.ReservationMs })
	for i := range s.reservations {
		if other := &s.reservations[i]; other.Reservation == *r {
			other.atMs = s.frame.Clock.NowMs
			return queued, nil
		} else if other.Member == r.Member {
			queued.Ahead++
		}
	}
	s.reservations = append(s.reservations, reservation{*r, s.frame.Clock.NowMs})
	return queued, nil
}).Since(model.Level3)

// ReleaseSlot ends a reservation.
var ReleaseSlot = fsm.Command(222, func(s *Shard, _ fsm.Stamp, r *Reservation) (codec.Empty, error) {
	s.reservations = slices.DeleteFunc(s.reservations, func(old reservation) bool { return old.Reservation == *r })
	return codec.Empty{}, nil
}).Since(model.Level3)
