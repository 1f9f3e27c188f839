package wire

import (
	"math/rand/v2"
	"sync"

	"github.com/bits-and-blooms/bitset"
)

// Needs hands out the pieces that one downloader still wants, each to one
// connection at a time, in random order. It is safe for concurrent use.
type Needs struct {
	torrent *Torrent
	// whole is set for a Share, and pays for its pieces too. Its lock is taken second.
	whole *Needs

	mu   sync.Mutex
	free *bitset.BitSet // neither verified nor claimed
	// quotaBytes is what may still be claimed. It is charged a whole piece at a
	// time, since part of a piece proves nothing.
	quotaBytes int64
	claims     int
	// copies counts the claims on pieces that were not free, which a Challenge can make.
	copies   map[uint]int
	random   *rand.Rand
	done     chan struct{}
	finished bool
}

// NewNeeds wants whole pieces up to quotaBytes in all, and at least one if the
// quota is positive.
func NewNeeds(torrent *Torrent, quotaBytes int64, seed uint64) *Needs {
	n := &Needs{
		torrent: torrent, free: bitset.New(torrent.Pieces()).Complement(),
		random: rand.New(rand.NewPCG(seed, 0)), done: make(chan struct{}), copies: map[uint]int{},
	}
	n.quotaBytes = Quota(torrent, quotaBytes)
	n.maybeFinish()
	return n
}

// Share returns needs for one drawn piece out of this quota, whichever pieces other shares have had.
// It allows for a stand-in, and for a few that are broken off.
func (n *Needs) Share() *Needs {
	const attempts = 4
	n.mu.Lock()
	defer n.mu.Unlock()
	share := NewNeeds(n.torrent, attempts*n.torrent.PieceBytes(0), n.random.Uint64())
	share.whole = n
	return share
}

// charge takes some of the quota for a share's piece, and reports whether there was enough.
func (n *Needs) charge(bytes int64) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.exhausted() {
		return false
	}
	n.quotaBytes -= bytes
	n.claims++
	return true
}

// Quota returns the most that Needs claims for a take.
func Quota(torrent *Torrent, takeBytes int64) int64 {
	if takeBytes <= 0 {
		return 0
	}
	return max(takeBytes, torrent.PieceBytes(0))
}

// Done is closed once nothing is being fetched and nothing more will be.
func (n *Needs) Done() <-chan struct{} { return n.done }

// Finished reports whether Done is closed.
func (n *Needs) Finished() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.finished
}

// Stop lets the pieces in progress finish, and starts no more.
func (n *Needs) Stop() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.quotaBytes = -n.torrent.Size // below what any release can refund
	n.maybeFinish()
}

// endShare is called when the drawn piece has come, which is all that a share is for.
func (n *Needs) endShare() {
	if n.whole != nil {
		n.Stop()
	}
}

// exhausted reports whether no piece is left that the quota covers.
func (n *Needs) exhausted() bool {
	piece, ok := n.free.NextSet(0)
	return !ok || n.quotaBytes < n.torrent.PieceBytes(piece)
}

func (n *Needs) maybeFinish() {
	if !n.finished && n.claims == 0 && n.exhausted() {
		n.finished = true
		close(n.done)
	}
}

// wantsAny reports whether claim would succeed.
func (n *Needs) wantsAny(offered *bitset.BitSet) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.open() && n.free.IntersectionCardinality(offered) > 0 && (n.whole == nil || n.whole.wantsAny(offered))
}

// claim reserves one of the offered pieces, each as likely as any other.
func (n *Needs) claim(offered *bitset.BitSet) (piece uint, ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.open() {
		return 0, false
	}
	candidates := n.free.Intersection(offered)
	count := candidates.Count()
	if count == 0 {
		return 0, false
	}
	piece = candidates.Select(n.random.UintN(count))
	return piece, n.take(piece)
}

// claimThis reserves one piece, even if it has come or is coming from another remote.
func (n *Needs) claimThis(piece uint) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.open() && n.take(piece)
}

// take is called with mu held.
func (n *Needs) take(piece uint) bool {
	if n.whole != nil && !n.whole.charge(n.torrent.PieceBytes(piece)) {
		return false
	}
	if !n.free.Test(piece) {
		n.copies[piece]++
	}
	n.free.Clear(piece)
	n.quotaBytes -= n.torrent.PieceBytes(piece)
	n.claims++
	return true
}

// open reports whether another piece may be claimed. A share has one at a time. The caller holds mu.
func (n *Needs) open() bool { return !n.exhausted() && (n.whole == nil || n.claims == 0) }

// hasRoom reports whether claimThis would succeed.
func (n *Needs) hasRoom() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.open() && (n.whole == nil || n.whole.hasRoom())
}

// hasSpare reports whether the quota would cover a further piece after the next. A share never does.
func (n *Needs) hasSpare() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.whole == nil && n.quotaBytes >= 2*n.torrent.PieceLength
}

// release ends a claim. An unverified piece is wanted again, and the bytes of it
// that never came return to the quota.
func (n *Needs) release(piece uint, verified bool, refundBytes int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.copies[piece] > 0 {
		n.copies[piece]--
	} else {
		n.free.SetTo(piece, !verified)
	}
	n.quotaBytes += refundBytes
	n.claims--
	if n.whole != nil {
		n.whole.release(piece, false, refundBytes) // another share may have that piece too
	}
	n.maybeFinish()
}
