package wire

import (
	"net/netip"
	"slices"
	"testing"

	pp "github.com/anacrolix/torrent/peer_protocol"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The member shows every piece and chokes the witness, as a busy libtorrent does. It allows all five foreseeable pieces fast.
func TestOneForeseenPiecePassesNoTour(t *testing.T) {
	for seed := range uint64(2 * challengePieces) {
		r := challenged(t, seed, Announced(0), 8)
		torrent := r.conn.Self.Torrent
		standIns := model.AllowedFast(torrent.InfoHash, torrent.Pieces(), netip.MustParseAddr("192.0.2.1"))
		share, challenge := r.fetch.Needs.Share(), NewChallenge(seed, standIns...)
		r.fetch.Needs, r.fetch.Challenge = share, challenge
		serveAll := func() {
			for len(r.requests) > 0 {
				r.serve(0)
			}
		}
		r.send(pp.Message{Type: pp.HaveAll})
		for _, piece := range standIns {
			r.send(pp.Message{Type: pp.AllowedFast, Index: pp.Integer(piece)})
		}
		serveAll()
		if passed := challenge.passedBy(r.conn.Remote()); passed || share.Finished() || !slices.Equal(r.verified, standIns[:1]) {
			t.Fatalf("seed %d: while it chokes, it has sent %v, and has passed: %t", seed, r.verified, passed)
		}
		r.send(pp.Message{Type: pp.Unchoke})
		serveAll()
		if !share.Finished() || len(r.verified) != 2 || slices.Contains(standIns, r.verified[1]) {
			t.Fatalf("seed %d: after an unchoke it has sent %v, and could foresee %v", seed, r.verified, standIns)
		}
	}
}
