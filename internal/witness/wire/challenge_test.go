package wire

import (
	"bufio"
	"slices"
	"strings"
	"testing"
	"time"

	pp "github.com/anacrolix/torrent/peer_protocol"

	"github.com/lanternhold/lanternhold/internal/longtest"
)

const challengePieces, challengePieceBytes = 64, 256

// challenged returns a remote that has shown nothing yet, of which so many pieces are wanted.
func challenged(t *testing.T, seed uint64, holding Holding, takePieces int64) *remote {
	r := newRemote(t, challengePieces*challengePieceBytes, challengePieceBytes, true)
	options := r.fetch.FetchOptions
	options.Needs, options.Challenge, options.Holding = NewNeeds(r.conn.Self.Torrent, takePieces*challengePieceBytes, seed), NewChallenge(seed), holding
	r.fetch = NewFetch(r.conn, options)
	return r
}

func (r *remote) reconnect() {
	r.fetch.End()
	r.fetch, r.requests = NewFetch(r.conn, r.fetch.FetchOptions), nil
}

func (r *remote) show(pieces ...uint) {
	field := make([]bool, challengePieces)
	for _, piece := range pieces {
		field[piece] = true
	}
	r.send(pp.Message{Type: pp.Bitfield, Bitfield: field})
}

func firstPieces(count uint) (pieces []uint) {
	for piece := range count {
		pieces = append(pieces, piece)
	}
	return pieces
}

// serveOnlyPieceZero rejects the other requests, and returns their pieces.
func (r *remote) serveOnlyPieceZero() (lacking []uint) {
	for left := len(r.requests); left > 0 && len(r.requests) > 0; left-- {
		if piece := uint(r.requests[0].Index); piece == 0 {
			r.serve(0)
		} else {
			lacking = append(lacking, piece)
			r.reject(0)
		}
	}
	r.now = r.now.Add(testTimeout + time.Second)
	return lacking
}

func TestOneStoredPiecePassesOnlyIfItIsDrawn(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const seeds, rounds = 2 * challengePieces, 8
	unchoke, everything := pp.Message{Type: pp.Unchoke}, pp.Message{Type: pp.HaveAll}
	for name, play := range map[string]func(r *remote, lacking []uint){
		"shows it alone": func(r *remote, _ []uint) { r.show(0); r.send(unchoke) },
		"allows it fast": func(r *remote, _ []uint) { r.send(everything); r.send(pp.Message{Type: pp.AllowedFast}) },
		"allows the others fast in turn": func(r *remote, _ []uint) {
			for piece := range pp.Integer(challengePieces - 1) {
				r.reconnect()
				r.send(everything)
				r.send(pp.Message{Type: pp.AllowedFast, Index: piece + 1})
			}
			r.send(unchoke)
		},
		"chokes and unchokes": func(r *remote, _ []uint) {
			r.send(everything)
			r.send(pp.Message{Type: pp.Choke})
			r.send(unchoke)
		},
		"comes back without the pieces that it was asked for": func(r *remote, lacking []uint) {
			r.reconnect()
			r.show(slices.DeleteFunc(firstPieces(challengePieces), func(piece uint) bool { return slices.Contains(lacking, piece) })...)
			r.send(unchoke)
		},
	} {
		for _, holding := range []Holding{{}, Announced(0), Announced(challengePieces / 2 * challengePieceBytes)} {
			for _, takePieces := range []int64{1, challengePieces} {
				passed := 0
				for seed := range uint64(seeds) {
					r := challenged(t, seed, holding, takePieces)
					var lacking []uint
					for range rounds {
						play(r, lacking)
						lacking = append(lacking, r.serveOnlyPieceZero()...)
					}
					if len(r.verified) > 0 {
						passed++
					}
					if drawn := r.fetch.Challenge; len(r.verified) > 0 && drawn.piece != 0 {
						t.Fatalf("one that %s passed with %v, and the draw is %d", name, r.verified, drawn.piece)
					}
				}
				if singlesOut := strings.HasSuffix(name, "alone") || strings.HasSuffix(name, "fast"); singlesOut && passed > 0 || passed > 4*seeds/challengePieces {
					t.Errorf("one that %s, with %+v and a take of %d, passed %d of %d times", name, holding, takePieces, passed, seeds)
				}
			}
		}
	}
}

