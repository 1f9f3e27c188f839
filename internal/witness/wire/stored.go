package wire

import (
	"context"
	"crypto/sha1"
	"encoding"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pp "github.com/anacrolix/torrent/peer_protocol"
)

const (
	// storedPipelineBlocks bounds a StoredPiece's requests, and the blocks that it holds out of order.
	storedPipelineBlocks = 32
	// storedStall is how long a connection may leave its requests unanswered before another gets its turn.
	storedStall = 20 * time.Second
)

// StoredPiece is the one piece of a storage audit. It is drawn beforehand among all pieces, whatever a remote shows, and
// its blocks are kept through chokes and new connections. It is safe for concurrent use.
//
// The audited member is first asked for a drawn block. Other seeders may then send the rest, and
// the piece's hash shows whether that block was right. One connection has requests out at a time, so no block is taken twice.
type StoredPiece struct {
	torrent *Torrent
	done    chan struct{}

	mu         sync.Mutex
	piece      *piece
	drawnBlock int
	resumed    bool
	// turn is the connection with requests out, and senders those whose blocks are in the piece.
	turn    *StoredFetch
	senders []Observer
	state   StoredState
}

// StoredState is how far a StoredPiece has come.
type StoredState struct {
	Piece uint
	// Asked is set once the drawn block has been requested, and Begun once it has come.
	Asked, Begun bool
	// BlockAt is when the last block came.
	BlockAt time.Time
	// Good is set if the hash is right. Junk is set if it is wrong, and one accountable connection sent all of the piece.
	Good, Junk bool
}

// NewStoredPiece returns the one that a secret seed decides. It goes on from an earlier one's Partial, if that can be read.
func NewStoredPiece(torrent *Torrent, seed uint64, partial string) *StoredPiece {
	offset := rand.New(rand.NewPCG(seed, 2)).Int64N(torrent.Size)
	index := uint(offset / torrent.PieceLength)
	s := &StoredPiece{
		torrent: torrent, done: make(chan struct{}), state: StoredState{Piece: index},
		piece: newPiece(torrent, index), drawnBlock: int(offset % torrent.PieceLength / BlockBytes),
	}
	s.resume(partial)
	return s
}

// Partial returns the number of blocks that have been hashed and the hash's state, or nothing if those are none or all.
// A saturated member that is a torrent's only seeder can need many tries for one piece.
func (s *StoredPiece) Partial() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	state, err := s.piece.sum.(encoding.BinaryMarshaler).MarshalBinary()
	if err != nil || s.piece.hashed == 0 || s.piece.missingBytes == 0 {
		return ""
	}
	return fmt.Sprintf("%d %x", s.piece.hashed, state)
}

func (s *StoredPiece) resume(partial string) {
	p, sum := s.piece, sha1.New()
	var hashed int
	var state []byte
	if _, err := fmt.Sscanf(partial, "%d %x", &hashed, &state); err != nil || hashed < 0 || hashed >= len(p.blocks) {
		return
	}
	if sum.(encoding.BinaryUnmarshaler).UnmarshalBinary(state) != nil {
		return
	}
	p.sum, p.hashed, p.missingBytes = sum, hashed, p.sizeBytes-int64(hashed)*BlockBytes
	for block := range hashed {
		p.blocks[block] = blockReceived
	}
	// The member must send a block in each try, so that no other seeder is troubled on its behalf alone.
	s.resumed, s.drawnBlock = true, max(s.drawnBlock, hashed)
}

// Done is closed once the piece is whole.
func (s *StoredPiece) Done() <-chan struct{} { return s.done }

// State returns how far it has come.
func (s *StoredPiece) State() StoredState {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state
}

// StoredFetch is one connection's part in a StoredPiece.
type StoredFetch struct {
	Piece    *StoredPiece
	Observer Observer
	Budget   Budget
	Progress *Progress
	// Accountable is set if the remote can only be the audited member, and Other if it is another seeder.
	Accountable, Other bool

	conn *Conn
	remoteState
	// requested has the blocks that it has asked for, and heardAt is when it asked for the first or got the last.
	requested map[int]bool
	heardAt   time.Time
	// askAt is the end of a pause after a reject or a stall, or for the budget.
	askAt                time.Time
	reminders            int
	interested, narrowed bool
}

// Run opens the connection and asks for the piece, until that is whole or the connection or ctx ends. It returns the
// remote's further messages. A connection to another seeder must not be run before the piece has begun.
func (f *StoredFetch) Run(ctx context.Context, conn *Conn) <-chan *pp.Message {
	s := f.Piece
	f.conn, f.remoteState, f.requested = conn, newRemoteState(s.torrent), map[int]bool{}
	messages := conn.Open(f.Progress.Shown().Clone().Clear(s.piece.index))
	f.showInterest()
	defer f.locked(f.cancel)
	for ticks := time.Tick(remindEvery); conn.Flush() == nil; f.locked(f.request) {
		select {
		case <-ctx.Done():
			return messages
		case <-s.done:
			return messages
		case <-ticks:
			f.remind()
		case message, open := <-messages:
			if !open {
				return messages
			}
			f.locked(func() { f.follow(message) })
		}
	}
	return messages
}

