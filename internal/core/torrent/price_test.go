package torrent_test

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func (r *siteRig) setMovingIn(moving bool) {
	decree(r, directory.ChangeRules, directory.RulesChange{MovingIn: &moving})
}

func (r *siteRig) Query(to fsm.Group, query []byte) ([]byte, error) {
	if to != fsm.Directory {
		return r.rig.Query(to, query)
	}
	return r.directory.Query(query), nil
}

// loggedAct has an id, so the directory keeps the values that it replaces.
func (r *siteRig) loggedAct() directory.Act {
	r.pass(1)
	return directory.Act{ID: uint64(r.nowMs), Actor: "staff"}
}

func (r *siteRig) freeleechBriefly() {
	for _, percent := range []uint16{0, 100} {
		change := directory.TorrentChange{InfoHash: hashOf(1), MultiplierChange: directory.MultiplierChange{DownPercent: &percent}}
		r.must(directory.ChangeTorrent.Do(r, r.loggedAct(), &change))
	}
}

// settle lets the shard's leader do its work, and returns what is charged.
func (r *siteRig) settle() int64 {
	if r.pass(1000).DeferredCharges {
		r.must(pipeline.SettleCharges(r, r.directory, group))
	}
	return r.charged()
}

// The freeleech began after the backup and ended before the restore, so the site has no rule to repeat.
func TestKnownBugAFreeleechThatARestoreLostIsCharged(t *testing.T) {
	r, a := newSiteRig(t), peerOf(1, 1)
	r.send(saying(a, model.EventStarted, 0, 0, 1000), 0)
	r.restore(100, usualIntervalMs)
	r.setMovingIn(true)
	r.send(saying(a, model.EventNone, 0, 600, 400), 0)
	r.setMovingIn(false)
	charged := r.settle()
	knownbug.Expect(t, charged, knownbug.Bound[int64]{Right: 0, Worst: 600}, "%d free bytes are charged", charged)
}

// A bridge ends the move within seconds, so most clients are first heard after it.
func TestARepeatedFreeleechCoversAClientThatIsHeardAfterTheMove(t *testing.T) {
	r, a := newSiteRig(t), peerOf(1, 1)
	r.send(saying(a, model.EventStarted, 0, 0, 1000), 0)
	r.directory.NoteRestore(r.nowMs)
	r.restore(100, usualIntervalMs)
	r.setMovingIn(true)
	r.freeleechBriefly()
	r.setMovingIn(false)
	r.send(saying(a, model.EventNone, 0, 600, 400), 0)
	if charged := r.settle(); charged != 0 {
		t.Errorf("%d bytes across the restore are charged", charged)
	}
	r.send(saying(a, model.EventNone, 0, 900, 100), 0)
	if charged := r.charged(); charged != 300 {
		t.Errorf("%d of the next 300 bytes are charged with their announce", charged)
	}
}

// chargedAfterARepeatedFreeleech has a client that ran across a restore be heard once then has ended the move and the freeleech.
func chargedAfterARepeatedFreeleech(t *testing.T, then func(r *siteRig, endFreeleech, restore func())) int64 {
	r, a := newSiteRig(t), peerOf(1, 1)
	set := func(percent uint16) {
		change := directory.TorrentChange{InfoHash: hashOf(1), MultiplierChange: directory.MultiplierChange{DownPercent: &percent}}
		r.must(directory.ChangeTorrent.Do(r, r.loggedAct(), &change))
	}
	restore := func() {
		r.directory.NoteRestore(r.nowMs)
		r.restore(100, usualIntervalMs)
		r.setMovingIn(true)
	}
	r.send(saying(a, model.EventStarted, 0, 0, 1000), 0)
	restore()
	set(0)
	then(r, func() { set(100) }, restore)
	r.send(saying(a, model.EventNone, 0, 600, 400), 0)
	return r.settle()
}

func restoringAgainAfter(ms int64) func(*siteRig, func(), func()) {
	return func(r *siteRig, endFreeleech, restore func()) {
		endFreeleech()
		r.setMovingIn(false)
		r.pass(ms)
		restore()
		r.setMovingIn(false)
	}
}

func TestARepeatedFreeleechCoversAClientUntilItIsHeard(t *testing.T) {
	for name, then := range map[string]func(*siteRig, func(), func()){
		"it ends after the move":   func(r *siteRig, endFreeleech, _ func()) { r.setMovingIn(false); endFreeleech() },
		"a second restore follows": restoringAgainAfter(1000),
	} {
		if charged := chargedAfterARepeatedFreeleech(t, then); charged != 0 {
			t.Errorf("if %s, %d bytes are charged", name, charged)
		}
	}
}

