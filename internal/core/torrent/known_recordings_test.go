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
	// TestAnUnheardResumeLooksLikeOneRun shows that a seeder's outage cannot be counted.
	unheardResumes = anyOf(`(libtorrent-\w+|rtorrent-seeder)-outage/echoed.*`, `rtorrent-(\w+-two-tiers-one-down|seeder-added-passkey)/echoed-within-a-grace`)
	hastyEdits     = anyOf(`transmission-seeder-(edited-url|new-passkey|removed-url)/echoed(-within-a-grace)?`)
	withoutEchoes  = anyOf(
		`(aria2|libtorrent|rtorrent)-(\w+-outage|seeder-stop-shed)/stripped.*`,
		`(rtorrent|transmission)-\w+-resume-shed/stripped.*`,
		`rtorrent-\w+-two-tiers-one-down/stripped.*`,
		`transmission-seeder-(edited-url|new-passkey|removed-url)/stripped.*`,
		`((aria2|libtorrent|rtorrent)-leecher-stop-shed|libtorrent-seeder-(pauses|recheck)|rtorrent-seeder-added-passkey|transmission-\w+-(disabled|outage))/stripped-within-a-grace`,
	)
)

func isKnownToLose(name string) bool {
	return slices.ContainsFunc([]*regexp.Regexp{unheardResumes, hastyEdits, withoutEchoes}, func(known *regexp.Regexp) bool { return known.MatchString(name) })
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

func TestKnownBugEditingTransmissionsURLsSoonAfterAnAnnounceLosesBytes(t *testing.T) {
	expectLosses(t, hastyEdits)
}

func TestKnownBugStockClientsWithoutTheirTrackerIDsLoseRuns(t *testing.T) {
	expectLosses(t, withoutEchoes)
}

// The second pattern is TestKnownBugTransmissionsCrossedRunsCanCountTooMuch.
var missingTier, crossedRuns = anyOf(`transmission-seeder-two-tiers-(one-down|stop-shed)/stripped.*`), anyOf(`transmission-.*/stripped-within-a-grace`)

// isKnownToExceed reports whether a disturbed replay may be wrong in this way.
func isKnownToExceed(name, wrong string, delays bool) bool {
	return wrong == overcharged && delays || wrong == tooManyBytes && (missingTier.MatchString(name) || delays && crossedRuns.MatchString(name))
}

func expectExcess(t *testing.T, name string, p replay, seed uint64) {
	r := readRecording(t, name)
	got, _ := p.disturbed(t, &r, seed)
	knownbug.Expect(t, r.excess(&got) == "", "%s", r.describe(r.excess(&got), &got))
}

func TestKnownBugACopiedStartHidesATierThatMissedItsStopped(t *testing.T) {
	expectExcess(t, "transmission-seeder-two-tiers-one-down", replays[4], 2)
}

// The last launch's start overtakes the completed of the one before, and ends the token.
func TestKnownBugBytesThatTheirSnatchOvertakesAreCharged(t *testing.T) {
	r, a := newSiteRig(t), peerOf(1, 1)
	r.grantToken()
	r.send(saying(a, start, 0, 0, 1000), 0)
	r.send(saying(a, periodic, 0, 500, 500), 0)
	late := saying(a, stop, 0, 1000, 0)
	a.PeerID[19], a.Key = 'x', 3
	r.send(started(a), 0)
	r.send(late, 0)
	var got replayed
	got.add(r.deliver())
	knownbug.Expect(t, got.charged == 0, "%d of %d bytes are charged", got.charged, got.downloaded)
}
