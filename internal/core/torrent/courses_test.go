package torrent_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/count/oracle"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The twins in this file are courses of Transmission's announcer, which -v prints step by step.

// requireLeastCourse requires that a Transmission's upload counts just the least of any course, which is short of what it was.
// Each request's line names its real URL.
func requireLeastCourse(t *testing.T, uploaded int64, requests []request) (got totals) {
	t.Helper()
	r := newRig(t, usualIntervalMs)
	got = r.play(requests, len(requests)/2)
	h, stage := r.stageOf(requests, false, uploaded-1)
	requireLeast(t, h, stage, got.uploaded)
	return got
}

// stageOf is for the requests that r has heard. With both, a counter is the sum of its upload and its download.
func (r *rig) stageOf(requests []request, both bool, most int64) (*oracle.History, oracle.Stage) {
	h, stage := r.heard.histories(both)[0], oracle.Stage{Most: most, LateMs: usualGraceMs, Tiers: 2}
	for i := range requests {
		if h.Requests[i].URL = requests[i].line % 1000; requests[i].replyLost {
			stage.Lost = append(stage.Lost, i)
		}
	}
	return h, stage
}

// requireCourse requires a course of up to three tiers that sends the requests which r has heard, and uploads what was counted.
func (r *rig) requireCourse(requests []request, counted int64) {
	r.Helper()
	h, stage := r.stageOf(requests, false, counted)
	for i := range requests {
		h.Requests[i].URL = int(requests[i].URL)
	}
	for ; stage.Tiers <= 3; stage.Tiers, stage.Shared = stage.Tiers+1, true {
		if least, steps, found := h.Enact(stage); found && least == counted {
			r.Log(steps)
			return
		}
	}
	r.Errorf("no course has just the %d bytes that were counted", counted)
}

// requireSharedTwin requires a course, with another tracker in its tiers, that sends the same requests and has moved no more
// than is counted. Level 4 must count more than that.
func requireSharedTwin(t *testing.T, requests []request) {
	t.Helper()
	r := newRig(t, usualIntervalMs)
	got, before := r.play(slices.Clone(requests), -1), newRigAt(t, model.Level4, usualIntervalMs).play(slices.Clone(requests), -1)
	counted := got.uploaded + got.downloaded
	h, stage := r.stageOf(requests, true, counted)
	stage.Shared = true
	least, steps, found := h.Enact(stage)
	if t.Log(steps); !found || !before.exceeds(got) {
		t.Errorf("counted %v, and %v at level 4; a twin was found: %t, with %d", got, before, found, least)
	}
}

func TestTheseFailoversLookLikeTiersThatAnotherTrackerAnswers(t *testing.T) {
	t.Parallel()
	// The backup's stopped is a second tier's retry, and the first tier was reset at the pause.
	requireSharedTwin(t, stepsOf(t, transmission4, "0 a started 0, 1800 a - 600, 3010 b stopped 1004, 3100 a stopped 20"))
	for h, seeds := range map[tierHabits][]uint64{
		{prefix: fourth, failsOver: true, oneName: true}: {340009670, 610002109},
		{prefix: third, failsOver: true, oneName: true}:  {360011945},
		{prefix: third, trouble: 20}:                     {1160},
	} {
		for _, seed := range seeds {
			h.tiers, h.backups, h.echoes = 1, 1, true
			requireSharedTwin(t, h.history(rand.New(rand.NewPCG(seed, 27))).sent)
		}
	}
}

// hasTwin reports whether a seeder that echoes sends the requests of a course which has uploaded no more than is counted.
// The search knows no left, so it shows no twin of a download.
func (c *tieredClient) hasTwin(t *testing.T) bool {
	if !c.echoes || c.sent[0].Left != 0 {
		return false
	}
	r := newRig(t, usualIntervalMs)
	h, stage := r.stageOf(c.sent, false, r.play(slices.Clone(c.sent), -1).uploaded)
	if _, _, found := h.Enact(stage); found {
		return true
	}
	stage.Shared = true
	_, _, found := h.Enact(stage)
	return found
}

func requireLeast(t *testing.T, h *oracle.History, stage oracle.Stage, counted int64) {
	t.Helper()
	least, steps, found := h.Enact(stage)
	if t.Logf("counted %d of %d, like this twin: %s", counted, stage.Most+1, steps); !found || least != counted {
		t.Errorf("counted %d; a twin was found: %t, with %d", counted, found, least)
	}
}

func TestAnEditLooksLikeATierThatWasAddedDuringAReply(t *testing.T) {
	lagging := anEditAfterAStart(40)
	lagging[3].Uploaded = 30
	requireLeastCourse(t, 80, lagging)
	requireLeastCourse(t, 130<<20, stepsOf(t, transmission4, "0 a started 0, 1800 a - 20, 3600 a - 50, edit, 3610 b started 0, 4500 b stopped 80"))
	requireLeastCourse(t, 300<<20, stepsOf(t, transmission, "0 a started 0, 1800 a - 60, id, 2900 a stopped 100 lost, 2901 b started 0, 3230 a stopped 130, 4700 b - 200"))
}

func TestTheseLossesAroundChangesOfURLsHaveTwins(t *testing.T) {
	for h, seeds := range map[tierHabits][]uint64{
		{prefix: fourth, backups: 1, failsOver: true, oneName: true}: {1486},
		{prefix: third, backups: 1, failsOver: true, oneName: true}:  {360004692},
		{prefix: third, editsBack: true}:                             {340004724, 340008197},
		{prefix: fourth, editsBack: true}:                            {340004797, 340005995},
	} {
		for _, seed := range seeds {
			h.tiers, h.echoes = 1, true
			sent := h.history(rand.New(rand.NewPCG(seed, 27))).sent
			if want := told(sent); requireLeastCourse(t, want.uploaded, sent).downloaded != want.downloaded {
				t.Errorf("seed %d: the download is not %d", seed, want.downloaded)
			}
		}
	}
}

// In the twin both URLs stay, and the last two requests are the first one's.
func TestADeafTransmissionsEditUnderOneNameLooksLikeASecondTier(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	got := r.play(requestsOf(transmission, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 60, 0, 0}, said{2500, 1, start, 0, 0, 0},
		said{4300, 1, periodic, 40, 0, 0}, said{6100, 1, periodic, 70, 0, 0}, said{7900, 1, periodic, 200, 0, 0}, said{8000, 1, stop, 210, 0, 0}), -1)
	h := r.heard.histories(false)[0]
	for i := 2; i < 5; i++ {
		h.Requests[i].URL++
	}
	requireLeast(t, h, oracle.Stage{Most: 270 - 1, LateMs: usualGraceMs, Tiers: 2, Deaf: true}, got.uploaded)
}
