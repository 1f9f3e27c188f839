package v2_test

import (
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	v2 "github.com/lanternhold/lanternhold/internal/core/score/v2"
)

// timedStory is one download of a GiB, in which it matters when bytes moved.
type timedStory struct {
	// sent is by time. Member zero is a web seed.
	sent map[int64]v2.Sent
	// seederInvents is added to the seeder's claim. The leecher's counters stick at stuckAt until its last announce.
	seederInvents, stuckAt int64
}

func (story timedStory) movedBy(atMs int64, counts func(v2.Sent) bool) (bytes int64) {
	for sentAtMs, sent := range story.sent {
		if sentAtMs <= atMs && counts(sent) {
			bytes += sent.Bytes
		}
	}
	return bytes
}

func (story timedStory) tellTo(s *site) *site {
	all := func(v2.Sent) bool { return true }
	sw := s.swarm(gB, false)
	sw.upload(seeder, 0, story.seederInvents+story.movedBy(25*minute, func(sent v2.Sent) bool { return sent.From == seeder }))
	c := sw.start(leecher, minute, gB)
	for atMs := int64(20 * minute); atMs < 15*hour; atMs += 30 * minute {
		reported := min(story.stuckAt, story.movedBy(atMs, all))
		c.announce(atMs, model.EventNone, 0, reported, gB-reported)
	}
	c.announce(15*hour+20*minute, model.EventCompleted, 0, story.movedBy(16*hour, all), 0)
	return s
}

// Either the seeder sent everything, and the leecher's counters stuck for hours. Or the seeder inflated a
// part and left, and the honest leecher stalled until a web seed sent the rest. Paying cannot be undone.
func TestALateDownloadSendsWhatAStalledOneBesideAnInflaterDoes(t *testing.T) {
	const early = 400 * mB
	s := newSite(t)
	other := *s
	other.members, other.lines = maps.Clone(s.members), slices.Clone(s.lines)
	late := timedStory{sent: map[int64]v2.Sent{10 * minute: {From: seeder, To: leecher, Bytes: gB}}, stuckAt: early}.tellTo(&other)
	stalled := timedStory{
		sent:          map[int64]v2.Sent{10 * minute: {From: seeder, To: leecher, Bytes: early}, 15 * hour: {To: leecher, Bytes: gB - early}},
		seederInvents: gB - early, stuckAt: gB,
	}.tellTo(s)
	if !reflect.DeepEqual(late.lines, stalled.lines) {
		t.Fatal("the announces tell the two apart")
	}
	if stalled.play(); stalled.results[seeder].Credited > early*102/100 {
		t.Errorf("the inflater is paid %d MiB for 400", stalled.results[seeder].Credited/mB)
	}
}
