package torrent_test

import (
	"cmp"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// In these histories a deaf client follows redirects.

func TestAnOldRequestThatFollowsItsRedirectAddsNothing(t *testing.T) {
	for name, c := range map[string]struct {
		want    int64
		history []said
	}{
		"after the stopped": {768, []said{{0, 1, start, 0, 0, 0}, {2, 1, periodic, 385, 0, 0}, {6, 1, stop, 768, 0, 0}, {137, 1, periodic, 660, 0, 0}}},
		"a queue of them": {900, []said{
			{0, 1, start, 0, 0, 0}, {5400, 1, periodic, 700, 0, 0}, {6000, 1, periodic, 200, 0, 0}, {6001, 1, periodic, 400, 0, 0}, {7200, 1, periodic, 900, 0, 0},
		}},
		"a copy shows the habit": {900, []said{
			{0, 1, start, 0, 0, 0}, {1800, 1, periodic, 200, 0, 0}, {3600, 1, periodic, 700, 0, 0}, {4000, 1, periodic, 200, 0, 0},
			{4500, 1, start, 0, 0, 0}, {5400, 1, periodic, 900, 0, 0},
		}},
		"a leecher's start": {450, []said{{0, 1, start, 0, 0, 900}, {1800, 1, periodic, 300, 400, 500}, {2400, 1, start, 0, 0, 900}, {3600, 1, periodic, 450, 600, 300}}},
		"a seeder's start":  {450, []said{{0, 1, start, 0, 0, 0}, {1800, 1, periodic, 300, 0, 0}, {2400, 1, start, 0, 0, 0}, {3600, 1, periodic, 450, 0, 0}}},
		"a second machine starts later": {310, []said{
			{0, 1, start, 0, 0, 0}, {1800, 1, periodic, 200, 0, 0}, {2700, 1, start, 0, 0, 0}, {3600, 1, periodic, 310, 0, 0},
		}},
		"a second machine at the endpoint": {310, []said{
			{0, 1, start, 0, 0, 0}, {900, 1, start, 0, 0, 0}, {1800, 1, periodic, 200, 0, 0}, {2700, 1, periodic, 30, 0, 0}, {3600, 1, periodic, 310, 0, 0},
		}},
	} {
		t.Run(name, func(t *testing.T) { requireCount(t, c.want, requestsOf("-lt0D80-", c.history...)) })
	}
}

func TestARestartThatMovesTheTimerCountsWithoutAStopped(t *testing.T) {
	for _, prefix := range []string{"-lt0D80-", "-UT3550-"} {
		requireCount(t, 1400, requestsOf(prefix, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 400, 0, 0},
			said{2300, 1, start, 0, 0, 0}, said{4100, 1, periodic, 900, 0, 0}, said{4400, 1, stop, 1000, 0, 0}))
		requireCount(t, 1300, requestsOf(prefix, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 400, 0, 0},
			said{2000, 1, start, 0, 0, 0}, said{3980, 1, periodic, 900, 0, 0}))
	}
}

func TestAQuickPauseOfAnUnmeasuredClientLosesNoRun(t *testing.T) {
	for _, event := range []model.Event{periodic, stop} {
		requireCount(t, 125, requestsOf("-UT3550-",
			said{0, 1, start, 0, 0, 0}, said{1200, 1, stop, 16, 0, 0}, said{1202, 1, start, 0, 0, 0}, said{3000, 1, event, 109, 0, 0}))
	}
}

func TestARunWhoseStartWasLostCountsOnceItGoesOn(t *testing.T) {
	requireCount(t, 1068, requestsOf("-lt0D80-",
		said{0, 1, start, 0, 0, 0}, said{900, 1, stop, 768, 0, 0}, said{3000, 1, periodic, 100, 0, 0}, said{4800, 1, periodic, 300, 0, 0}))
}

func TestALateStoppedAddsToTheRunThatATicketHasShown(t *testing.T) {
	requireCount(t, 583, after(requestsOf(transmission4, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 168, 0, 0}, said{2500, 1, stop, 465, 0, 0},
		said{4000, 1, start, 0, 0, 0}, said{5800, 1, periodic, 45, 0, 0}, said{8000, 1, stop, 118, 0, 0}), sentAt(5, 6000)))
}

// The record of a run whose only request was redirected must not pass for an imported row.
func TestATransmissionThatIsLaunchedJustAfterAResumeHasItsOwnRecord(t *testing.T) {
	requests := requestsOf(transmission, said{0, 1, start, 0, 0, 900}, said{600, 1, periodic, 4, 20, 880}, said{1400, 1, stop, 237, 130, 770},
		said{1500, 2, start, 0, 0, 770}, said{2400, 3, start, 0, 0, 770}, said{3000, 3, periodic, 472, 110, 660}, said{3150, 4, stop, 2319, 140, 630})
	for i := 4; i < len(requests); i++ {
		requests[i].Key = 2
	}
	requireCount(t, 237+2319, requests)
	checkHistory(t, clients[4], networks[0], 770014605, 24)
}

