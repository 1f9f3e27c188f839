package wire

import (
	"errors"
	"slices"
	"time"

	pp "github.com/anacrolix/torrent/peer_protocol"
	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sync/semaphore"
)

const (
	pipelineBlocksMin = 4
	// failedPiecesMax bad pieces end the connection, so that one poisoner cannot
	// use up a quota that honest peers would fill.
	failedPiecesMax = 2
	rejectBackoff   = 250 * time.Millisecond
	// recheckEvery is how soon a fetch notices a piece that another has released.
	recheckEvery = 500 * time.Millisecond
)

// Reasons to end a connection and not to make it again.
var (
	ErrBadPieces   = errors.New("the remote sent pieces that failed their hash check")
	ErrStrayBlocks = errors.New("the remote sent blocks that were not requested")
)

// Wait is what a fetch is waiting for.
type Wait uint8

// The states of a fetch.
const (
	// WaitNothing covers the time in which the remote owes us nothing: it has no
	// piece that we want, or our own limits hold us back.
	WaitNothing Wait = iota
	WaitUnchoke
	WaitData
)

// Observer is told what a fetch receives, on the goroutine that drives it.
type Observer interface {
	// Payload reports every block that arrives, requested or not.
	Payload(bytes int)
	// Piece reports the hash check of a piece that came whole from this remote.
	Piece(index uint, verified bool)
}

// FetchOptions shape a fetch.
type FetchOptions struct {
	Needs    *Needs
	Observer Observer
	// Budget paces requests, in bytes. Its burst must cover a block.
	Budget Budget
	// InFlight, if set, has a unit for each block that the fetches sharing it may
	// have outstanding. Blocks outstanding when a connection ends keep theirs, so it
	// also bounds, for good, what remotes can have sent and we never got.
	InFlight *semaphore.Weighted
	// Deep fills the deepest pipeline that the remote takes, from the first request.
	Deep bool
	// Progress, if set, is what the remote is shown of our download.
	Progress *Progress
	// Challenge, if set, draws the piece that the remote must send before any is reported as verified, from its Holding.
	Challenge *Challenge
	Holding   Holding
	// RetryTimeout is how long a silent remote keeps the pieces that it has begun.
	RetryTimeout time.Duration
}

// Fetch is the downloading half of one connection. Its owner passes every message
// to Handle, and calls Pump after each and whenever Pump's delay has passed.
type Fetch struct {
	FetchOptions
	conn *Conn

	remoteState
	interested bool
	proof      proof

	pieces      []*piece
	outstanding int
	// recentBlocks decays by half each second, so it is one to two seconds of
	// traffic. A pipeline that deep fills the link and still drains quickly.
	recentBlocks int
	halvedAt     time.Time
	progressAt   time.Time
	retryAt      time.Time // after a reject
	paidAt       time.Time // when the block already charged to the budget may be requested

	failedPieces, strayBlocks int
}

// NewFetch starts downloading from a connection.
func NewFetch(conn *Conn, options FetchOptions) *Fetch {
	return &Fetch{FetchOptions: options, conn: conn, remoteState: newRemoteState(conn.Self.Torrent), proof: proof{owed: options.Challenge != nil}}
}

// PipelineMax returns the most requests that the fetch keeps outstanding.
func (f *Fetch) PipelineMax() int {
	if f.Deep {
		return f.conn.deepestPipeline()
	}
	return PipelineBlocksMax
}

// pipelineBlocks returns how many requests should be outstanding now.
func (f *Fetch) pipelineBlocks() int {
	if f.Deep {
		return f.PipelineMax()
	}
	return min(pipelineBlocksMin+f.recentBlocks/2, PipelineBlocksMax)
}

// RemoteComplete reports whether the remote says that it has every piece.
func (f *Fetch) RemoteComplete() bool { return f.has.All() }

// Handle takes one message from the remote. An error ends the connection.
func (f *Fetch) Handle(message *pp.Message, now time.Time) error {
	f.handle(message)
	switch message.Type {
	case pp.Choke:
		if !f.conn.Fast() { // with the extension, each request gets its own reject
			f.forgetRequests()
		}
	case pp.Unchoke:
		f.progressAt, f.retryAt = now, now
	case pp.Reject:
		if p, block := f.find(message); p != nil && p.blocks[block] == blockRequested {
			p.blocks[block] = blockWanted
			f.answered(1)
			f.allowedFast.Clear(p.index)
			f.retryAt = now.Add(rejectBackoff)
			f.followReject(p)
		}
	case pp.Piece:
		return f.receive(message, now)
	}
	return nil
}

func (f *Fetch) find(message *pp.Message) (*piece, int) {
	for _, p := range f.pieces {
		if block, ok := p.block(message); ok {
			return p, block
		}
	}
	return nil, 0
}

func (f *Fetch) receive(message *pp.Message, now time.Time) error {
	f.Observer.Payload(len(message.Piece))
	f.Progress.take(len(message.Piece))
	p, block := f.find(message)
	if p == nil || p.blocks[block] != blockRequested {
		f.strayBlocks++
		if f.strayBlocks > 2*f.PipelineMax() { // a choke or a cancel leaves at most one pipeline in flight
			return ErrStrayBlocks
		}
		return nil
	}
	f.answered(1)
	f.recentBlocks++
	f.strayBlocks = max(0, f.strayBlocks-1)
	f.progressAt = now
	p.add(block, message.Piece)
	if p.missingBytes > 0 {
		return nil
	}
	verified := p.verify(f.conn.Self.Torrent)
	if verified {
		f.noteVerified(p.index)
	} else {
		f.Observer.Piece(p.index, false)
	}
	f.pieces = slices.DeleteFunc(f.pieces, func(other *piece) bool { return other == p })
	f.Needs.release(p.index, verified, 0)
	if verified {
		f.Progress.finish(p.index)
		return nil
	}
	f.failedPieces++
	if f.failedPieces >= failedPiecesMax {
		return ErrBadPieces
	}
	return nil
}