func TestALeechersPiecesMustFitItsAnnounce(t *testing.T) {
	for _, c := range []struct {
		announced, shown uint
		fits             bool
	}{{0, 0, false}, {0, 1, true}, {1, 1, true}, {40, 40, true}, {40, 60, true}, {40, 20, true}, {40, 19, false}, {63, 1, false}} {
		r := challenged(t, 1, Announced(int64(challengePieces-c.announced)*challengePieceBytes), 1)
		r.show(firstPieces(c.shown)...)
		if waiting := r.send(pp.Message{Type: pp.Unchoke}); (waiting == WaitData) != c.fits || (len(r.requests) == 1) != c.fits {
			t.Errorf("%+v: waiting %d for %v", c, waiting, r.requests)
		}
		// It goes on downloading.
		r.show(firstPieces(challengePieces - 1)...)
		if r.serve(0); len(r.verified) != 1 {
			t.Errorf("%+v: verified %v", c, r.verified)
		}
	}
}

func TestPiecesBeforeTheDrawnOneAreReportedWithIt(t *testing.T) {
	r := challenged(t, 1, Announced(0), 3)
	r.send(pp.Message{Type: pp.HaveAll})
	for _, piece := range slices.DeleteFunc(firstPieces(5), func(piece uint) bool { return piece == r.fetch.proof.piece }) {
		r.send(pp.Message{Type: pp.AllowedFast, Index: pp.Integer(piece)})
	}
	for len(r.requests) > 0 {
		r.serve(0)
	}
	if waiting := r.pump(); r.received != 2*challengePieceBytes || len(r.verified) > 0 || waiting != WaitNothing {
		t.Fatalf("while choked it took %d bytes, verified %v, and waits for %d", r.received, r.verified, waiting)
	}
	r.send(pp.Message{Type: pp.Unchoke})
	if r.serve(0); len(r.verified) != 3 || !r.fetch.Needs.Finished() {
		t.Errorf("verified %v", r.verified)
	}
}

func TestASeederIsAskedForTheDrawnPieceThoughItDoesNotShowIt(t *testing.T) {
	for _, serves := range []bool{false, true} {
		r := challenged(t, 1, Announced(0), 1)
		if waiting := r.send(pp.Message{Type: pp.Unchoke}); waiting != WaitNothing || len(r.requests) != 1 {
			t.Fatalf("waiting %d for %v", waiting, r.requests)
		}
		drawn := r.fetch.proof.piece
		if !serves {
			r.now = r.now.Add(testTimeout + time.Second)
			if r.pump(); len(r.requests) > 0 || !r.fetch.Needs.hasRoom() {
				t.Fatalf("it keeps the quota for %v", r.requests)
			}
			r.send(pp.Message{Type: pp.Have, Index: pp.Integer(drawn)})
		}
		if r.serve(0); !slices.Equal(r.verified, []uint{drawn}) {
			t.Errorf("verified %v", r.verified)
		}
	}
}

