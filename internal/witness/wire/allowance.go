package wire

import (
	"errors"
	"io"
	"sync"
)

const (
	// unaskedBytesMax is what a remote may send beyond the blocks that it is asked for, and beyond haveBytes for each
	// piece. A choke or a cancel leaves up to a pipeline in flight.
	unaskedBytesMax = 2*PipelineBlocksMax*BlockBytes + 256<<10
	haveBytes       = 32
	// callBytes is what a handshake is counted as, and blockFrameBytes covers a block's framing and a reject.
	callBytes       = 4 << 10
	blockFrameBytes = 64
)

// ErrOverAllowance ends a connection whose remote has used up its Allowance.
var ErrOverAllowance = errors.New("the remote sent more than it was asked for")

// Allowance bounds all that one remote can make us read, over any number of connections. Each request adds
// a block to it, up to twice the take. It is safe for concurrent use, and a nil one bounds nothing.
type Allowance struct {
	mu                       sync.Mutex
	leftBytes, earnableBytes int64
}

// NewAllowance returns that of a remote from which up to takeBytes of a torrent are wanted.
func NewAllowance(torrent *Torrent, takeBytes int64) *Allowance {
	return &Allowance{leftBytes: unaskedBytesMax + haveBytes*int64(torrent.Pieces()), earnableBytes: 2 * min(takeBytes, torrent.Size)}
}

// UsedUp reports whether nothing more is read from the remote.
func (a *Allowance) UsedUp() bool { return !a.spend(0) }

// AdmitCall counts a connection that the remote has opened, and reports whether that is allowed.
func (a *Allowance) AdmitCall() bool { return a.spend(callBytes) }

func (a *Allowance) spend(bytes int) (allowed bool) {
	if a == nil {
		return true
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.leftBytes -= int64(bytes)
	return a.leftBytes >= 0
}

// request notes that the remote is asked for a block.
func (a *Allowance) request(bytes int64) {
	if a == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.leftBytes >= 0 && a.earnableBytes > 0 {
		a.leftBytes, a.earnableBytes = a.leftBytes+bytes+blockFrameBytes, a.earnableBytes-bytes
	}
}

type allowedReader struct {
	io.Reader
	allowance *Allowance
}

func (r allowedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if !r.allowance.spend(n) {
		return 0, ErrOverAllowance
	}
	return n, err
}
