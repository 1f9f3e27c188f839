package torrent_test

import (
	"errors"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	briefIntervalMs = 6000 // a grace of 1 s
	electionMs      = 2000
)

func qBittorrent(event model.Event, uploaded int64) *model.Announce {
	a := seeder(1, 1)
	a.Event, a.Uploaded = event, uploaded
	copy(a.PeerID[:], "-qB4520-")
	return a
}

// overdue applies an announce that was sent just before an election.
func (r *rig) overdue(a *model.Announce) error {
	r.pass(electionMs)
	_, err := torrent.AnnounceOverdue.Call(r, group, &torrent.OverdueAnnounce{AgeMs: electionMs + 100, Announce: *a})
	return err
}

func newBriefRig(t *testing.T) *rig { return withBriefRun(newRig(t, briefIntervalMs)) }

func withBriefRun(r *rig) *rig {
	r.mustAnnounce(qBittorrent(model.EventStarted, 0))
	r.pass(briefIntervalMs)
	r.mustAnnounce(qBittorrent(model.EventNone, 100))
	r.pass(briefIntervalMs)
	return r
}

func TestAnOverdueAnnounceCountsOnce(t *testing.T) {
	for _, committedBefore := range []bool{false, true} {
		r, a := newBriefRig(t), qBittorrent(model.EventStopped, 300)
		if committedBefore { // by the leader that died before it could answer
			r.mustAnnounce(a)
		}
		r.restart()
		if err, sum := r.overdue(a), r.totals(); err != nil || sum.uploaded != 300 {
			t.Errorf("committed before: %t: %v, and %d bytes of 300", committedBefore, err, sum.uploaded)
		}
	}
}

// The client has stopped and resumed through another node, while its regular announce was held.
func TestAnOvertakenOverdueAnnounceCountsOnce(t *testing.T) {
	for _, newID := range []bool{false, true} {
		r, next := newBriefRig(t), qBittorrent(model.EventStarted, 0)
		if newID {
			next.PeerID[19]++
		}
		r.mustAnnounce(qBittorrent(model.EventStopped, 300))
		r.mustAnnounce(next)
		err := r.overdue(qBittorrent(model.EventNone, 250))
		for _, next.Event = range []model.Event{model.EventNone, model.EventStopped} {
			r.pass(briefIntervalMs - electionMs)
			next.Uploaded += 20
			r.mustAnnounce(next)
		}
		if sum := r.totals(); err != nil || sum.uploaded != 340 {
			t.Errorf("under a new id: %t: %v, and %d bytes of 340", newID, err, sum.uploaded)
		}
	}
}

func TestAnAnnounceThatIsHeldForOverAnIntervalCounts(t *testing.T) {
	r := newRig(t, electionMs/2)
	r.mustAnnounce(qBittorrent(model.EventStarted, 0))
	if err, sum := r.overdue(qBittorrent(model.EventStopped, 300)), r.totals(); err != nil || sum.uploaded != 300 {
		t.Errorf("%v, and %d bytes of 300", err, sum.uploaded)
	}
}

func TestAnOvertakenOverdueAnnounceIsRefusedAtLevel4(t *testing.T) {
	for _, newID := range []bool{false, true} {
		r, resumed := withBriefRun(newRigAt(t, model.Level4, briefIntervalMs)), qBittorrent(model.EventStarted, 0)
		if newID {
			resumed.PeerID[19]++
		} else {
			r.mustAnnounce(qBittorrent(model.EventStopped, 300))
		}
		r.mustAnnounce(resumed)
		before := r.totals()
		if err, more := r.overdue(qBittorrent(model.EventNone, 250)), r.totals(); !errors.Is(err, fsm.ErrUnavailable) || more != (totals{}) {
			t.Errorf("under a new id: %t: %v, and %+v after %+v", newID, err, more, before)
		}
	}
}

// An announce is overtaken on its way, and reaches a node within the grace, after a copy of the start.
func TestAStragglerThatIsHeldThroughAnElectionCountsOnce(t *testing.T) {
	r := newBriefRig(t)
	r.mustAnnounce(qBittorrent(model.EventNone, 300))
	r.mustAnnounce(qBittorrent(model.EventStarted, 0))
	r.pass(600)
	err := r.overdue(qBittorrent(model.EventNone, 200))
	r.pass(briefIntervalMs)
	r.mustAnnounce(qBittorrent(model.EventStopped, 400))
	if sum := r.totals(); err != nil || sum.uploaded != 400 {
		t.Errorf("%v, and %d bytes of 400", err, sum.uploaded)
	}
}

func TestAnOverdueAnnounceOfTheNextRunCounts(t *testing.T) {
	for event, sinceMs := range map[model.Event]int64{model.EventNone: briefIntervalMs, model.EventStopped: 600} {
		r := newBriefRig(t)
		r.mustAnnounce(qBittorrent(model.EventStopped, 300))
		r.mustAnnounce(qBittorrent(model.EventStarted, 0))
		r.pass(sinceMs)
		err := r.overdue(qBittorrent(event, 200))
		if errors.Is(err, fsm.ErrUnavailable) && sinceMs < r.policy.GraceMs() { // it may be the last run's, and is sent again
			_, err = r.announce(qBittorrent(event, 200))
		}
		if sum := r.totals(); err != nil || sum.uploaded != 500 {
			t.Errorf("event %v: %v, and %d bytes of 500", event, err, sum.uploaded)
		}
	}
}

func TestAnOverdueAnnounceWithSeqMayBeOvertaken(t *testing.T) {
	r := newRig(t, briefIntervalMs)
	numbered := func(seq uint64, uploaded int64) *model.Announce {
		a := qBittorrent(model.EventNone, uploaded)
		a.Seq = seq
		return a
	}
	r.mustAnnounce(numbered(1, 0))
	r.mustAnnounce(numbered(3, 300))
	if err, sum := r.overdue(numbered(2, 200)), r.totals(); err != nil || sum.uploaded != 300 {
		t.Errorf("%v, and %d bytes of 300", err, sum.uploaded)
	}
}

func TestAnOverdueAnnounceNeedsLevel3(t *testing.T) {
	if err := newFirstLevelRig(t).overdue(qBittorrent(model.EventStarted, 0)); !errors.Is(err, fsm.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}

// Both waited for one election, and come in the order in which they were sent.
func TestTheSecondOfTwoOverdueAnnouncesCounts(t *testing.T) {
	r := newBriefRig(t)
	if err := r.overdue(qBittorrent(model.EventNone, 200)); err != nil {
		t.Fatal(err)
	}
	_, err := torrent.AnnounceOverdue.Call(r, group, &torrent.OverdueAnnounce{AgeMs: electionMs, Announce: *qBittorrent(model.EventStopped, 300)})
	if sum := r.totals(); err != nil || sum.uploaded != 300 {
		t.Errorf("%v, and %d bytes of 300", err, sum.uploaded)
	}
}
