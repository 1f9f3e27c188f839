// Package watchman decides what the tracker does about members and witness machines without being asked: it pauses
// convictions on a spike, bans where that is automatic, keeps the directory's copies of standings current, and flags machines.
//
// Each part compares states, so one that is cut short or runs twice does no harm.
package watchman

import (
	"errors"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Actions are the writes that staff can make too. Each goes into the audit log as the system's.
type Actions interface {
	PauseConvictions(why string) error
	Ban(model.MemberID) error
	// FlagHost takes the flag away if the reason is empty.
	FlagHost(host model.HostID, reason string) error
	// RefreshStanding replaces the directory's copy with what the member's shard says.
	RefreshStanding(member model.MemberID, copied directory.Standing) error
}

// Watchman is what that work needs of a node.
type Watchman struct {
	Caller    fsm.Caller
	Directory *directory.Directory
	Layout    fsm.ShardMap
	NowMs     func() int64
	Actions   Actions
	Counts    Counts
}

// Round does all of it once.
func (w *Watchman) Round() error {
	copies := w.Directory.Standings()
	// Listing comes before the switch, so that it has counted everyone who could be banned.
	shards, flagged, err := w.ruled()
	if err != nil {
		return err
	}
	// A member of a shard that is down is not in good standing for being missing from the list.
	maps.DeleteFunc(copies, func(id model.MemberID, _ directory.Standing) bool {
		return shards[w.Layout.MemberGroup(id).Index()] == nil
	})
	if err := w.countEarlierConvictions(flagged); err != nil {
		return err
	}
	tallies, partial, err := w.pauseOnSpike()
	if err != nil {
		return err
	}
	err = w.syncStandings(copies, flagged)
	if partial {
		return err // part of the tallies would flag and unflag machines wrongly
	}
	return errors.Join(err, w.flagHosts(tallies))
}

// ruled lists the members that are convicted, banned or referred, by shard and together. A shard that is down has nil.
func (w *Watchman) ruled() (shards []*[]ledger.Summary, all []ledger.Summary, err error) {
	shards, _, err = fanout.Serving(w.Layout.MemberGroups(), func(group fsm.Group) ([]ledger.Summary, error) {
		return ledger.Ruled(w.Caller, group, new(w.Directory.Policy()).FeatureLevel())
	})
	return shards, slices.Concat(fanout.Present(shards)...), err
}
