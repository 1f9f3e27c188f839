package torrent_test

import (
	"net/netip"
	"slices"
	"testing"
)

// Version 3 draws a peer id at each start, which shows what a request was sent before.
func TestARequestUnderAnEndedRunsPeerIDAddsNoRun(t *testing.T) {
	for name, c := range map[string]struct {
		mebibytes int64
		steps     string
	}{
		"a tier's first start outlasts the run":  {100, "0 a started 0, 20 a stopped 100, 35 b started 0, 36 b stopped 100"},
		"it outlasts the resume too":             {130, "0 a started 0, 20 a stopped 100, id, 25 a started 0, back, 35 b started 0, id, 36 b stopped 110, 60 a stopped 30"},
		"a later start is slow, and has no id":   {150, "0 a started 0, .1 b started 0, 9 a stopped 100, 9.1 b stopped 100, edit, id, 20 a started 0, 40 a stopped 50, 55 b started 0, 56 b stopped 50"},
		"a stopped outlasts a failover":          {140, "0 a started 0, 20 a - 60, id, 37 b stopped 110, 38 b started 0, back, 50 a stopped 100 @27, id, 65 b stopped 30"},
		"a resume at a backup URL is a new run":  {200, "0 a started 0, 20 a stopped 100, id, 35 b started 0, 36 b stopped 100"},
		"so is one that ends at the first again": {210, "0 a started 0, 20 a - 60, id, 37 b stopped 110, 38 b started 0, 50 a stopped 100"},
	} {
		r, less := newRig(t, usualIntervalMs), map[string]int64{"so is one that ends at the first again": 110 << 20}
		requests := stepsOf(t, transmission, c.steps)
		r.requireTotal(name, r.play(requests, len(requests)-1), totals{uploaded: c.mebibytes << 20}, less)
	}
}

// A recheck stops and starts at once. The first URL hangs, so its backup takes the stopped, with 10 s of the next run.
func TestAStoppedThatTimesOutAtARecheckCountsOnce(t *testing.T) {
	for _, prefix := range []string{transmission, transmission4} {
		const steps = "0 a started 0, 1800 a - 600, id, 3010 b stopped 1004, "
		requireCount(t, 1004<<20, stepsOf(t, prefix, steps+"3100 a stopped 1000 @3000"))
	}
}

// asLeecher makes each request's bytes a download, and gives it the next of the lefts, in MiB.
func asLeecher(requests []request, lefts ...int64) []request {
	for i := range requests {
		q := &requests[i]
		q.Uploaded, q.Downloaded, q.Left = 0, q.Uploaded, lefts[i]<<20
	}
	return requests
}

func TestLeftShowsATierThatHasMissedAPause(t *testing.T) {
	const unheard, slow = "0 a started 0, 900 a stopped 100, 905 a started 0, 1230 b stopped 130", "0 a started 0, 20 a stopped 4, 35 b started 0, 36 b stopped 4"
	for name, c := range map[string]struct {
		mebibytes int64
		requests  []request
	}{
		"it is first heard in the second run": {130, asLeecher(stepsOf(t, transmission4, unheard), 900, 800, 800, 768)},
		"its start outlasts the run":          {4, asLeecher(stepsOf(t, transmission4, slow), 900, 896, 900, 896)},
		"that start is a resume":              {8, asLeecher(stepsOf(t, transmission4, slow), 900, 896, 896, 892)},
	} {
		r := newRig(t, usualIntervalMs)
		r.requireTotal(name, r.play(c.requests, len(c.requests)-1), totals{downloaded: c.mebibytes << 20}, nil)
	}
	tierHabits{prefix: third, tiers: 2, trouble: 20}.requireExact(t, 340005075)
}

// The URLs may be two tiers. But a tier sends nothing else until its stopped is answered, and the first URL's reply was lost.
func TestAPeriodicAnnounceAfterAnUnansweredStoppedIsOfTheNextRun(t *testing.T) {
	tierHabits{prefix: third, tiers: 1, backups: 1, trouble: 20}.requireExact(t, 4105)
}

var secondAddress = netip.MustParseAddrPort("198.50.0.2:6881")

// libtorrent sends each request from both addresses at once. Here the first start of its second run has failed, or the stopped before it.
func TestLibtorrentWithTwoAddressesResumesAfterAFailedRequest(t *testing.T) {
	for steps, mebibytes := range map[string]int64{
		"0 a started 0, 1800 a - 60, 2000 a stopped 100, 2500 a started 6, 4300 a - 200, 5000 a stopped 300": 400,
		"0 a started 0, 1800 a - 60, 2500 a started 0, 4300 a - 200, 5000 a stopped 300":                     360,
	} {
		requireCount(t, mebibytes<<20, stepsOf(t, libtorrent, steps))
		requireCount(t, mebibytes<<20, fromTwoAddresses(stepsOf(t, libtorrent, steps), 2))
	}
}

