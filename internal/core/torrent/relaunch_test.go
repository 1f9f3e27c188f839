package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// relaunchRig has a client that has uploaded 1,000 bytes and echoed, which have been taken out of the totals.
type relaunchRig struct {
	*siteRig
	last model.Announce
}

func newRelaunchRig(t *testing.T, prefix string) *relaunchRig {
	r := &relaunchRig{newSiteRig(t), peerOf(1, 1)}
	copy(r.last.PeerID[:], prefix)
	r.run()
	return r
}

func (r *relaunchRig) run() {
	r.say(&r.last, start, 0)
	r.say(&r.last, periodic, 1000)
	r.totals()
}

// say sends a client's next announce an interval later, and leaves the reply's tracker id in a.
func (r *relaunchRig) say(a *model.Announce, event model.Event, uploaded int64) {
	r.pass(usualIntervalMs)
	*a = saying(*a, event, uploaded, a.Downloaded, a.Left)
	r.echo(a)
	r.restart()
}

// next returns the client as it is after a restart.
func (r *relaunchRig) next() *model.Announce {
	a := r.last
	a.PeerID[19]++
	a.Key, a.Echo = a.Key+2, model.Receipt{}
	return &a
}

func (r *rig) expectUploaded(want int64) {
	r.Helper()
	if got := r.totals().uploaded; got != want {
		r.Errorf("counted %d of %d", got, want)
	}
}

func TestARelaunchWhoseStartedIsLostCountsFromZero(t *testing.T) {
	for _, prefix := range []string{libtorrent, transmission, transmission4, "-lt0D80-", "A2-1-36-"} {
		for _, event := range []model.Event{start, periodic, stop} {
			r := newRelaunchRig(t, prefix)
			a, late := r.next(), r.next()
			r.say(a, event, 300)
			r.expectUploaded(300)
			late.Event, late.Uploaded = event, 300
			r.mustAnnounce(late)
			late.Event, late.Uploaded = start, 0
			r.mustAnnounce(late)
			if r.expectUploaded(0); event != stop {
				r.say(a, periodic, 450)
				r.expectUploaded(150)
			}
		}
	}
}

func TestARelaunchsDownloadHasTheTermsOfItsFirstAnnounce(t *testing.T) {
	r := newRelaunchRig(t, libtorrent)
	r.last.Downloaded, r.last.Left = 400, 600
	r.say(&r.last, periodic, 1000)
	r.totals()
	a := r.next()
	a.Downloaded, a.Left, a.Terms.DownPercent = 600, 0, 50
	r.say(a, model.EventCompleted, 10)
	if got := r.downloads(); len(got) != 1 || got[50] != 600 {
		t.Errorf("the downloads by multiplier are %v", got)
	}
}

func TestAFirstAnnounceThatMayHaveBeenPaidIsABase(t *testing.T) {
	for name, change := range map[string]func(*relaunchRig, *model.Announce){
		"it keeps its totals":          func(_ *relaunchRig, a *model.Announce) { a.Uploaded = 1200 },
		"it is at another endpoint":    func(_ *relaunchRig, a *model.Announce) { a.Addr = addrOf(7) },
		"it is another member's":       func(_ *relaunchRig, a *model.Announce) { a.Member = 2 },
		"it is not measured":           func(_ *relaunchRig, a *model.Announce) { copy(a.PeerID[:], "-UT2210-") },
		"it has had a tracker id":      func(_ *relaunchRig, a *model.Announce) { a.Echo = model.ForeignReceipt },
		"it is mirrored":               func(_ *relaunchRig, a *model.Announce) { a.Unread = true },
		"it numbers its requests":      func(_ *relaunchRig, a *model.Announce) { a.Seq = 2 },
		"a restore has come between":   func(r *relaunchRig, _ *model.Announce) { r.restore(100, usualIntervalMs) },
		"a move has come between":      func(r *relaunchRig, _ *model.Announce) { r.importPeers(peerOf(2, 1)) },
		"a hybrid's other hash counts": func(r *relaunchRig, a *model.Announce) { a.Authorization.TookOverAtMs = r.nowMs },
		"the last launch never echoed": func(r *relaunchRig, a *model.Announce) {
			r.last.Addr, a.Addr = addrOf(7), addrOf(7)
			r.last.PeerID[18]++
			r.send(started(*r.next()), 0)
			r.send(saying(*r.next(), periodic, 1000, 0, 0), 0)
			r.totals()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRelaunchRig(t, libtorrent)
			a := r.next()
			a.Uploaded = 300
			r.pass(1000)
			change(r, a)
			r.say(a, start, a.Uploaded)
			a.Seq *= 2
			r.say(a, periodic, a.Uploaded+5)
			r.expectUploaded(5)
		})
	}
}

// A copy of what the other tracker has paid looks like a relaunch, but brings no tracker id back.
func TestARelaunchSoonAfterAMoveCountsOnceItEchoes(t *testing.T) {
	r := &relaunchRig{newSiteRig(t), peerOf(1, 1)}
	r.importPeers(peerOf(2, 1))
	r.run()
	a := r.next()
	r.say(a, start, 300)
	r.send(saying(*r.next(), start, 300, 0, 0), 0)
	r.expectUploaded(0)
	r.say(a, periodic, 450)
	r.expectUploaded(450)
}

func TestASecondClientAtOneEndpointKeepsItsBaseAtAMove(t *testing.T) {
	r := &relaunchRig{newSiteRig(t), peerOf(1, 1)}
	r.importPeers(peerOf(2, 1))
	for _, r.last.Uploaded = range []int64{1000, 1001} {
		r.pass(60_000)
		r.echo(&r.last)
	}
	second := r.next()
	r.say(second, periodic, 300)
	r.say(second, periodic, 305)
	r.expectUploaded(6)
}

func TestARelaunchAfterANightCountsFromZero(t *testing.T) {
	for _, prefix := range []string{libtorrent, transmission, transmission4, "-lt0D80-", "A2-1-36-"} {
		for name, c := range map[string]struct {
			change func(*relaunchRig, *model.Announce)
			want   int64
		}{
			"as it was":           {func(*relaunchRig, *model.Announce) {}, 450},
			"at another endpoint": {func(_ *relaunchRig, a *model.Announce) { a.Addr = addrOf(7) }, 150},
			"after a restore":     {func(r *relaunchRig, _ *model.Announce) { r.restore(100, usualIntervalMs) }, 150},
			"after a move":        {func(r *relaunchRig, _ *model.Announce) { r.importPeers(peerOf(2, 1)) }, 150},
		} {
			r := newRelaunchRig(t, prefix)
			r.say(&r.last, stop, 1000)
			for range 12 * 60 {
				r.pass(60_000)
			}
			if len(call(r.rig, torrent.Peers, torrent.PeersRequest{Member: 1}).Peers) > 0 {
				t.Fatal("the client is still listed")
			}
			a := r.next()
			c.change(r, a)
			r.say(a, periodic, 300)
			r.say(a, periodic, 450)
			if got := r.totals().uploaded; got != c.want {
				t.Errorf("%s %s: counted %d, want %d", prefix, name, got, c.want)
			}
		}
	}
}