func TestKnownBugAClientThatIsSilentBetweenTwoRestoresLosesARepeatedFreeleech(t *testing.T) {
	charged := chargedAfterARepeatedFreeleech(t, restoringAgainAfter(3*usualIntervalMs))
	knownbug.Expect(t, charged, knownbug.Bound[int64]{Right: 0, Worst: 600}, "%d free bytes are charged", charged)
}

// The site repeats its rules long after the client has reported, and even stopped.
func TestADownloadUnderALostRuleIsChargedByTheRuleThatTheSiteRepeats(t *testing.T) {
	for name, c := range map[string]struct {
		repeat func(*siteRig, model.Announce)
		want   int64
	}{
		"no rule":         {func(*siteRig, model.Announce) {}, 600},
		"freeleech":       {func(r *siteRig, _ model.Announce) { r.setDownPercent(0) }, 0},
		"half":            {func(r *siteRig, _ model.Announce) { r.setDownPercent(50) }, 300},
		"a higher charge": {func(r *siteRig, _ model.Announce) { r.setDownPercent(200) }, 600},
		"a token":         {func(r *siteRig, _ model.Announce) { r.grantToken() }, 0},
		"a freeleech that has ended again": {func(r *siteRig, _ model.Announce) {
			r.freeleechBriefly()
		}, 0},
		"a sitewide discount that has ended again": {func(r *siteRig, _ model.Announce) {
			for _, percent := range []uint16{50, 100} {
				r.must(directory.ChangeRules.Do(r, r.loggedAct(), &directory.RulesChange{MultiplierChange: directory.MultiplierChange{DownPercent: &percent}}))
			}
		}, 300},
		"a lost discount": {func(r *siteRig, _ model.Announce) { r.repeatDiscounts(50, 70, 150) }, 300},
		"a lost discount in the millisecond of another change": {func(r *siteRig, _ model.Announce) {
			r.must(directory.ChangeRules.Do(r, r.loggedAct(), &directory.RulesChange{
				MultiplierChange: directory.MultiplierChange{DownPercent: new(uint16(90))}, Lost: directory.LostMultipliers{Discount: new(uint16(50))},
			}))
		}, 300},
		"two discounts, one after the other": {func(r *siteRig, _ model.Announce) {
			for _, percent := range []uint16{50, 100} {
				r.must(directory.ChangeRules.Do(r, r.loggedAct(), &directory.RulesChange{MultiplierChange: directory.MultiplierChange{DownPercent: &percent}}))
			}
			half := directory.TorrentChange{InfoHash: hashOf(1), MultiplierChange: directory.MultiplierChange{DownPercent: new(uint16(50))}}
			r.must(directory.ChangeTorrent.Do(r, r.loggedAct(), &half))
		}, 300},
		"a directory that lacks the torrent": {func(r *siteRig, _ model.Announce) {
			r.directory = directory.New(r.policy, new(fsm.MemoryArchive))
			r.directory.NoteRestore(r.nowMs)
			r.setMovingIn(true)
		}, 600},
		"a token that is spent before the move ends": {func(r *siteRig, a model.Announce) {
			r.grantToken()
			r.send(saying(a, model.EventCompleted, 0, 1000, 0), 0)
			r.tokens()
		}, 0},
	} {
		for _, event := range []model.Event{model.EventNone, model.EventStopped} {
			r, a := newSiteRig(t), peerOf(1, 1)
			r.freeleechBriefly() // which the backup knows to have ended
			r.pass(1000)
			r.send(saying(a, model.EventStarted, 0, 0, 1000), 0)
			r.directory.NoteRestore(r.nowMs)
			r.restore(100, usualIntervalMs)
			r.setMovingIn(true)
			r.send(saying(a, event, 0, 600, 400), 0)
			if byPercent := r.downloads(); !maps.Equal(byPercent, map[model.Percent]int64{0: 600}) {
				t.Errorf("%s: at once the bytes by multiplier are %v", name, byPercent)
			}
			r.pass(10 * usualIntervalMs)
			c.repeat(r, a)
			early := r.settle()
			r.setMovingIn(false)
			if charged, again := r.settle(), r.settle(); early != 0 || charged != c.want || again != 0 {
				t.Errorf("%s: %d bytes are charged during the move, %d after it and %d later, want only %d after it", name, early, charged, again, c.want)
			}
		}
	}
}

