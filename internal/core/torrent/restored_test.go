package torrent_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// restore goes on from a backup of the present state, after so long. Only earlier feature levels use the backup's multiplier.
func (r *rig) restore(downPercent model.Percent, gapMs int64) {
	if r.shard.NoteRestore(); !r.policy.Follows(model.FreeAcrossRestores) {
		r.shard.BackUpPercent(downPercent)
	}
	r.restart()
	r.nowMs += gapMs
	r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, torrent.Tick.Encode(&torrent.TickRequest{}), false)
}

// charged empties the outbox, and returns what its downloads cost.
func (r *rig) charged() (bytes int64) {
	for _, batch := range r.deliver() {
		for _, usage := range batch.Usage {
			bytes += usage.DownPercent.Of(usage.Downloaded + usage.Recharged)
		}
	}
	return bytes
}

// downloads empties the outbox, and returns its downloads by multiplier.
func (r *rig) downloads() map[model.Percent]int64 {
	byPercent := map[model.Percent]int64{}
	for _, batch := range r.deliver() {
		for _, usage := range batch.Usage {
			if usage.Downloaded > 0 {
				byPercent[usage.DownPercent] += usage.Downloaded
			}
		}
	}
	return byPercent
}

// claimUnbacked has a seeder claim once an interval, and returns which of its held claims have an innocent cause.
// The cluster is moving in for the first intervals.
func (r *rig) claimUnbacked(t *testing.T, a *model.Announce, intervals, movingIn int) (explained []bool) {
	t.Helper()
	for n := range intervals {
		if r.pass(usualIntervalMs); n < movingIn {
			r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, torrent.NoteMovingIn.Encode(&codec.Empty{}), false)
			r.restart()
		}
		a.Uploaded += 1 << 30
		r.mustAnnounce(a)
		for _, in := range r.finalize() {
			in.Priors = []evidence.Prior{{Member: 1}}
			result, err := score.Window(&in)
			if err != nil {
				t.Fatal(err)
			}
			if f := result.Findings[0]; f.Backed == 0 {
				explained = append(explained, f.Explained == f.Claimed)
			}
		}
	}
	return explained
}

// Its leechers may be newer than the backup, and are then told to try again.
func TestClaimsBlameNobodyUntilARestoredClusterHasMovedIn(t *testing.T) {
	for restored, want := range map[bool]int{true: 6, false: 0} {
		r, a := newRig(t, usualIntervalMs), seeder(1, 1)
		if r.mustAnnounce(a); restored {
			r.restore(100, 1000)
		}
		if explained := r.claimUnbacked(t, a, 11, 4); slices.Index(explained, false) != want || slices.Contains(explained[want:], true) {
			t.Errorf("of its held claims these are explained: %v, want the first %d", explained, want)
		}
	}
}

// The seeder's second claim begins before every leecher that started after the backup has been heard.
func TestClaimsAcrossARestoreBlameNobodyHoweverFreshItsBackup(t *testing.T) {
	for _, gapMs := range []int64{0, 1000, usualIntervalMs / 10, 20 * usualIntervalMs} {
		t.Run(fmt.Sprint(gapMs), func(t *testing.T) {
			r, a := newRig(t, usualIntervalMs), seeder(1, 1)
			r.mustAnnounce(a)
			r.restore(100, gapMs)
			explained := r.claimUnbacked(t, a, 7, 0)
			if want := []bool{true, true, false, false}; len(explained) < 4 || !slices.Equal(explained[:4], want) {
				t.Errorf("of its held claims these are explained: %v, want %v", explained, want)
			}
		})
	}
}

func TestAtLevel5ADownloadAcrossARestoreIsChargedByTheLowerOfTheBackupsRuleAndTodays(t *testing.T) {
	for _, c := range []struct {
		backup, today, want model.Percent
	}{{0, 100, 0}, {50, 100, 50}, {50, 0, 0}, {100, 100, 100}, {100, 200, 100}, {150, 200, 150}, {200, 100, 100}} {
		r, a := newRigAt(t, model.Level5, usualIntervalMs), seeder(1, 1)
		a.Left = 1000
		r.mustAnnounce(a)
		r.restore(c.backup, usualIntervalMs)
		a.Terms.DownPercent = c.today
		for _, want := range []model.Percent{c.want, c.today} {
			a.Downloaded, a.Left = a.Downloaded+100, a.Left-100
			r.mustAnnounce(a)
			if got := r.charged(); got != want.Of(100) {
				t.Errorf("%+v: 100 bytes cost %d, want %d", c, got, want.Of(100))
			}
			r.pass(usualIntervalMs)
		}
	}
}

func TestABackupOfAnEarlierLevelKeepsADownloadsFreeleech(t *testing.T) {
	for _, level := range []model.Level{model.Level1, model.Level2} {
		r := newRig(t, usualIntervalMs)
		r.policy.Level = level
		r.shard = torrent.New(group, layout, r.policy, &r.archive)
		r.play(requestsOf("", said{0, 1, start, 0, 0, 1000}), -1)
		r.policy.Raise(model.Level3) // as a restore does first
		call(r, torrent.SetPolicy, r.policy)
		r.restore(0, usualIntervalMs)
		if !bytes.Equal(fsmtest.Join(nil, r.shard.LazySnapshot()), r.shard.Snapshot(nil)) {
			t.Errorf("from level %d the two kinds of snapshot differ", level)
		}
		for i, want := range []int64{0, 400} {
			done := 400 * int64(i+1)
			r.mustAnnounce(new(said{0, 1, periodic, 0, done, 1000 - done}.request("").Announce))
			if charged := r.charged(); charged != want {
				t.Errorf("from level %d: %d bytes are charged, want %d", level, charged, want)
			}
			r.pass(usualIntervalMs)
		}
	}
}

