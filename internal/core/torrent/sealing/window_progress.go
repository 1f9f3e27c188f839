package sealing

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// ProgressRequest asks about some torrents, and about all in which a member, unless that
// is zero, has claims that wait for their window.
type ProgressRequest struct {
	Member model.MemberID
	Hashes codec.List[model.InfoHash, *model.InfoHash]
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

// ReadProgress implements the operation of that name.
func (s *Sealer) ReadProgress(r *ProgressRequest) (progresses ProgressList, _ error) {
	listed := map[*swarms.Swarm]bool{}
	add := func(sw *swarms.Swarm, asked bool) {
		if sw == nil || sw.Buffer == nil || listed[sw] {
			return
		}
		if unsealed := sw.Buffer.Unsealed(r.Member); asked || unsealed > 0 {
			listed[sw] = true
			progresses = append(progresses, WindowProgress{sw.Hash, unsealed, sw.Buffer.NextDueMs(&s.Policy), sw.Buffer.SealedThroughMs()})
		}
	}
	for _, hash := range r.Hashes {
		add(s.swarms.Find(hash), true)
	}
	if r.Member != 0 {
		s.swarms.VisitClaimedBy(r.Member, func(sw *swarms.Swarm) { add(sw, false) })
	}
	return progresses, nil
}
