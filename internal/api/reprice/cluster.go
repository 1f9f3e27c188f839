// Package reprice corrects members for mistaken multipliers. Package api gives it its route.
//
// A repricing compares what bytes were paid or charged with what they would have been without the blunder, and corrects
// the difference, less what earlier repricings of the period corrected. So it can be run any number of times.
// An earlier repricing of a longer period around this one is first reversed, by a correction that names that period.
// See journal/corrections.md and journal/price-revisions.md.
package reprice

import (
	"errors"
	"log/slog"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Cluster is what a repricing needs of a node.
type Cluster struct {
	Caller fsm.Caller
	// Directory is the node's copy.
	Directory *directory.Directory
	Layout    fsm.ShardMap
	NowMs     func() int64
	Logger    *slog.Logger
	// WalkHistory visits a member's steps after a place, until visit returns false.
	WalkHistory func(member model.MemberID, after ledger.Position, visit func(*ledger.StoredStep) bool) error
	// RecordedClaims returns those of a window, unless its inputs have expired. AdmitReads comes before its first call.
	RecordedClaims func(hash model.InfoHash, startMs int64) ([]evidence.Claim, error)
	AdmitReads     func() error
}

// Run makes the repricing that staff have ordered, or says what it would correct.
func (c *Cluster) Run(r *RepricingRequest, act directory.Act) (Repriced, error) {
	report, err := c.attempt(r, act)
	if errors.Is(err, errCorrectedMeanwhile) {
		_, err = c.attempt(r, act) // for those members
	}
	return report, err
}

// Finisher returns what corrects the bytes of a member shard that have come or been paid since staff's orders.
// It may run for several shards at once, and reads each window once for all of them.
func (c *Cluster) Finisher() func(shard fsm.Group) error {
	uploads := newRecordedUploads(c)
	return func(shard fsm.Group) error {
		if !c.finishesRepricings() {
			return nil
		}
		return errors.Join(c.repriceLateBytes(shard, uploads), c.finishUnfinished(shard, uploads))
	}
}
