package torrent_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// hybridRig is a site that has registered both hashes of a hybrid.
type hybridRig struct {
	*siteRig
	first, second model.InfoHash
	// echoes are the tracker ids of its one client, which also follows redirects.
	echoes map[model.InfoHash]model.Receipt
	// sharesID keeps one of them for both hashes, and lags allows a "try again".
	sharesID, lags bool
}

func newHybridRig(t *testing.T) *hybridRig {
	return &hybridRig{newSiteRig(t), hashOf(1), hashOf(2), map[model.InfoHash]model.Receipt{}, false, false}
}

func (r *hybridRig) Query(group fsm.Group, query []byte) ([]byte, error) {
	if group == fsm.Directory {
		return r.directory.Query(query), nil
	}
	return r.siteRig.Query(group, query)
}

func (r *hybridRig) pair() {
	_, err := directory.NameHybrids.Call(r, fsm.Directory, &directory.Hybrids{{V1: r.first, V2: r.second}})
	r.must(err)
}

func (r *hybridRig) register(hash model.InfoHash) {
	r.pass(1000)
	row := directory.TorrentRow{InfoHash: hash, Size: 1000, PieceLength: 10, Rules: directory.TorrentRules{Revive: true}}
	r.must(directory.Import(r, directory.Act{}, &directory.Rows{Torrents: []directory.TorrentRow{row}}))
	r.must(r.directory.Serves(hash))
}

func (r *hybridRig) delete(hash model.InfoHash) {
	r.pass(1000)
	decree(r.siteRig, directory.DeleteTorrent, directory.Deletion{InfoHash: hash})
	r.unlist()
}

// admit returns what a node would do with a now. That may be done later, as by a node that lags.
func (r *hybridRig) admit(a model.Announce, hash model.InfoHash) (send func()) {
	a.InfoHash, a.Echo, a.URL = hash, r.echoes[hash], 0x12345
	if _, err := r.directory.Authorize(&a, passkeyOf(int(a.Member), 0)); err != nil && !a.CountOnly {
		return func() {}
	}
	last := r.directory.HandOver(&a, r.nowMs)
	return func() {
		if last != nil {
			r.must(torrent.MoveAccount(r, layout, last, &a))
		}
		reply, err := r.announce(&a)
		if errors.Is(err, fsm.ErrUnavailable) && r.lags {
			return
		}
		r.must(err)
		r.restart()
		if !reply.Ticket.Empty() && a.Ticket.Empty() {
			a.Ticket, a.NoRedirect = reply.Ticket, true
			r.admit(a, hash)()
		} else if !reply.Receipt.Empty() {
			r.echoes[hash] = reply.Receipt
			if r.sharesID {
				r.echoes[r.first], r.echoes[r.second] = reply.Receipt, reply.Receipt
			}
		}
	}
}

// scan replays a request from another address, and follows any redirect.
func (r *hybridRig) scan(a model.Announce) {
	r.pass(1000)
	scanner := hybridRig{r.siteRig, r.first, r.second, map[model.InfoHash]model.Receipt{a.InfoHash: a.Echo}, false, false}
	a.Addr = addrOf(999)
	scanner.admit(a, a.InfoHash)()
}

func (r *hybridRig) report(uploaded int64, hashes ...model.InfoHash) {
	r.pass(usualIntervalMs)
	for _, hash := range hashes {
		r.admit(saying(peerOf(1, 1), periodic, uploaded, 0, 0), hash)()
	}
}

func (r *hybridRig) expect(uploaded int64) {
	r.Helper()
	if got := r.totals().uploaded; got != uploaded {
		r.Errorf("counted %d of %d", got, uploaded)
	}
}

// The client announces both hashes. The first is deleted and uploaded again, so each counts for a while in the other's place.
func TestAHybridsHashesTakeTurnsWithoutRecounting(t *testing.T) {
	r := newHybridRig(t)
	r.report(0, r.first, r.second)
	r.pair()
	r.report(1000, r.first, r.second)
	r.delete(r.first)
	r.report(1000, r.first, r.second)
	r.report(1200, r.first, r.second)
	r.register(r.first)
	r.report(1200, r.first, r.second)
	r.report(1230, r.first, r.second)
	r.expect(1230)
}

func TestAHybridThatIsServedByItsSecondHashKeepsTheFirstsLastReports(t *testing.T) {
	r := newHybridRig(t)
	r.pair()
	r.report(0, r.first)
	r.report(100, r.first)
	r.delete(r.first)
	r.report(350, r.first)
	r.expect(350)
}

func TestALaggingNodeDoesNotUndoAHandover(t *testing.T) {
	r := newHybridRig(t)
	r.pair()
	r.lags = true
	r.report(0, r.first, r.second)
	late := r.admit(saying(peerOf(1, 1), periodic, 100, 0, 0), r.first)
	r.delete(r.first)
	r.report(100, r.second)
	late()
	r.report(300, r.first, r.second)
	late = r.admit(saying(peerOf(1, 1), periodic, 400, 0, 0), r.second)
	r.register(r.first)
	r.report(400, r.first)
	late()
	r.report(700, r.second, r.first)
	r.expect(700)
}

func TestAStragglerThatMovesAnAccountAddsNothing(t *testing.T) {
	r := newHybridRig(t)
	r.pair()
	r.report(0, r.first)
	r.report(340, r.first)
	r.delete(r.first)
	r.report(350, r.first)
	r.admit(saying(peerOf(1, 1), periodic, 340, 0, 0), r.second)()
	r.report(400, r.second, r.first)
	r.report(500, r.second, r.first)
	r.expect(500)
}