func (f *Fetch) forgetRequests() {
	for _, p := range f.pieces {
		for block, state := range p.blocks {
			if state == blockRequested {
				p.blocks[block] = blockWanted
			}
		}
	}
	f.answered(f.outstanding)
}

// answered ends some outstanding requests.
func (f *Fetch) answered(blocks int) {
	f.outstanding -= blocks
	if f.InFlight != nil {
		f.InFlight.Release(int64(blocks))
	}
}

// End cancels the pieces in progress and gives them back, when the connection ends.
func (f *Fetch) End() {
	f.InFlight = nil
	f.abandon(everyPiece)
}

func everyPiece(*piece) bool { return true }

func (f *Fetch) abandon(chosen func(*piece) bool) {
	f.pieces = slices.DeleteFunc(f.pieces, func(p *piece) bool {
		if !chosen(p) {
			return false
		}
		for block, state := range p.blocks {
			if state == blockRequested {
				f.conn.Send(p.message(pp.Cancel, block))
				f.answered(1)
			}
		}
		f.Needs.release(p.index, false, p.missingBytes)
		return true
	})
}

// Pump queues the requests that are due. It returns what the fetch now waits for,
// and how soon to call again if no message comes.
func (f *Fetch) Pump(now time.Time) (Wait, time.Duration) {
	if now.Sub(f.halvedAt) >= time.Second {
		f.recentBlocks, f.halvedAt = f.recentBlocks/2, now
	}
	if now.Sub(f.progressAt) > f.RetryTimeout {
		f.proof.refused = f.proof.refused || slices.ContainsFunc(f.pieces, f.isUnanswered)
		f.abandon(everyPiece)
	} else if !f.unchoked && f.outstanding == 0 {
		f.abandon(func(p *piece) bool { return p.missingBytes == p.sizeBytes && !f.allowedFast.Test(p.index) })
	}
	f.followChallenge()
	for _, piece := range f.Progress.catchUp(f.pieces) {
		f.conn.Send(pp.Message{Type: pp.Have, Index: pp.Integer(piece)})
	}
	if wanted := len(f.pieces) > 0 || f.wantsDrawn() || f.Needs.wantsAny(f.offered()); wanted != f.interested {
		f.interested = wanted
		kind := pp.NotInterested
		if wanted {
			kind = pp.Interested
		}
		f.conn.Send(pp.Message{Type: kind})
	}
	if !f.interested {
		return WaitNothing, recheckEvery
	}
	delay, heldBack := f.request(now)
	delay = min(delay, f.remind(now))
	switch {
	case heldBack && f.outstanding == 0:
		f.progressAt = now // the remote is not the one being slow
		return WaitNothing, delay
	case !f.owesData():
		return WaitNothing, delay
	case f.unchoked:
		return WaitData, delay
	}
	return WaitUnchoke, delay
}

// offered returns the pieces that the fetch may begin.
func (f *Fetch) offered() *bitset.BitSet { return f.Progress.allowed(f.has, f.pieces) }

// request fills the pipeline. It returns how soon it might fill it further, and
// whether our own limits stopped it.
func (f *Fetch) request(now time.Time) (delay time.Duration, heldBack bool) {
	if now.Before(f.retryAt) {
		return f.retryAt.Sub(now), false
	}
	for f.outstanding < f.pipelineBlocks() {
		p, block := f.nextBlock(now)
		if p == nil {
			break
		}
		if f.paidAt.IsZero() {
			f.paidAt = now.Add(f.Budget.ReserveBlock())
		}
		if now.Before(f.paidAt) {
			return min(f.paidAt.Sub(now), recheckEvery), true
		}
		if f.InFlight != nil && !f.InFlight.TryAcquire(1) {
			return recheckEvery, true
		}
		f.paidAt = time.Time{}
		p.blocks[block] = blockRequested
		f.outstanding++
		f.conn.Send(p.message(pp.Request, block))
	}
	return recheckEvery, false
}

// nextBlock chooses a block that the remote would serve now, beginning a piece if
// need be. A remote that holds back one block cannot make us keep more than about
// a pipeline of later ones.
func (f *Fetch) nextBlock(now time.Time) (*piece, int) {
	f.beginDrawn(now)
	held := 0
	for _, p := range f.pieces {
		held += len(p.early)
	}
	for _, p := range f.pieces {
		block, ok := p.nextWanted()
		if ok && (f.unchoked || f.allowedFast.Test(p.index)) && (held < PipelineBlocksMax || block == p.hashed) {
			return p, block
		}
	}
	if held >= PipelineBlocksMax || len(f.pieces) >= f.PipelineMax() || !f.unchoked && f.allowedFast.None() {
		return nil, 0
	}
	index, ok := f.claim()
	if !ok {
		return nil, 0
	}
	if len(f.pieces) == 0 {
		f.progressAt = now
	}
	f.pieces = append(f.pieces, newPiece(f.conn.Self.Torrent, index))
	return f.pieces[len(f.pieces)-1], 0
}
