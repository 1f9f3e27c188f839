package wire

import (
	"math/rand/v2"
	"net/netip"
	"sync"

	"github.com/bits-and-blooms/bitset"
)

// unfinishedPiecesMax is how many pieces' worth of a leecher's announced progress may lie in pieces that it cannot show yet.
// Transmission and aria2 count those, and work on about one for each peer that serves them.
const unfinishedPiecesMax = 32

// Holding is how much of a torrent a remote is taken to have. The zero value, for a remote of which nothing is
// known, demands the most: that it has whichever piece is drawn.
type Holding struct {
	announced bool
	leftBytes int64
}

// Announced returns the holding of a member whose announce said that it lacks leftBytes.
func Announced(leftBytes int64) Holding { return Holding{true, max(0, leftBytes)} }

// Most returns the larger of two holdings, of those that were announced.
func (h Holding) Most(other Holding) Holding {
	if !h.announced || other.announced && other.leftBytes < h.leftBytes {
		return other
	}
	return h
}

func (h Holding) seeds() bool { return h.announced && h.leftBytes == 0 }

// fits reports whether a leecher that shows so many pieces can have what it has announced.
func (h Holding) fits(torrent *Torrent, shown uint) bool {
	pieces := max(0, torrent.Size-h.leftBytes) / torrent.PieceLength
	return shown > 0 && int64(shown) >= pieces-min(pieces/2, unfinishedPiecesMax)
}

// Challenge is the draw of the one piece that shows that a remote holds what it has announced. Any other piece
// may be the only one that it has, so none is reported as verified until this one has come.
//
// The remote has no say in the draw. A seeder's is made among all pieces, and a leecher's among those that it shows,
// once they fit its announce. The draw then stands through chokes, rejects and new connections. It is safe for concurrent use.
type Challenge struct {
	seed uint64

	mu    sync.Mutex
	drawn bool
	piece uint
	// passed has the endpoints that have sent the piece.
	passed map[netip.AddrPort]bool
}

// NewChallenge returns one that a secret seed decides.
func NewChallenge(seed uint64) *Challenge {
	return &Challenge{seed: seed, passed: map[netip.AddrPort]bool{}}
}

// draw returns the piece, unless the remote has yet to show enough.
func (c *Challenge) draw(torrent *Torrent, holding Holding, shown *bitset.BitSet) (piece uint, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.drawn {
		return c.piece, true
	}
	random := rand.New(rand.NewPCG(c.seed, 1))
	if holding.leftBytes == 0 {
		c.piece, c.drawn = random.UintN(torrent.Pieces()), true
	} else if count := shown.Count(); holding.fits(torrent, count) {
		c.piece, c.drawn = shown.Select(random.UintN(count)), true
	}
	return c.piece, c.drawn
}

// note takes a verified piece, and reports whether its sender has now passed.
func (c *Challenge) note(from netip.AddrPort, piece uint) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.drawn && piece == c.piece {
		c.passed[from] = true
	}
	return c.passed[from]
}

func (c *Challenge) passedBy(remote netip.AddrPort) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.passed[remote]
}