func TestAReplayThatMovesAnAccountAddsNothing(t *testing.T) {
	r := newHybridRig(t)
	r.pair()
	r.report(0, r.first, r.second)
	r.report(100, r.first, r.second)
	r.report(300, r.first, r.second)
	r.delete(r.first)
	r.pass(usualIntervalMs / 2)
	replay := saying(peerOf(1, 1), periodic, 100, 0, 0)
	replay.InfoHash = r.second
	r.scan(replay)
	r.report(400, r.second, r.first)
	r.report(500, r.second, r.first)
	r.expect(500)
}

// Clients know one hash or both, announce them in any order and at any distance, and pause and resume. A scanner replays them.
func TestAHybridsClientsAreCountedExactlyThroughAnyTurns(t *testing.T) {
	for seed := range uint64(300) {
		r, random := newHybridRig(t), rand.New(rand.NewPCG(seed, 8))
		known := [][]model.InfoHash{{r.first}, {r.first, r.second}, {r.second, r.first}}[seed%3]
		var counter, total int64
		var sent []model.Announce
		numbered := seed%4 == 3
		r.sharesID = seed%4 == 1
		say := func(event model.Event, moves bool) {
			for i, hash := range known {
				if moves && (i == 0 || event == periodic && random.IntN(2) == 0) {
					rise := random.Int64N(1000)
					counter, total = counter+rise, total+rise
					r.pass(usualIntervalMs / 2)
				}
				a := saying(peerOf(1, 1), event, counter, 0, 0)
				if a.InfoHash, a.Echo = hash, r.echoes[hash]; numbered {
					a.Seq = uint64(1 + len(sent))
				}
				sent = append(sent, a)
				r.admit(a, hash)()
			}
		}
		say(model.EventStarted, false)
		r.pair()
		for step, deleted := 0, false; step < 20; step++ {
			switch choice := random.IntN(6); {
			case choice == 0 && deleted:
				r.register(r.first)
				deleted = false
			case choice == 0:
				r.delete(r.first)
				deleted = true
			case choice == 1 && (!deleted || len(known) == 2): // the runs of a client that is refused are not this test's matter
				say(model.EventStopped, true)
				r.pass(usualIntervalMs)
				counter = 0
				say(model.EventStarted, false)
			case choice == 2:
				r.scan(sent[random.IntN(len(sent))])
			default:
				say(periodic, true)
			}
		}
		say(model.EventStopped, true)
		if got := r.totals().uploaded; got != total {
			t.Errorf("seed %d: counted %d of %d", seed, got, total)
		}
	}
}

func TestAWrongSecondHashChangesNoCountInAnyOrderOrAfterASnapshot(t *testing.T) {
	for wrongOnesBefore := range 20 {
		r := newHybridRig(t)
		for i := range 20 {
			if i == wrongOnesBefore {
				r.pair()
			}
			_, err := directory.NameHybrids.Call(r, fsm.Directory, &directory.Hybrids{{V1: r.first, V2: hashOf(1000 + i)}})
			r.must(err)
		}
		if wrongOnesBefore%2 == 0 {
			r.must(r.directory.Restore(r.directory.Snapshot(nil)))
		}
		r.report(0, r.first, r.second)
		r.report(100, r.first, r.second)
		r.delete(r.first)
		for _, uploaded := range []int64{200, 300, 400} {
			r.report(uploaded, r.first, r.second)
		}
		r.expect(400)
	}
}

func TestUndoingAnUndoGivesAHybridItsTurnBack(t *testing.T) {
	r := newHybridRig(t)
	r.first, r.lags = hashOf(1000), true
	r.pass(1000)
	_, err := directory.ImportWhole(r, directory.Act{ID: 1 << 20}, &directory.Rows{
		Torrents: []directory.TorrentRow{{InfoHash: r.first, V2Hash: &r.second, Size: 1000, PieceLength: 10}},
	}, false, &r.policy)
	r.must(err)
	r.report(0, r.first, r.second)
	for undone := uint64(1); undone <= 4; undone++ {
		r.pass(1000)
		r.must(directory.Undo(r, directory.Act{ID: (undone + 1) << 20}, directory.ActID(undone<<20)))
		r.unlist()
		r.must(r.directory.Restore(r.directory.Snapshot(nil)))
		if served := r.directory.Serves(r.first) == nil; served != (undone%2 == 0) {
			t.Fatalf("after undo %d, the first hash is served: %v", undone, served)
		}
		r.report(100*int64(undone), r.first, r.second)
		r.expect(100)
	}
}

func TestUndoingAnUndoRegistersAnyTorrentAnew(t *testing.T) {
	r, hash := newHybridRig(t), hashOf(1000)
	_, err := directory.ImportWhole(r, directory.Act{ID: 1 << 20}, &directory.Rows{Torrents: []directory.TorrentRow{{InfoHash: hash, Size: 1000, PieceLength: 10}}}, false, &r.policy)
	r.must(err)
	for undone := uint64(1); undone <= 2; undone++ {
		r.pass(1000)
		r.must(directory.Undo(r, directory.Act{ID: (undone + 1) << 20}, directory.ActID(undone<<20)))
	}
	if got := r.directory.RegisteredAtMs(hash); got != r.nowMs {
		t.Errorf("at %d, it is registered since %d", r.nowMs, got)
	}
}