func (f *StoredFetch) locked(run func()) {
	f.Piece.mu.Lock()
	defer f.Piece.mu.Unlock()
	if run(); f.Piece.turn == f && len(f.requested) == 0 {
		f.Piece.turn = nil
	}
}

// showInterest withholds it from a super-seeder until that shows the piece, since libtorrent offers another only to a peer without interest.
func (f *StoredFetch) showInterest() {
	wanted, kind := !f.narrowed || f.has.Test(f.Piece.piece.index), pp.NotInterested
	if wanted {
		kind = pp.Interested
	}
	if wanted != f.interested {
		f.interested = wanted
		f.conn.Send(pp.Message{Type: kind})
	}
}

// remind is for aria2, as in Fetch.remind.
func (f *StoredFetch) remind() {
	if f.interested && !f.unchoked && f.reminders < remindersMax {
		f.reminders++
		f.conn.Send(pp.Message{Type: pp.Interested})
	}
}

func (f *StoredFetch) follow(message *pp.Message) {
	f.handle(message)
	defer f.showInterest()
	p := f.Piece.piece
	block, ours := p.block(message)
	switch {
	case message.Type == pp.Choke && !f.allowedFast.Test(p.index):
		clear(f.requested) // a block that comes all the same is taken
	case message.Type == pp.Reject && ours:
		delete(f.requested, block)
		f.allowedFast.Clear(p.index)
		f.askAt = time.Now().Add(rejectBackoff)
		f.narrow()
	case message.Type == pp.Piece:
		f.Observer.Payload(len(message.Piece))
		if ours {
			f.receive(block, message.Piece)
		}
	}
}

// narrow tells a super-seeding libtorrent that we lack only the drawn piece, as in Fetch.followReject.
func (f *StoredFetch) narrow() {
	index := f.Piece.piece.index
	if f.narrowed || f.has.Test(index) || f.has.Count() > superSeededMax {
		return
	}
	f.narrowed = true
	for _, offered := range [...]bool{false, true} {
		for piece := range f.has.Len() {
			if f.has.Test(piece) == offered && piece != index {
				f.conn.Send(pp.Message{Type: pp.Have, Index: pp.Integer(piece)})
			}
		}
	}
}

func (f *StoredFetch) receive(block int, data []byte) {
	s, p := f.Piece, f.Piece.piece
	delete(f.requested, block)
	inReach := block == s.drawnBlock || s.state.Begun && block < p.hashed+storedPipelineBlocks
	if !s.state.Asked || !inReach || p.blocks[block] == blockReceived {
		return
	}
	f.heardAt = time.Now()
	if !slices.Contains(s.senders, f.Observer) {
		s.senders = append(s.senders, f.Observer)
	}
	s.state.Begun, s.state.BlockAt = true, f.heardAt
	if p.add(block, data); p.missingBytes > 0 {
		return
	}
	s.state.Good = p.verify(s.torrent)
	alone := len(s.senders) == 1 && !s.resumed
	s.state.Junk = !s.state.Good && alone && f.Accountable
	for i := 0; i < len(s.senders) && (s.state.Good || s.state.Junk); i++ {
		s.senders[i].Piece(p.index, s.state.Good)
	}
	close(s.done)
}

func (f *StoredFetch) cancel() {
	for block := range f.requested {
		f.conn.Send(f.Piece.piece.message(pp.Cancel, block))
	}
	clear(f.requested)
}

// mayTakeTurn lets another seeder go before the member, since it is dialled only once the member is too slow.
func (f *StoredFetch) mayTakeTurn(now time.Time) bool {
	holder := f.Piece.turn
	if holder == nil || holder == f {
		return true
	}
	return now.Sub(holder.heardAt) > storedStall || f.Other && !holder.Other
}

// request asks for the drawn block, and once that has come for the others in order.
func (f *StoredFetch) request() {
	s, p, now := f.Piece, f.Piece.piece, time.Now()
	if s.turn != f || now.Sub(f.heardAt) > 2*storedStall {
		f.cancel()
	}
	if mayAsk := f.interested && (f.unchoked || f.allowedFast.Test(p.index)); !mayAsk || now.Before(f.askAt) || !f.mayTakeTurn(now) {
		return
	}
	from, to := p.hashed, min(p.hashed+storedPipelineBlocks, len(p.blocks))
	if !s.state.Begun {
		from, to = s.drawnBlock, s.drawnBlock+1
	}
	for block := from; block < to && !now.Before(f.askAt); block++ {
		if p.blocks[block] == blockReceived || f.requested[block] {
			continue
		}
		if len(f.requested) == 0 {
			s.turn, f.heardAt = f, now
		}
		f.requested[block], s.state.Asked = true, true
		f.conn.Send(p.message(pp.Request, block))
		f.askAt = now.Add(f.Budget.ReserveBlock())
	}
}
