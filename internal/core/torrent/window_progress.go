package torrent

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ProgressRequest asks about some torrents, and about all in which a member, unless that
// is zero, has claims that wait for their window.
type ProgressRequest struct {
	Member model.MemberID
	Hashes Hashes
}

// Code implements codec.Value.
func (r *ProgressRequest) Code(c *codec.Coder) {
	r.Member.Code(c)
	r.Hashes.Code(c)
}

// WindowProgress is how far a torrent's windows have come.
type WindowProgress struct {
	InfoHash model.InfoHash
	// Unsealed is the member's claimed upload that waits for its window.
	Unsealed int64
	// NextDueMs and SealedThroughMs are zero if there is no such window.
	NextDueMs, SealedThroughMs int64
}

// Code implements codec.Value.
func (o *WindowProgress) Code(c *codec.Coder) {
	o.InfoHash.Code(c)
	codec.Int(c, &o.Unsealed)
	codec.Int(c, &o.NextDueMs)
	codec.Int(c, &o.SealedThroughMs)
}

// ProgressList is ReadProgress' reply, in no order.
type ProgressList = codec.List[WindowProgress, *WindowProgress]

// ReadProgress tells staff when torrents are next scored.
var ReadProgress = fsm.Query(31, func(s *Shard, r *ProgressRequest) (progresses ProgressList, _ error) {
	listed := map[*swarm]bool{}
	add := func(sw *swarm, asked bool) {
		if sw == nil || sw.buffer == nil || listed[sw] {
			return
		}
		if unsealed := sw.buffer.Unsealed(r.Member); asked || unsealed > 0 {
			listed[sw] = true
			progresses = append(progresses, WindowProgress{sw.hash, unsealed, sw.buffer.NextDueMs(&s.policy), sw.buffer.SealedThroughMs()})
		}
	}
	for _, hash := range r.Hashes {
		add(s.swarm(hash), true)
	}
	if bits := memberBits(r.Member); r.Member != 0 {
		for _, stage := range []stage{stageOpen, stageSealed} {
			s.sweepQueue.at(stage).visit(math.MaxInt64, func(entry *scheduled) bool {
				if row := s.sweepQueue.row(entry.row); row.unpacked || row.members&bits == bits {
					add(s.swarmAt(entry.row), false)
				}
				return true
			})
		}
	}
	return progresses, nil
}).Since(model.Level2)