// fromTwoAddresses sends each request from a second address too, where it takes so much longer.
func fromTwoAddresses(requests []request, laterMs int64) (both []request) {
	for _, q := range requests {
		twin := q
		twin.Addr, twin.atMs, twin.serial = secondAddress, q.atMs+laterMs, q.serial+100
		both = append(both, q, twin)
	}
	return both
}

// Its first bytes come with a stopped. In the second history only one address gets that through.
func TestLibtorrentWithTwoAddressesPausesBeforeItsFirstPeriodicAnnounce(t *testing.T) {
	const steps = "0 a started 0, 100 a stopped 2, 110 a started 0, 1900 a - 4, 2000 a stopped 7"
	for _, laterMs := range []int64{2, 1100, 3000} {
		requireCount(t, 9<<20, fromTwoAddresses(stepsOf(t, libtorrent, steps), laterMs))
	}
	requireCount(t, 9<<20, slices.Delete(fromTwoAddresses(stepsOf(t, libtorrent, steps), 1100), 3, 4))
}

func twoAria2Machines(t *testing.T) []request {
	requests := stepsOf(t, "A2-1-36-", "0 a started 0, 300 a started 0, 1800 a - 10, 2100 a - 100, 3600 a - 20, 3900 a - 200, 5000 a stopped 40, 5300 a stopped 400")
	for i := 1; i < len(requests); i += 2 {
		requests[i].Addr, requests[i].line = secondAddress, 2
	}
	return requests
}

// Its first start at the new address has failed, and the repeat has bytes and no id.
func TestAria2ResumesAtANewAddress(t *testing.T) {
	for steps, mebibytes := range map[string]int64{
		"0 a started 0, 1000 a stopped 100, edit, 2000 a started 40, 3800 a - 70, 4000 a stopped 90":                          190,
		"0 a started 0, 1000 a stopped 100, edit, 2000 a started 40, 3800 a - 90, edit, 4500 a started 0, 6000 a stopped 200": 390,
	} {
		requireCount(t, mebibytes<<20, stepsOf(t, "A2-1-36-", steps))
		requests := stepsOf(t, "A2-1-36-", steps)
		for i := slices.IndexFunc(requests, func(q request) bool { return q.Event == stop }) + 1; i < len(requests); i++ {
			requests[i].Addr = secondAddress
		}
		requireCount(t, mebibytes<<20, requests)
	}
}

func TestReplaysCostLibtorrentWithSeveralAddressesNothing(t *testing.T) {
	const replays = 1
	for _, seed := range []uint64{360008006, 610032634, 620018797, 620082967, 730010685, 730039504, 730080651, 730080927} {
		if p := playHistory(t, echoingAs(latest, clients[seed%uint64(len(clients))])[0], networks[replays], seed, 150); p.want.exceeds(p.got) || p.got.exceeds(p.want) {
			t.Errorf("seed %d: counted %v of %v", seed, p.got, p.want)
		}
	}
}

// Its stopped and its start have failed, and it passes its old total.
func TestRTorrentResumesWithoutAnEventAtABackupURL(t *testing.T) {
	requireTwin(t, 400<<20, 300<<20, stepsOf(t, "-lt0D80-", "0 a started 0, 1800 a - 100, 1830 b - 0, 3630 b - 200, 4000 b stopped 300"))
}

// The first URL is down for the stopped and the start. It is back for the next announce, which is a start with the new run's bytes.
func TestLibtorrentResumesAtABackupURLAndReturnsToItsFirst(t *testing.T) {
	const once = "0 a started 0, 1800 a - 100, 1830 b started 0, 3630 a started 200"
	requireTwin(t, 400<<20, 300<<20, stepsOf(t, libtorrent, once+", 4000 a stopped 300"))
	// After a copy of a start, at either URL, it is the start that follows the return of an interface.
	for original, url := range []string{"a", "b"} {
		requests := stepsOf(t, libtorrent, "0 a started 0, .1 b started 0, 1800 a - 100, 1830 "+url+" started 0, 3630 a started 200")
		copyOf(original, 3)(requests)
		requireCount(t, 200<<20, requests)
	}
}

// A record is read from its end, so its last field must not end in a byte with the top bit set.
func TestAnyURLsHashLeavesTheRecordReadable(t *testing.T) {
	for _, prefix := range []string{libtorrent, transmission4, "-lt0D80-", "A2-1-36-", ""} {
		for _, url := range []uint32{1, 1<<31 - 1, 1 << 31, 1<<32 - 1} {
			requests := stepsOf(t, prefix, "0 a started 0, 900 a stopped 70, 1000 a started 0, 2800 a - 110, 4600 a - 230, 5000 a stopped 450")
			for i := range requests {
				requests[i].URL = url
			}
			requireCount(t, 520<<20, requests)
		}
	}
}

