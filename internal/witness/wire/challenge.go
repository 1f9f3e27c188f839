package wire

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"github.com/bits-and-blooms/bitset"
)

// unfinishedPiecesMax is how many pieces' worth of a leecher's announced progress may lie in pieces that it cannot show yet.
// Transmission and aria2 count those, and work on about one for each peer that serves them.
const unfinishedPiecesMax = 32

// singledShareMax bounds the pieces that a draw avoids to an eighth, so that naming some raises the odds of the rest by little.
const singledShareMax = 8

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
// The remote cannot steer the draw. A seeder's is made among all pieces, and a leecher's among those that it shows,
// once they fit its announce. The draw then stands through chokes, rejects and new connections. It is safe for concurrent use.
type Challenge struct {
	// standIns are pieces that a remote can foresee. One is taken and reported while it chokes us, but passes nothing.
	standIns []uint

	mu     sync.Mutex
	random *rand.Rand
	// drawn is set once there is a piece, and settled once that cannot change.
	drawn, settled bool
	piece          uint
	// stoodIn is set once a stand-in has come.
	stoodIn bool
	// passed has the endpoints that have sent the piece.
	passed map[netip.AddrPort]bool
}

// NewChallenge returns one that a secret seed decides.
func NewChallenge(seed uint64, standIns ...uint) *Challenge {
	return &Challenge{standIns: standIns, random: rand.New(rand.NewPCG(seed, 1)), passed: map[netip.AddrPort]bool{}}
}

// draw returns the piece, unless the remote has yet to show enough.
//
// Audits are repeated, so a remote that offers its one piece each time would in the end be lucky. A draw that falls on one of a few
// pieces that it has singled out is therefore made again among the others. That happens once, or it could steer the draw step by step.
func (c *Challenge) draw(torrent *Torrent, holding Holding, remote *remoteState) (piece uint, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	pool := func() *bitset.BitSet {
		if holding.leftBytes == 0 {
			return bitset.New(torrent.Pieces()).Complement()
		}
		return remote.has
	}
	if !c.drawn && (holding.leftBytes == 0 || holding.fits(torrent, remote.has.Count())) {
		c.piece, c.drawn = c.pick(pool()), true
	}
	if !c.drawn || c.settled {
		return c.piece, c.drawn
	}
	singled := remote.allowedFast
	if holding.leftBytes == 0 && remote.has.Count() <= superSeededMax {
		singled = singled.Union(remote.has)
	}
	if singled.Test(c.piece) && singledShareMax*singled.Count() <= pool().Count() {
		c.piece, c.settled = c.pick(pool().Difference(singled)), true
	}
	return c.piece, true
}

// pick avoids the stand-ins if it can, since the cluster takes none of them for a drawn piece.
func (c *Challenge) pick(pieces *bitset.BitSet) uint {
	others := pieces.Clone()
	for _, piece := range c.standIns {
		others.Clear(piece)
	}
	if others.Any() {
		pieces = others
	}
	return pieces.Select(c.random.UintN(pieces.Count()))
}

// standIn returns one that a remote offers, unless one has come already.
func (c *Challenge) standIn(remote *remoteState) (piece uint, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, piece := range c.standIns {
		if !c.stoodIn && remote.allowedFast.Test(piece) && remote.has.Test(piece) {
			return piece, true
		}
	}
	return 0, false
}

// settle is called before the piece is requested, which gives it away. It reports false if another connection has just changed the draw.
func (c *Challenge) settle(piece uint) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.settled = true
	return c.piece == piece || slices.Contains(c.standIns, piece)
}

// note takes a verified piece, and reports whether its sender has now passed, or else whether it is a stand-in.
func (c *Challenge) note(from netip.AddrPort, piece uint) (passed, standIn bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.settled && piece == c.piece {
		c.passed[from] = true
	}
	standIn = slices.Contains(c.standIns, piece)
	c.stoodIn = c.stoodIn || standIn
	return c.passed[from], standIn
}

func (c *Challenge) passedBy(remote netip.AddrPort) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.passed[remote]
}
