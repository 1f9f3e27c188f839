package wire

import (
	"net/netip"
	"testing"

	pp "github.com/anacrolix/torrent/peer_protocol"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The member shows every piece and chokes the witness, as a busy libtorrent does. It stores only the piece that it allows fast.
func TestKnownBugOneForeseenPiecePassesATour(t *testing.T) {
	const tours = 8
	passed := 0
	for seed := range uint64(tours) {
		r := challenged(t, seed, Announced(0), 1)
		standIns := AllowedFastFor(r.conn.Self.Torrent, netip.MustParseAddr("192.0.2.1"))
		stored := pp.Integer(standIns[0])
		r.fetch.Challenge = NewChallenge(seed, standIns...)
		r.send(pp.Message{Type: pp.HaveAll})
		r.send(pp.Message{Type: pp.AllowedFast, Index: stored})
		for len(r.requests) > 0 && r.requests[0].Index == stored {
			r.serve(0)
		}
		passed += len(r.verified)
	}
	knownbug.ExpectUnsized(t, passed < tours/2, "with one piece of %d it passes %d of %d tours", challengePieces, passed, tours)
}