func TestOnlyTheDownloadAcrossARestoreIsDeferred(t *testing.T) {
	r, a := newSiteRig(t), peerOf(1, 1)
	r.send(saying(a, model.EventStarted, 0, 0, 1000), 0)
	r.restore(100, usualIntervalMs)
	r.setMovingIn(true)
	r.send(saying(a, model.EventNone, 0, 600, 400), 0)
	r.pass(usualIntervalMs)
	r.send(saying(a, model.EventNone, 0, 700, 300), 0)
	if charged := r.settle(); charged != 100 {
		t.Errorf("%d bytes are charged during the move, want the 100 since the restore", charged)
	}
}

func TestATokenCoversWhatWasLackingAndItsWasteButNoMore(t *testing.T) {
	for downloaded, want := range map[int64]map[int64]int64{
		16_000: {0: 16_000}, 16_400: {0: 16_400}, 20_000: {0: 16_500, model.Million: 3500},
	} {
		r, a := newSiteRig(t), peerOf(1, 1)
		r.grantToken()
		r.send(saying(a, model.EventStarted, 0, 0, 16_000), 0)
		r.send(saying(a, model.EventNone, 0, 8000, 8000), 0)
		late := saying(a, model.EventStopped, 0, downloaded, 0)
		a.PeerID[19] = 'x'
		r.send(started(a), 0)
		r.send(late, 0)
		r.expectDownloads(want)
	}
}

// The multipliers change before each announce, and some announces are proven only by a later one. The oracle prices
// each rise by the multipliers of the announce that first reported it.
func TestBytesKeepTheMultipliersOfTheAnnounceThatFirstReportedThem(t *testing.T) {
	late := 0
	for seed := range uint64(200) {
		r, a, random := newRig(t, usualIntervalMs), launch(1, 1, 1), rand.New(rand.NewPCG(seed, 5))
		a.Left, a.NoRedirect = terms.Size, true
		r.echo(a)
		want, got := map[model.Percent]int64{}, map[model.Percent]int64{}
		for step := range 12 {
			r.pass(usualIntervalMs)
			rise, last := 1+random.Int64N(1000), step == 11
			// A restart loses the tracker id, and only its reply can prove the lower counters.
			mayRestart := a.Event == model.EventNone && !last && a.Downloaded > 2*rise
			if a.Event = model.EventNone; mayRestart && random.IntN(3) == 0 {
				a.Event, a.Downloaded, a.Echo = model.EventStarted, 0, model.Receipt{}
			}
			a.Downloaded, a.Uploaded, a.Left = a.Downloaded+rise, a.Downloaded+rise, a.Left-rise
			a.Terms.DownPercent = []model.Percent{0, 50, 100}[random.IntN(3)]
			want[a.Terms.DownPercent] += rise
			r.echo(a)
			r.restart()
			counted := r.downloads()
			if len(counted) == 0 {
				late++
			}
			for percent, bytes := range counted {
				got[percent] += bytes
			}
		}
		if !maps.Equal(got, want) {
			t.Errorf("seed %d: the bytes by multiplier are %v, and not %v", seed, got, want)
		}
	}
	if late == 0 {
		t.Error("no bytes were counted late")
	}
}

// The download is 1000 bytes in two runs, and the last report of the first comes after the snatch.
func TestAnEarlierRunOfAFreeDownloadStaysFreeAfterItsSnatch(t *testing.T) {
	r, first := newSiteRig(t), peerOf(1, 1)
	second := first
	second.PeerID[19] = 'x'
	r.grantToken()
	r.send(saying(first, model.EventStarted, 0, 0, 1000), 0)
	r.send(saying(second, model.EventStarted, 0, 0, 700), 0)
	r.send(saying(second, model.EventCompleted, 0, 700, 0), 0)
	r.tokens()
	r.send(saying(first, model.EventStopped, 0, 300, 700), 0)
	r.expectDownloads(map[int64]int64{0: 1000})
}

func (r *siteRig) repeatDiscounts(percents ...uint16) {
	for _, percent := range percents {
		r.must(directory.ChangeRules.Do(r, r.loggedAct(), &directory.RulesChange{Lost: directory.LostMultipliers{Discount: &percent}}))
	}
}