func TestASuperSeederIsToldThatOnlyTheDrawnPieceIsLacking(t *testing.T) {
	r := challenged(t, 1, Announced(0), 1)
	r.send(pp.Message{Type: pp.Unchoke})
	drawn := r.fetch.proof.piece
	offered := (drawn + 1) % challengePieces
	r.show(offered)
	reject := r.take(0)
	reject.Type = pp.Reject
	if err := r.fetch.Handle(&reject, r.now); err != nil {
		t.Fatal(err)
	}
	r.now = r.now.Add(time.Second)
	var told []uint
	var message pp.Message
	for decoder := (pp.Decoder{R: bufio.NewReader(&r.conn.unsent), MaxLength: 100}); decoder.Decode(&message) == nil; {
		if message.Type == pp.Have {
			told = append(told, uint(message.Index))
		}
	}
	if len(told) != challengePieces-1 || slices.Contains(told, drawn) || told[len(told)-1] != offered {
		t.Fatalf("for the draw %d it announced %v", drawn, told)
	}
	r.send(pp.Message{Type: pp.Have, Index: pp.Integer(drawn)})
	if r.serve(0); !slices.Equal(r.verified, []uint{drawn}) {
		t.Errorf("verified %v", r.verified)
	}
}

func TestOnlyAStandInPassesWhileChoked(t *testing.T) {
	standIns := []uint{7, 9}
	for _, allowed := range []uint{8, 9} {
		r := challenged(t, 1, Announced(0), 1)
		r.fetch.Challenge = NewChallenge(1, standIns...)
		r.send(pp.Message{Type: pp.HaveAll})
		r.send(pp.Message{Type: pp.AllowedFast, Index: pp.Integer(allowed)})
		for len(r.requests) > 0 {
			r.serve(0)
		}
		if (len(r.verified) == 1) != slices.Contains(standIns, allowed) {
			t.Errorf("with piece %d allowed fast, it verified %v", allowed, r.verified)
		}
	}
}

func TestTheDrawnPieceOvertakesOneThatWasAllowedFast(t *testing.T) {
	r := newRemote(t, 64<<20, 1<<20, true)
	options := r.fetch.FetchOptions
	options.Challenge, options.Holding = NewChallenge(1), Announced(0)
	r.fetch = NewFetch(r.conn, options)
	r.send(pp.Message{Type: pp.HaveAll})
	r.send(pp.Message{Type: pp.AllowedFast, Index: pp.Integer(r.fetch.proof.piece+1) % 64})
	r.send(pp.Message{Type: pp.Unchoke})
	for range 1<<20/BlockBytes + pipelineBlocksMin {
		r.serve(0)
	}
	if !slices.Equal(r.verified, []uint{r.fetch.proof.piece}) {
		t.Errorf("after %d bytes it has verified %v", r.received, r.verified)
	}
}

// remindersWithin lets time pass as Pump asks, and counts the times that interest is declared.
func (r *remote) remindersWithin(length time.Duration) (count int) {
	for end := r.now.Add(length); !r.now.After(end); {
		_, delay := r.fetch.Pump(r.now)
		var message pp.Message
		for decoder := (pp.Decoder{R: bufio.NewReader(&r.conn.unsent), MaxLength: 100}); decoder.Decode(&message) == nil; {
			if message.Type == pp.Interested {
				count++
			}
		}
		r.now = r.now.Add(delay)
	}
	return count
}

func TestOnlyARemoteThatChokesTheDrawnPieceIsReminded(t *testing.T) {
	r := challenged(t, 1, Announced(0), 2)
	r.send(pp.Message{Type: pp.HaveAll})
	if got := r.remindersWithin(4 * remindEvery); got != 4 {
		t.Errorf("%d reminders while choked", got)
	}
	r.send(pp.Message{Type: pp.Unchoke})
	if got := r.remindersWithin(4 * remindEvery); got != 0 {
		t.Errorf("%d reminders while unchoked", got)
	}
	r.serve(0)
	r.send(pp.Message{Type: pp.Choke})
	if got := r.remindersWithin(4 * remindEvery); got != 0 || len(r.verified) != 1 {
		t.Errorf("%d reminders after it sent %v", got, r.verified)
	}
}

func TestRemindersEnd(t *testing.T) {
	r := challenged(t, 1, Announced(0), 1)
	r.send(pp.Message{Type: pp.HaveAll})
	if got := r.remindersWithin(time.Hour); got != remindersMax {
		t.Errorf("%d reminders", got)
	}
}
