package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/sharing"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/yield"
)

// A census reads at most 100,000 peers a second, and then rests so that it averages 4,000. So it costs
// a large site no more than a small one, and one of 25 million peers gets a census every two hours.
const (
	censusPausePerPeer = 10 * time.Microsecond
	censusRestPerPeer  = 240 * time.Microsecond
	censusRestMax      = 30 * time.Second // apart from that
)

// Census looks for shared passkeys and addresses among the live peers, and raises concerns for them.
// It keeps no address from one round to the next. The zero value is ready.
type Census struct {
	// together says since when each member has been found in a group.
	together map[model.MemberID]int64
}

// RunCensus takes one census after another, while this node leads the directory and until ctx ends.
func (s *Service) RunCensus(ctx context.Context) {
	var census Census
	for peers := 0; ; {
		interval := time.Duration(s.Directory.Policy().IntervalMs) * time.Millisecond
		if !sleep.For(ctx, min(interval/2, censusRestMax)+time.Duration(peers)*censusRestPerPeer) {
			return
		}
		if peers = 0; !s.Cluster.Leads(fsm.Directory) {
			census = Census{}
			continue
		}
		_ = s.Upkeep.Steps.Run(fsm.Directory, "census of peers", func() error { // the log and the status have it
			return census.Take(s, func(read int) bool {
				peers += read
				return sleep.For(ctx, time.Duration(read)*censusPausePerPeer)
			})
		})
	}
}

// Take takes one census. After each page it calls pause with the peers read, and gives up if that returns false.
func (c *Census) Take(s *Service, pause func(read int) bool) error {
	if !s.keepsConcerns() || s.Directory.Settings().MovingIn {
		return nil
	}
	seen, err := fsm.Steady(s.Layout, func() (sharing.Census, error) { return s.sightPeers(pause) })
	if err != nil {
		return err
	}
	turn := yield.Turn{Work: yield.Bulk}
	seen.Pause = turn.Pause
	turn.Begin()
	passkeys, groups := seen.Findings()
	turn.End()
	found, err := c.lasting(s, groups)
	for _, p := range passkeys {
		found = append(found, ledger.Concern{Member: p.Member, Kind: ledger.ConcernSharedPasskey, Amount: int64(p.Networks)})
	}
	return errors.Join(err, s.raise(found))
}

func (s *Service) sightPeers(pause func(read int) bool) (seen sharing.Census, _ error) {
	turn := yield.Turn{Work: yield.Bulk}
	for _, shard := range s.Layout.TorrentGroups() {
		for next := new(torrent.ScanCursor); next != nil; {
			page, err := torrent.ListSightings.Call(s.Cluster, shard, next)
			if err != nil || !pause(len(page.Sightings)) {
				return seen, cmp.Or(err, fsm.ErrUnavailable)
			}
			turn.Do(func() {
				for _, sighting := range page.Sightings {
					seen.Add(sighting)
					turn.Pause()
				}
			})
			next = page.Next
		}
	}
	return seen, nil
}

// lasting returns the concerns for the groups that have stood for an interval. Until then the rest of a seedbox may be yet to announce.
func (c *Census) lasting(s *Service, groups []sharing.Group) (found []ledger.Concern, _ error) {
	nowMs, waitMs, before := s.NowMs(), new(s.Directory.Policy()).LongestIntervalMs(), c.together
	c.together = map[model.MemberID]int64{}
	for _, group := range groups {
		for _, id := range group.Members {
			c.together[id] = cmp.Or(before[id], nowMs)
		}
	}
	for _, group := range groups {
		if slices.ContainsFunc(group.Members, func(id model.MemberID) bool { return nowMs-c.together[id] < waitMs }) {
			continue
		}
		switch hosted, err := s.isHosted(group); {
		case err != nil:
			return found, err
		case hosted:
			continue
		}
		for i, id := range group.Members {
			others := slices.Concat(group.Members[i+1:], group.Members[:i])
			found = append(found, ledger.Concern{
				Member: id, Kind: ledger.ConcernSharedAddress, Amount: int64(len(group.Members)), Others: others[:min(len(others), ledger.ConcernOthersMax)],
			})
		}
	}
	return found, nil
}

// isHosted reports whether a group has separate clients, and a member that the site knows only at other addresses.
// Those are its home, so this one is a seedbox or a VPN.
func (s *Service) isHosted(group sharing.Group) (bool, error) {
	for i := 0; i < len(group.Members) && !group.OneClient; i++ {
		if known, err := s.addresses(group.Members[i]); err != nil || known.Confirmed > 0 && !known.InUseConfirmed {
			return true, err
		}
	}
	return false, nil
}

func (s *Service) raise(found []ledger.Concern) (err error) {
	byShard := fanout.ByGroup[ledger.Concern]{}
	for _, concern := range found {
		byShard.Add(s.Layout.MemberGroup(concern.Member), concern)
	}
	for shard, concerns := range byShard {
		for page := range slices.Chunk(concerns, ledger.PageRowsMax) {
			_, failure := ledger.RaiseConcerns.Call(s.Cluster, shard, new(ledger.Concerns(page)))
			err = cmp.Or(err, failure)
		}
	}
	return err
}