// The backup URL has heard a whole run and a resume. The first URL then gets a start, just after the backup has had the same bytes or fewer.
func TestLibtorrentReturnsToItsFirstURLBesideAnAnnounceToItsBackup(t *testing.T) {
	for _, steps := range []string{
		"0 a started 0, 1800 b started 4, 2000 b stopped 15, 2010 b started 0, 3810 b - 8, 3810.1 a started 8, 4000 a stopped 27",
		"0 a started 0, 1800 b started 4, 2000 b stopped 15, 2010 b started 0, 3810 b - 8, 3830 a started 9, 4000 a stopped 27",
		"0 a started 0, 900 a stopped 15 lost, 2000 b started 0, 3800 b - 8, 3820 a started 9, 4000 a stopped 27",
		"0 a started 0, 20 b started 4, 30 b stopped 15, 35 b started 0, 60 b - 8, 60.1 a started 8, 80 a stopped 27",
	} {
		requireCount(t, 42<<20, stepsOf(t, libtorrent, steps))
	}
	// It announces to both, and the second is down through the pause.
	requireCount(t, 31<<20, stepsOf(t, libtorrent, "0 a started 0, .1 b started 0, 120 a stopped 10, 150 a started 0, 170 b started 21"))
}

func TestRTorrentsStartThatOvertakesItsStoppedLosesNothing(t *testing.T) {
	const crossed = "0 a started 0, 5.5 a started 0, 6.5 a stopped 21 @5, "
	for name, c := range map[string]struct {
		mebibytes int64
		steps     string
		copies    []int // the original first
	}{
		"in the first run":          {69, crossed + "11 a - 19, 18 a stopped 48", nil},
		"in a later run":            {99, "0 a started 0, 2 a stopped 30, 3 a started 0, 5.5 a started 0, 6.5 a stopped 21 @5, 11 a - 19, 18 a stopped 48", nil},
		"after a periodic announce": {69, "0 a started 0, 3 a - 10, 5.5 a started 0, 6.5 a stopped 21 @5, 11 a - 19, 18 a stopped 48", nil},
		"the next reply is lost":    {69, crossed + "11 a - 19 lost, 14 a - 20, 18 a stopped 48", nil},
		"twice in a row":            {104, crossed + "8.5 a started 0, 9.5 a stopped 35 @8, 11 a - 19, 18 a stopped 48", nil},
		"the start is copied":       {69, "0 a started 0, 5.5 a started 0, 6 a started 0, 6.5 a stopped 21 @5, 11 a - 19, 18 a stopped 48", []int{1, 2}},
		"the stopped is copied":     {69, crossed + "7 a stopped 21, 11 a - 19, 12 a stopped 21, 18 a stopped 48", []int{2, 3, 5}},
		"one run, a copied start":   {21, "0 a started 0, 5.5 a started 0, 6.5 a stopped 21, 11 a - 19 @6", []int{0, 1}},
		"one run, a second start":   {21, "0 a started 0, 5.5 a started 0, 6.5 a stopped 21, 11 a - 19 @6", nil},
		"one run, a backup URL":     {21, "0 a started 0, 5.5 b started 0, 6.5 a stopped 21, 11 b - 19 @6", nil},
	} {
		t.Run(name, func(t *testing.T) {
			requests := stepsOf(t, "-lt0D80-", c.steps)
			if c.copies != nil {
				copyOf(c.copies[0], c.copies[1:]...)(requests)
			}
			requireCount(t, c.mebibytes<<20, requests)
		})
	}
}

func TestALostReplyToARepeatedCounterCountsItOnce(t *testing.T) {
	for _, prefix := range []string{libtorrent, transmission4, "-lt0D80-"} {
		requireCount(t, 71<<20, stepsOf(t, prefix, "0 a started 0, 2 a - 30, 4 a stopped 30, 6 a started 0, 8 a - 30 lost, 10 a - 41, 12 a stopped 41"))
		requireCount(t, 119<<20, stepsOf(t, prefix, "0 a started 0, 2 a stopped 89, 4 a started 0, 6 a - 10, 8 a stopped 10, 10 a started 0, 12 a - 10 lost, 14 a - 20, 16 a stopped 20"))
	}
}

// Only the tracker id shows the third run. The fourth loses its id to an edit before it has reported bytes.
func TestAnEditAfterARunWithAnEarlierOnesTotalsLosesNothing(t *testing.T) {
	const steps = "0 a started 0, 400 a stopped 20, 800 a started 0, 1200 a stopped 50, 1600 a started 0, 2000 a stopped 20, 2400 a started 0, " +
		"edit, 2800 b started 37, 3200 b stopped 48"
	requireCount(t, 138<<20, stepsOf(t, libtorrent, steps))
	requireCount(t, 138<<20, stepsOf(t, "-lt0D80-", steps))
}
