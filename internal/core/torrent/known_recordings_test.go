package torrent_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func anyOf(patterns ...string) *regexp.Regexp {
	return regexp.MustCompile("^(" + strings.Join(patterns, "|") + ")$")
}

// These replays of recordings lose bytes.
var (
	// TestAnUnheardResumeLooksLikeOneRun and TestARefusedResumeLooksLikeAStraggler show that these cannot be counted.
	unheardResumes = anyOf(`(libtorrent-\w+|rtorrent-seeder)-outage/echoed.*`, `rtorrent-seeder-added-passkey/echoed-within-a-grace`)
	withoutEchoes  = anyOf(
		`(aria2|libtorrent|rtorrent)-(\w+-outage|seeder-stop-shed)/stripped.*`,
		`transmission-seeder-(edited-url|new-passkey|removed-url)/stripped.*`,
		`((aria2|libtorrent|rtorrent)-leecher-stop-shed|libtorrent-seeder-(pauses|recheck)|rtorrent-seeder-added-passkey|transmission-\w+-(disabled|outage))/stripped-within-a-grace`,
	)
)

func isKnownToLose(name string) bool {
	return slices.ContainsFunc([]*regexp.Regexp{unheardResumes, withoutEchoes}, func(known *regexp.Regexp) bool { return known.MatchString(name) })
}

// expectLosses requires a loss of each replay, so that a pattern excuses no more than it must.
func expectLosses(t *testing.T, known *regexp.Regexp) {
	eachReplay(t, "*", func(r *recording, p replay, name string) {
		if known.MatchString(name) {
			got := p.play(t, p.paced(r))
			knownbug.Expect(t, !r.told.exceeds(got.totals), "%s", r.describe(name, &got))
		}
	})
}

func TestKnownBugAResumeWhoseRequestsFailLosesBytes(t *testing.T) { expectLosses(t, unheardResumes) }

func TestKnownBugStockClientsWithoutTheirTrackerIDsLoseRuns(t *testing.T) {
	expectLosses(t, withoutEchoes)
}

// The second pattern is TestKnownBugTransmissionsCrossedRunsCanCountTooMuch.
var missingTier, crossedRuns = anyOf(`transmission-seeder-two-tiers-(one-down|stop-shed)/stripped.*`), anyOf(`transmission-.*/stripped-within-a-grace`)

// isKnownToExceed reports whether a disturbed replay may be wrong in this way.
func isKnownToExceed(name, wrong string, delays bool) bool {
	return wrong == tooManyBytes && (missingTier.MatchString(name) || delays && crossedRuns.MatchString(name))
}

func expectExcess(t *testing.T, name string, p replay, seed uint64) {
	r := readRecording(t, name)
	got, _ := p.disturbed(t, &r, seed)
	knownbug.Expect(t, r.excess(&got) == "", "%s", r.describe(r.excess(&got), &got))
}

func TestKnownBugACopiedStartHidesATierThatMissedItsStopped(t *testing.T) {
	expectExcess(t, "transmission-seeder-two-tiers-one-down", replays[4], 2)
}

func TestKnownBugAnAnnounceThatALaterRunOvertakesCanCountTooMuch(t *testing.T) {
	const losses = 3
	for _, seed := range []uint64{1194, 14986} {
		p := playRecordedHabit(t, networks[losses], seed)
		knownbug.Expect(t, !p.got.exceeds(p.want), "seed %d: counted %v of %v", seed, p.got, p.want)
	}
	expectTooMuch(t, latest, networks[losses], 150, 14937, 340001673, 610079309, 910056257)
}

func playRecordedHabit(t *testing.T, n network, seed uint64) played {
	return playHistory(t, echoingAs(latest, recordedClients...)[seed%uint64(len(recordedClients))], n, seed, 150)
}

// The first URL's stopped fails. A second URL whose start is slow sends the same (TestASecondURLsSlowStartIsNoResume).
func TestKnownBugAResumeAtABackupURLSoonAfterAStartLosesBytes(t *testing.T) {
	requests := echoed(libtorrent, said{0, 1, start, 0, 0, 0}, said{6, 1, periodic, 50, 0, 0}, said{20, 1, start, 0, 0, 0}, said{26, 1, periodic, 80, 0, 0})
	toSecondURL(2, 3)(requests)
	expectMiscount(t, 130, requests)
}
