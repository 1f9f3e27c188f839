package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Counting assumes that an announce arrives within a grace, which at short intervals is less than an
// election. Lateness can mislead it only through an announce that has overtaken the late one. If
// there is none, the history is that of a client that sent the same announce later.

// AnnounceOverdue applies an announce that a node has held for longer than the grace, unless another
// may have overtaken it. Its reply is an announce's.
var AnnounceOverdue = fsm.Command(190, (*Shard).announceOverdue).Since(model.Level3)

// OverdueAnnounce is an announce that is at most AgeMs old when it is stamped.
type OverdueAnnounce struct {
	AgeMs    int64
	Announce model.Announce
}

// Code implements codec.Value.
func (o *OverdueAnnounce) Code(c *codec.Coder) {
	codec.Int(c, &o.AgeMs)
	o.Announce.Code(c)
}

func (s *Shard) announceOverdue(_ fsm.Stamp, o *OverdueAnnounce) (reply model.AnnounceReply, _ error) {
	if (level3{s}).mayBeOvertaken(&o.Announce, o.AgeMs) {
		return reply, fsm.ErrUnavailable
	}
	err := DecodeAnnounceReply(s.applyAnnounce(codec.Encode(&o.Announce), true), &reply)
	return reply, err
}
