package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// A site may move in with its counts of snatches and without its peers. Until each of its clients has been heard, one that
// finished at the old tracker looks like one that finished in the time that a restore lost.

// peerlessMove says whether a backup may be from that time.
type peerlessMove struct {
	// countedAtMs is when an import last raised a count of snatches, or zero.
	countedAtMs int64
	hasPeers    bool
}

func (m *peerlessMove) Code(c *codec.Coder) {
	codec.Int(c, &m.countedAtMs)
	codec.Bool(c, &m.hasPeers)
}

func (s *Shard) noteImportedSnatches() {
	if s.frame.Policy.Follows(model.PeerlessMoves) && !s.peerlessMove.hasPeers {
		s.peerlessMove.countedAtMs = s.frame.Clock.NowMs
	}
}

func (s *Shard) noteImportedPeer() {
	if s.frame.Policy.Follows(model.PeerlessMoves) {
		s.peerlessMove = peerlessMove{hasPeers: true}
	}
}

// forgetSettledMove comes with a restore, and drops a move whose clients the backup has heard.
func (s *Shard) forgetSettledMove() {
	if max(s.peerlessMove.countedAtMs, s.sealer.MovingInAtMs) < s.frame.Clock.Ago(window.ListedMs(&s.frame.Policy)) {
		s.peerlessMove.countedAtMs = 0
	}
}

// mayHaveImportedItsSnatch reports whether the swarm's count may hold the snatch of a client that the latest backup lacks.
func (s *Shard) mayHaveImportedItsSnatch(sw *swarms.Swarm) bool {
	return s.peerlessMove.countedAtMs != 0 && sw.Snatches > 0 && s.frame.BeforeRestore(s.peerlessMove.countedAtMs)
}
