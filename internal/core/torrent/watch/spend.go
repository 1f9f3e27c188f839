package watch

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ReadSpend implements the operation of that name.
func (s *Watch) ReadSpend(_ *SpendRequest) (SpendReply, error) {
	hosts, err := s.WitnessHosts(nil)
	return SpendReply{s.traffic.Spend, hosts}, err
}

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
