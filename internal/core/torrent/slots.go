package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ReadLeeching says how many of a member's download slots this shard fills. Each listed leecher takes one.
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
	Leechers int64
	// Already is whether one of them is on the torrent that was named.
	Already bool
}

// Code implements codec.Value.
func (l *Leeching) Code(c *codec.Coder) {
	codec.Int(c, &l.Leechers)
	codec.Bool(c, &l.Already)
}

func (s *Shard) readLeeching(r *LeechingRequest) (Leeching, error) {
	reply := Leeching{Leechers: int64(s.leechers[r.Member])}
	if sw := s.swarms[r.InfoHash]; sw != nil && reply.Leechers > 0 {
		for p := range sw.listedPeers(r.Member) {
			reply.Already = reply.Already || p.role == roleLeecher
		}
	}
	return reply, nil
}

// countLeecher adds p to its member's count, sign times, if it is a leecher.
func (s *Shard) countLeecher(p *peer, sign int32) {
	if p.role != roleLeecher {
		return
	}
	s.leechers[p.member] += sign
	if s.leechers[p.member] == 0 {
		delete(s.leechers, p.member)
	}
}
