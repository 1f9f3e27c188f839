package torrent

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ReadSpend returns what witnesses have spent. Its request and reply are those of feature
// level 1's survey with nothing to look for, so that nodes of either level can ask and answer.
var ReadSpend = fsm.Query(8, func(s *Shard, _ *SpendRequest) (SpendReply, error) {
	hosts, err := s.witnessHosts(nil)
	return SpendReply{s.traffic.Spend, hosts}, err
})

// SpendRequest is ReadSpend's request.
type SpendRequest struct{}

// Code implements codec.Value.
func (*SpendRequest) Code(c *codec.Coder) {
	codec.Slice(c, new([]model.MemberID))
	codec.Int(c, new(int))
	codec.Uint(c, new(uint64))
	codec.Int(c, new(int64(math.MaxInt64)))
	codec.Slice(c, new([]model.InfoHash))
}

// SpendReply is ReadSpend's reply.
type SpendReply struct {
	Spend Spend
	Hosts HostsWork
}

// Code implements codec.Value.
func (r *SpendReply) Code(c *codec.Coder) {
	r.Spend.Code(c)
	r.Hosts.Code(c)
	codec.Fixed(c, make([]byte, 3)) // three empty lists
}
