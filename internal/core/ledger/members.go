package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// GetMember returns a member's account. The ledger does not know who exists, so
// a stranger's is empty.
var GetMember = fsm.Query(2, func(s *Shard, member *model.MemberID) (Account, error) {
	return s.accounts.get(*member), nil
})

// StatsRequest says from when convictions count as recent.
type StatsRequest struct{ SinceMs int64 }

// Code implements codec.Value.
func (r *StatsRequest) Code(c *codec.Coder) { codec.Int(c, &r.SinceMs) }

// Stats describes a shard.
type Stats struct {
	Members           int64
	Suspects          int64
	Convicted         int64
	RecentConvictions int64
	Verdicts          uint64
	PolicyRevision    uint64
	// Voiding is set until every revoked machine's evidence is void.
	Voiding bool
	Tallies judge.Tallies
}

// Code implements codec.Value.
func (t *Stats) Code(c *codec.Coder) {
	codec.Int(c, &t.Members)
	codec.Int(c, &t.Suspects)
	codec.Int(c, &t.Convicted)
	codec.Int(c, &t.RecentConvictions)
	codec.Uint(c, &t.Verdicts)
	codec.Uint(c, &t.PolicyRevision)
	codec.Bool(c, &t.Voiding)
	t.Tallies.Code(c)
}

// ReadStats describes the shard.
var ReadStats = fsm.Query(9, func(s *Shard, r *StatsRequest) (Stats, error) {
	stats := Stats{
		Members: int64(len(s.accounts.rows)), Verdicts: s.verdicts, PolicyRevision: s.policy().Revision,
		Voiding: len(s.sweep.voiding) > 0, Tallies: s.tallies,
	}
	for i := range s.accounts.rows {
		switch row := &s.accounts.rows[i]; row.standing {
		case judge.Suspect:
			if new(s.accounts.at(row)).ShownStanding() == judge.Suspect {
				stats.Suspects++
			}
		case judge.Convicted:
			stats.Convicted++
			if s.accounts.at(row).ConvictedAtMs > r.SinceMs {
				stats.RecentConvictions++
			}
		case judge.Good:
		}
	}
	return stats, nil
})

// Count is a number of things.
type Count uint64

// Code implements codec.Value.
func (n *Count) Code(c *codec.Coder) { codec.Uint(c, n) }

// CountConvictions rises with every conviction. Unlike ReadStats, it is cheap enough to poll.
var CountConvictions = fsm.Query(14, func(s *Shard, _ *codec.Empty) (Count, error) { return Count(s.convictions), nil })
