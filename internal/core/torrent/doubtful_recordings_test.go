package torrent_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

func anyOf(patterns ...string) *regexp.Regexp {
	return regexp.MustCompile("^(" + strings.Join(patterns, "|") + ")$")
}

// These replays of recordings lose bytes. TestRecordedClientsAreCountedExactly shows a twin for each of the first.
var (
	losesLikeItsTwin = anyOf(
		`(libtorrent|rtorrent)-\w+-outage/.*`, `aria2-seeder-outage/stripped.*`, `rtorrent-seeder-added-passkey/.*`, `transmission-seeder-removed-url/.*`,
		`\w+-seeder-stop-shed/stripped`, `(aria2-seeder|rtorrent-leecher)-short-runs/stripped-slowly`, `.*/stripped-within-a-grace`,
		`transmission-\w+-(edited-url|removed-url|new-passkey)/stripped`,
	)
	losesWithoutATwin = anyOf(`transmission-(leecher-new-passkey|seeder-removed-url)/stripped-within-a-grace`)
)

func TestAResumeWhoseRequestsFailLosesBytes(t *testing.T) {
	for _, name := range []string{"libtorrent-seeder-outage", "libtorrent-leecher-outage", "rtorrent-seeder-outage", "rtorrent-seeder-added-passkey"} {
		r := readRecording(t, name)
		got := replays[2].play(t, replays[2].paced(&r))
		got.rig.requireExactOrTwin(got.totals, r.told)
	}
}

// At the recorded interval and at a real one, whether or not the client can be redirected.
func TestStockClientsWithoutTheirTrackerIDsLoseRuns(t *testing.T) {
	for _, r := range slices.Concat(readRecordings(t, "*-outage"), readRecordings(t, "*-stop-shed"), readRecordings(t, "transmission-seeder-*-url"), readRecordings(t, "transmission-seeder-new-passkey")) {
		for _, p := range replays[3:5] {
			got := p.play(t, p.paced(&r))
			t.Log(r.name, p.name)
			got.rig.requireExactOrTwin(got.totals, r.told)
		}
	}
}

func TestACopiedStartHidesATierThatMissedItsStopped(t *testing.T) {
	r := readRecording(t, "transmission-seeder-two-tiers-one-down")
	if got := replays[4].disturbed(t, &r, 2); got.uploaded != r.told.uploaded {
		t.Error(r.describe("wrong", &got))
	}
}

func TestAnAnnounceThatALaterRunOvertakesCanCountTooMuch(t *testing.T) {
	const losses = 3
	for _, seed := range []uint64{1194, 14986} {
		if p := playRecordedHabit(t, networks[losses], seed); p.got.exceeds(p.want) {
			t.Errorf("seed %d: counted %v of %v", seed, p.got, p.want)
		}
	}
	requireNoExcess(t, latest, networks[losses], 150, 14937, 340001673, 610079309, 910056257)
}

func playRecordedHabit(t *testing.T, n network, seed uint64) played {
	return playHistory(t, echoingAs(latest, recordedClients...)[seed%uint64(len(recordedClients))], n, seed, 150)
}

// The first URL's stopped fails. A second URL whose start is slow sends the same (TestASecondURLsSlowStartIsNoResume).
func TestAResumeAtABackupURLSoonAfterAStartLosesBytes(t *testing.T) {
	requests := echoed(libtorrent, said{0, 1, start, 0, 0, 0}, said{6, 1, periodic, 50, 0, 0}, said{20, 1, start, 0, 0, 0}, said{26, 1, periodic, 80, 0, 0})
	toSecondURL(2, 3)(requests)
	requireTwin(t, 130, 80, requests)
}
