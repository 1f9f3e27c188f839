package torrent_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// underID returns an announce of one Transmission under one of its peer ids.
func underID(id byte, event model.Event, uploaded int64) model.Announce {
	a := saying(peerOf(1, 1), event, uploaded, 0, 0)
	copy(a.PeerID[:], "-TR3000-")
	a.PeerID[19] = id
	return a
}

// siteEndpoints are how sites store that client's endpoint: whole, without its port, or not at all.
func siteEndpoints() []netip.AddrPort {
	whole := peerOf(1, 1).Addr
	return []netip.AddrPort{whole, netip.AddrPortFrom(whole.Addr(), 0), netip.AddrPortFrom(netip.IPv4Unspecified(), 0)}
}

func TestAnImportedTransmissionCountsNothingThatAnyOfItsRowsHas(t *testing.T) {
	const none, start, stop = model.EventNone, model.EventStarted, model.EventStopped
	type list = []model.Announce
	second := func(a model.Announce) model.Announce {
		a.Key, a.Addr = a.Key+1, netip.AddrPortFrom(a.Addr.Addr(), a.Addr.Port()+1)
		return a
	}
	replayed := func(a model.Announce) model.Announce {
		a.Addr = addrOf(7)
		return a
	}
	low, high := underID('a', none, 1000), underID('b', none, 5000)
	for name, c := range map[string]struct {
		rows, sent list
		want       int64
	}{
		"own row is the higher": {list{low, high}, list{underID('b', stop, 5700)}, 700},
		"own row is the lower":  {list{low, high}, list{underID('a', stop, 1700)}, 700},
		"next id, one row":      {list{low}, list{underID('c', stop, 1700), underID('c', start, 0)}, 700},
		"next id, two rows":     {list{low, high}, list{underID('c', stop, 5700), underID('c', stop, 5700), high}, 700},
		"one row, replayed":     {list{high}, list{underID('c', stop, 5700), replayed(high)}, 700},
		"its stopped is late":   {list{low, high}, list{underID('c', start, 0), underID('c', stop, 5000)}, 0},
		"a replay comes first":  {list{low, high}, list{low, underID('b', none, 5700)}, 700},
		"two clients":           {list{low, high}, list{underID('c', stop, 1000), second(underID('b', none, 5700))}, 700},
		"a stale leecher's row": {list{saying(low, none, 0, 50, 5), high}, list{second(underID('c', start, 0)), underID('d', start, 0)}, 0},
	} {
		for _, stored := range siteEndpoints() {
			for range 2 {
				slices.Reverse(c.rows)
				r, rows := newSiteRig(t), slices.Clone(c.rows)
				for i := range rows {
					rows[i].Key, rows[i].Addr = 0, stored
				}
				r.importPeers(rows...)
				for _, a := range c.sent {
					r.pass(usualIntervalMs / 3)
					r.send(a, 0)
				}
				if got := r.totals(); got.uploaded != c.want || got.snatches != 0 {
					t.Errorf("%s, at %v, row %c first: %d bytes of %d count, and %d snatches", name, stored, rows[0].PeerID[19], got.uploaded, c.want, got.snatches)
				}
			}
		}
	}
}

func TestASecondLoadVoidsThePeersOfTheFirst(t *testing.T) {
	for _, intervals := range []int{1, 10} { // after ten, some are in the cold log
		r, sleeper, finisher, stayer := newSiteRig(t), peerOf(1, 1), peerOf(2, 1), peerOf(3, 1)
		late := torrent.ImportPart{Ticket: fsm.Ticket(0).Next(r.nowMs), Number: 3, Peers: torrent.Announces{sleeper}}
		r.importPeers(sleeper, saying(finisher, 0, 0, 50, 5), stayer)
		for range intervals {
			r.pass(usualIntervalMs)
		}
		r.must(directory.ChangeRules.Do(r, directory.Act{}, &directory.RulesChange{MovingIn: new(true), Loading: new(true)}))
		call(r.rig, torrent.Unlist, r.directory.Unlistings(0))
		if _, err := torrent.ImportOnce.Call(r, layout.TorrentGroup(sleeper.InfoHash), &late); err == nil || r.listed(1)+r.listed(2) != 0 {
			t.Errorf("after %d intervals the first load's peers are listed, or its late part is taken: %v", intervals, err)
		}
		r.pass(1000)
		r.importPeers(saying(stayer, 0, 1000, 0, 0))
		r.must(directory.ChangeRules.Do(r, directory.Act{}, &directory.RulesChange{MovingIn: new(false)}))
		for range intervals {
			r.pass(usualIntervalMs)
		}
		for _, a := range []model.Announce{saying(sleeper, 0, 5000, 0, 0), started(finisher), saying(stayer, 0, 1700, 0, 0)} {
			r.send(a, 0)
		}
		if got := r.totals(); got.uploaded != 700 || got.snatches != 0 {
			t.Errorf("after %d intervals %d bytes of 700 count, and %d snatches", intervals, got.uploaded, got.snatches)
		}
	}
}

func TestAnImportedTransmissionThatRestartsDuringTheMoveLosesNothing(t *testing.T) {
	for _, stored := range siteEndpoints() {
		r, row := newSiteRig(t), underID('a', model.EventNone, 5000)
		row.Key, row.Addr = 0, stored
		r.importPeers(row)
		r.pass(1000)
		a := r.admit(underID('b', model.EventStarted, 0), 0)
		r.echo(a)
		r.pass(9000)
		a.Event, a.Uploaded = model.EventStopped, 700
		if r.echo(a); r.totals().uploaded != 700 {
			t.Errorf("imported at %v, its run does not count", stored)
		}
	}
}

func TestASecondLoadReportsTheEndOnlyOfPeersThatItLacks(t *testing.T) {
	r, stayer, leaver := newSiteRig(t), underID('a', 0, 0), underID('b', 0, 0)
	stayer.Key, leaver.Key, leaver.Addr = 0, 0, addrOf(7)
	r.importPeers(stayer, leaver)
	r.pass(1000)
	r.must(directory.ChangeRules.Do(r, directory.Act{}, &directory.RulesChange{MovingIn: new(true), Loading: new(true)}))
	call(r.rig, torrent.Unlist, r.directory.Unlistings(0))
	r.pass(1000)
	r.importPeers(stayer)
	rows := newMirror().readPage(r.rig, 10).Peers
	if len(rows) != 2 || slices.ContainsFunc(rows, func(p torrent.PeerState) bool { return p.Active != (p.PeerID == stayer.PeerID) }) {
		t.Errorf("want the end of one peer, and the other as active: %+v", rows)
	}
}