func TestAtLevel3ADownloadAcrossARestoreWaitsForTheSitesRules(t *testing.T) {
	for name, c := range map[string]struct {
		edit     func(*model.Announce)
		servedMs int64
		waits    bool
	}{
		"while moving in":        {func(*model.Announce) {}, usualIntervalMs / 4, true},
		"after the move":         {func(a *model.Announce) { a.Authorization.MovingIn = false }, 0, false},
		"after half an interval": {func(*model.Announce) {}, usualIntervalMs * 3 / 4, false},
		"a stopped":              {func(a *model.Announce) { a.Event = model.EventStopped }, 0, false},
		"a free download":        {func(a *model.Announce) { a.Terms.DownPercent = 0 }, 0, false},
		"more files selected":    {func(a *model.Announce) { a.Left = 5000 }, 0, true},
		"no download":            {func(a *model.Announce) { a.Downloaded, a.Left = 0, 1000 }, 0, false},
	} {
		r, a := newRigAt(t, model.Level3, usualIntervalMs), seeder(1, 1)
		a.Left = 1000
		r.mustAnnounce(a)
		r.restore(100, 20*usualIntervalMs)
		r.pass(c.servedMs)
		a.Downloaded, a.Left, a.Terms.DownPercent, a.Authorization.MovingIn = 100, 900, 100, true
		c.edit(a)
		if _, err := r.announce(a); errors.Is(err, fsm.ErrUnavailable) != c.waits {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestTheTimeThatARestoreHasLostCountsOnlyForASeederThatProvesItWentOn(t *testing.T) {
	const lostMs = 10 * usualIntervalMs
	for name, c := range map[string]struct {
		event          model.Event
		echoes, paused bool
		wantMs         int64
	}{
		"it starts":                         {event: model.EventStarted, echoes: true},
		"it echoes the backup's reply":      {echoes: true, wantMs: lostMs},
		"it echoes nothing":                 {},
		"it was paused at the lost cluster": {echoes: true, paused: true},
	} {
		r, lost, a := newRig(t, usualIntervalMs), newRig(t, usualIntervalMs), seeder(1, 1)
		lost.mustAnnounce(a)
		r.echo(a)
		for _, a.Event = range []model.Event{model.EventStopped, model.EventStarted} {
			if lost.pass(lostMs / 3); c.paused {
				lost.echo(a)
			}
		}
		if r.restore(100, lostMs); !c.echoes {
			a.Echo = model.Receipt{}
		}
		for _, a.Event = range []model.Event{c.event, model.EventStopped} {
			r.mustAnnounce(a)
		}
		if gotMs := r.seededMs(); gotMs != c.wantMs {
			t.Errorf("%s: it has earned %d ms, want %d", name, gotMs, c.wantMs)
		}
	}
}

// The lost cluster may have shown the draw after the backup, at whichever stage the trial was.
func TestARestoredShardAsksForNoLengthThatWasDrawnBefore(t *testing.T) {
	for name, c := range map[string]struct {
		opened bool
		want   evidence.TrialResult
	}{
		"assigned": {false, evidence.TrialResult{End: evidence.TrialDiscarded}},
		"opened":   {true, evidence.TrialResult{End: evidence.TrialMissing, Unreported: true}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHearing(t, 64)
			if c.opened {
				h.says(0)
			}
			h.pass(1)
			h.shard.NoteRestore()
			h.announceAs(1, tried, 0, 0)
			if tasks := h.tasks(); len(tasks) > 0 {
				t.Errorf("the witness is sent to the member: %+v", tasks)
			}
			h.dialled() // from a spool that outlived the cluster
			h.says(192)
			h.want(c.want, 0)
		})
	}
}

// The added tier's counters lack most of the download, and its announce is the one that crosses the restore.
func TestAnAddedURLLeavesTheBackupsFreeleechToTheFirst(t *testing.T) {
	for _, added := range []bool{false, true} {
		r := newHistoryRig(t)
		requests := requestsOf(transmission4, said{0, 1, start, 0, 0, 1000}, said{1500, 1, start, 0, 0, 100}, said{1501, 1, stop, 0, 900, 100})
		requests[0].URL, requests[1].URL, requests[2].URL = 1, 2, 1
		r.play(requests[:1], -1)
		if r.restore(0, 1_499_000); added {
			r.play(requests[1:2], -1)
		}
		r.mustAnnounce(&requests[2].Announce)
		if byPercent := r.downloads(); !maps.Equal(byPercent, map[model.Percent]int64{0: 900}) {
			t.Errorf("a URL is added: %t; the bytes by multiplier are %v", added, byPercent)
		}
	}
}
