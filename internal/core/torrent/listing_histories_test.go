package torrent_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// mislistings counts the arrivals after which a member is not listed as the last request that it has sent, of those that have arrived.
type mislistings struct{ arrivals, missing, lingering, wrongRole int }

func (m *mislistings) all() int { return m.missing + m.lingering + m.wrongRole }

func (m *mislistings) play(r *rig, arrived []request) {
	var heard replies
	newest := &arrived[0]
	for i := range arrived {
		q := &arrived[i]
		r.pass(epochMs + q.atMs - r.nowMs)
		if heard.exchange(r, q); q.serial > newest.serial {
			newest = q
		}
		if q.atMs-newest.atMs > usualIntervalMs && newest.Event != stop {
			continue // it may have lapsed
		}
		before := m.all()
		listed := len(r.listedPeersOf(hashOf(1)).Peers) > 0
		leeches := call(r, torrent.ReadLeeching, torrent.LeechingRequest{Member: q.Member}).Torrents > 0
		switch m.arrivals++; {
		case !listed && newest.Event != stop:
			m.missing++
		case listed && newest.Event == stop:
			m.lingering++
		case listed && leeches != (newest.Left > 0 && newest.Event != paused):
			m.wrongRole++
		}
		if *historyShown {
			fmt.Printf("level %d %9.1f s number %d run %d %x %v %-9v up %d down %d left %d, copy %t, read %t: listed %t, wrong %t\n", r.policy.Level,
				float64(q.atMs)/1000, q.serial, q.run, q.PeerID[18:], q.Addr, q.Event, q.Uploaded, q.Downloaded, q.Left, q.again, q.isRead(), listed, m.all() > before)
		}
	}
}

func TestListingsOfGeneratedHistories(t *testing.T) {
	oneMachine := func(all []habits) []habits {
		return slices.DeleteFunc(all, func(h habits) bool { return h.copies > 0 })
	}
	for name, group := range map[string][]habits{
		"stock": oneMachine(echoingAs(latest, stockClients()...)), "echoing": oneMachine(echoingAs(latest, everyClient()...)), "deaf": oneMachine(everyClient()),
	} {
		for _, n := range networks {
			t.Run(name+"/"+n.name, func(t *testing.T) {
				t.Parallel()
				var old, now mislistings
				for seed := *historyFirst; seed < *historyFirst+uint64(max(1, *histories/5)); seed++ {
					h := group[seed%uint64(len(group))]
					arrived := generate(h, n, seed, 60).arrived
					old.play(newRigAt(t, model.Level4, usualIntervalMs), arrived)
					now.play(newRig(t, usualIntervalMs), arrived)
				}
				t.Logf("level 4: %+v; now: %+v", old, now)
				switch {
				case n == network{name: n.name} && name != "deaf" && now.all() > 0:
					t.Error("a client that echoes is listed wrongly without a fault")
				case now.all() > old.all(), name == "stock" && 2*now.all() > old.all():
					t.Error("too many listings are wrong")
				}
			})
		}
	}
}
