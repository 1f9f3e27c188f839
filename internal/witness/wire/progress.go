package wire

import (
	"math/rand/v2"
	"slices"

	"github.com/bits-and-blooms/bitset"
)

const (
	// ProgressBytesMin is the size from which PeerBanHelper checks a torrent's peers, by its default settings.
	ProgressBytesMin = 50_000_000
	// hiddenFraction of a torrent may be taken and not shown. Derived: a twenty-fifth is under
	// the 10% that PeerBanHelper allows a peer to lag by, and the 7% that it may fall back.
	hiddenFraction = 25
)

// Progress is what one remote is shown of our download. Tools such as PeerBanHelper
// ban an address that has taken more than it shows, over all its connections. So we
// show as many pieces as the bytes ever taken from the remote would fill, and take at most one copy.
//
// Pieces that came over earlier connections are stood in for by random ones. A piece
// that is shown is not requested, so the remote cannot foresee which will be.
//
// A nil *Progress shows nothing and limits nothing.
type Progress struct {
	torrent    *Torrent
	takenBytes int64
	shown      *bitset.BitSet
	count      int64 // of shown
	// finished came over this connection, and are shown before any other.
	finished []uint
}

// NewProgress returns the progress for a remote that has sent us takenBytes of the torrent so far.
func NewProgress(torrent *Torrent, takenBytes int64) *Progress {
	if torrent.Size < ProgressBytesMin {
		return nil
	}
	p := &Progress{torrent: torrent, takenBytes: takenBytes, shown: bitset.New(torrent.Pieces())}
	p.catchUp(nil)
	return p
}

// Shown returns the pieces that a connection opens with.
func (p *Progress) Shown() *bitset.BitSet {
	if p == nil {
		return new(bitset.BitSet)
	}
	return p.shown
}

func (p *Progress) take(bytes int) {
	if p != nil {
		p.takenBytes += int64(bytes)
	}
}

func (p *Progress) finish(piece uint) {
	if p != nil {
		p.finished = append(p.finished, piece)
	}
}

// shownMax leaves out a piece, because seeders hang up on one another.
func (p *Progress) shownMax() int64 { return int64(p.torrent.Pieces()) - 1 }

func (p *Progress) lags() bool {
	return p != nil && p.count < p.shownMax() && p.takenBytes > p.count*p.torrent.PieceLength+p.torrent.Size/hiddenFraction
}

// catchUp shows pieces that are not in progress until it no longer lags, and returns them.
func (p *Progress) catchUp(begun []*piece) (added []uint) {
	var others []uint
	for p.lags() {
		if len(p.finished) == 0 && others == nil {
			others = p.standIns(begun)
		}
		from := &p.finished
		if len(p.finished) == 0 {
			from = &others
		}
		if len(*from) == 0 {
			break
		}
		piece := (*from)[0]
		*from = (*from)[1:]
		p.shown.Set(piece)
		p.count++
		added = append(added, piece)
	}
	return added
}

func (p *Progress) standIns(begun []*piece) []uint {
	free := p.shown.Complement()
	for _, piece := range begun {
		free.Clear(piece.index)
	}
	pieces := slices.AppendSeq([]uint{}, free.EachSet())
	rand.Shuffle(len(pieces), func(i, j int) { pieces[i], pieces[j] = pieces[j], pieces[i] })
	return pieces
}

// hasRoom reports whether another piece would leave what we take under one copy.
func (p *Progress) hasRoom(begun []*piece) bool {
	if p == nil {
		return true
	}
	promised := p.takenBytes
	for _, piece := range begun {
		promised += piece.missingBytes
	}
	return promised == 0 || promised+p.torrent.PieceLength <= p.shownMax()*p.torrent.PieceLength
}

// allowed returns those of the remote's pieces that may be begun.
func (p *Progress) allowed(has *bitset.BitSet, begun []*piece) *bitset.BitSet {
	if !p.hasRoom(begun) {
		return new(bitset.BitSet)
	}
	if p == nil || p.count == 0 {
		return has
	}
	return has.Difference(p.shown)
}