func TestADipBesideAChangeOfFilesIsNoReset(t *testing.T) {
	history := []said{
		{0, 1, start, 0, 0, 8000}, {1100, 1, stop, 6, 0, 1000}, {2500, 1, start, 0, 0, 1000}, {4300, 1, periodic, 7, 800, 200},
		{6100, 1, periodic, 32, 784, 7200}, {7900, 1, periodic, 32, 784, 700}, {8200, 1, stop, 57, 768, 700},
	}
	for _, requests := range [][]request{echoed("-qB4520-", history...), requestsOf("-UT3550-", history...)} {
		if got := newRig(t, usualIntervalMs).playToTheEnd(requests, -1); got.downloaded != 800 {
			t.Errorf("counted %d of 800", got.downloaded)
		}
	}
}

// losesLikeAResentStart is a replay whose stopped is lost. Its next announce is also about an interval after the one before.
const losesLikeAResentStart = "rtorrent-seeder-stop-shed/stripped-slowly"

func TestKnownBugAResumeWithoutAStoppedCanPassForAResentStart(t *testing.T) {
	var got, told int64
	eachReplay(t, func(r *recording, p replay, name string) {
		if name == losesLikeAResentStart {
			got, told = p.play(t, p.paced(r)).uploaded, r.told.uploaded
		}
	})
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: told, Worst: 278528}, "counted %d of %d", got, told)
}

func TestClientsThatWaitAsTheyAreToldAreCountedByTheirTimers(t *testing.T) {
	t.Parallel()
	type step struct {
		afterSec int64 // or zero for as long as the last reply has said
		id       byte
		event    model.Event
		up       int64
	}
	const resentSec = -1 // it comes beside the client's timer
	for name, c := range map[string]struct {
		want  int64
		steps []step
	}{
		"a restart soon after an announce": {900, []step{
			{0, 1, start, 0}, {0, 1, periodic, 100}, {0, 1, periodic, 200}, {200, 1, start, 0}, {0, 1, periodic, 300}, {0, 1, periodic, 500}, {300, 1, stop, 700},
		}},
		"a start that is sent again": {700, []step{
			{0, 1, start, 0}, {0, 1, periodic, 100}, {0, 1, periodic, 200}, {resentSec, 1, start, 0}, {0, 1, periodic, 300}, {0, 1, periodic, 500}, {300, 1, stop, 700},
		}},
		"a peer id for each announce, and a crash": {1400, []step{
			{0, 1, start, 0}, {0, 2, periodic, 100}, {600, 3, start, 0}, {0, 4, periodic, 300}, {0, 5, periodic, 600}, {0, 6, periodic, 900}, {500, 7, stop, 1300},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range int64(100) {
				r := newRig(t, usualIntervalMs)
				if seed%4 > 1 { // staff have just shortened the interval
					r.policy.ShorterIntervalMs, r.policy.Revision = 1500_000, r.policy.Revision+1
					call(r, torrent.SetPolicy, r.policy)
				}
				timerMs, toldSec := r.nowMs, seed
				var got totals
				for _, s := range c.steps {
					waitSec := cmp.Or(s.afterSec, toldSec)
					if waitSec == resentSec {
						waitSec = 40 + 2*seed
					}
					r.pass(timerMs + 1000*waitSec - r.nowMs)
					a := said{0, s.id, s.event, s.up, 0, 0}.request([]string{"-UT3550-", libtorrent}[seed%2]).Announce
					a.Member += model.MemberID(seed)
					reply := r.mustAnnounce(&a)
					if a.Ticket = reply.Ticket; !a.Ticket.Empty() {
						reply = r.mustAnnounce(&a)
					}
					if s.afterSec != resentSec {
						timerMs, toldSec = r.nowMs, reply.IntervalSec
					}
					got = got.plus(r.totals())
				}
				r.pass(2 * usualIntervalMs)
				if got = got.plus(r.totals()); got.uploaded != c.want {
					t.Errorf("member %d has %d of %d", 1+seed, got.uploaded, c.want)
				}
			}
		})
	}
}

// The client's timer was set by the old interval, and ends just the longest new one after its start was sent again.
func TestAShortenedIntervalMakesNoRestartOfAResentStart(t *testing.T) {
	requests := requestsOf("-UT3550-", said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 100, 0, 0}, said{2280, 1, start, 0, 0, 0},
		said{3600, 1, periodic, 300, 0, 0}, said{4800, 1, periodic, 500, 0, 0}, said{5100, 1, stop, 700, 0, 0})
	r := newRig(t, usualIntervalMs)
	got := r.play(requests[:3], -1)
	r.policy.ShorterIntervalMs, r.policy.Revision = 1200_000, r.policy.Revision+1
	call(r, torrent.SetPolicy, r.policy)
	if got = got.plus(r.playToTheEnd(requests[3:], -1)); got.uploaded != 700 {
		t.Errorf("counted %d of 700", got.uploaded)
	}
}
