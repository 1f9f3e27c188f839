package wire

import (
	"bufio"
	"bytes"
	"crypto/sha1"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anacrolix/torrent/bencode"
	"github.com/anacrolix/torrent/metainfo"
	pp "github.com/anacrolix/torrent/peer_protocol"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

const testTimeout = 10 * time.Second

// remote is a scripted seeder on the other end of a fetch, with no socket or clock.
type remote struct {
	t        testing.TB
	data     []byte
	conn     *Conn
	fetch    *Fetch
	now      time.Time
	requests []pp.Message

	received         int64
	verified, failed []uint
}

func (r *remote) Payload(bytes int) { r.received += int64(bytes) }

func (r *remote) Piece(index uint, verified bool) {
	if verified {
		r.verified = append(r.verified, index)
	} else {
		r.failed = append(r.failed, index)
	}
}

func newRemote(t testing.TB, size, pieceBytes int, fast bool) *remote {
	r := &remote{t: t, data: make([]byte, size), now: time.Now()}
	_, _ = rand.NewChaCha8([32]byte{1}).Read(r.data)
	info := metainfo.Info{Length: int64(size), PieceLength: int64(pieceBytes)}
	for piece := range slices.Chunk(r.data, pieceBytes) {
		sum := sha1.Sum(piece)
		info.Pieces = append(info.Pieces, sum[:]...)
	}
	torrent, err := ParseInfo(bencode.MustMarshal(info))
	if err != nil {
		t.Fatal(err)
	}
	r.conn = &Conn{Self: Identity{Torrent: torrent}}
	r.conn.bits.SetBit(pp.ExtensionBitFast, fast)
	r.fetch = NewFetch(r.conn, FetchOptions{
		Needs: NewNeeds(torrent, torrent.Size, 1), Observer: r, RetryTimeout: testTimeout,
	})
	r.send(pp.Message{Type: pp.HaveAll})
	return r
}

// pump lets the fetch act, and takes in its requests and cancels.
func (r *remote) pump() Wait {
	waiting, _ := r.fetch.Pump(r.now)
	for decoder := (pp.Decoder{R: bufio.NewReader(&r.conn.unsent), MaxLength: 100}); ; {
		var message pp.Message
		if decoder.Decode(&message) != nil {
			return waiting
		}
		switch message.Type {
		case pp.Request:
			r.requests = append(r.requests, message)
		case pp.Cancel:
			r.requests = slices.DeleteFunc(r.requests, func(m pp.Message) bool { return m.RequestSpec() == message.RequestSpec() })
		}
	}
}

func (r *remote) send(message pp.Message) Wait {
	if err := r.fetch.Handle(&message, r.now); err != nil {
		r.t.Fatal(err)
	}
	return r.pump()
}

func (r *remote) take(i int) pp.Message {
	request := r.requests[i]
	r.requests = slices.Delete(r.requests, i, i+1)
	return request
}

func (r *remote) serve(i int) {
	request := r.take(i)
	start := int64(request.Index)*r.conn.Self.Torrent.PieceLength + int64(request.Begin)
	block := append(make([]byte, 0, BlockBytes), r.data[start:][:request.Length]...)
	r.send(pp.Message{Type: pp.Piece, Index: request.Index, Begin: request.Begin, Piece: block})
}

func (r *remote) reject(i int) {
	request := r.take(i)
	request.Type = pp.Reject
	r.send(request)
}

func TestEveryPieceVerifiesThroughChokesRejectsAndReordering(t *testing.T) {
	for seed := range uint64(40) {
		random, fast := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		r := newRemote(t, 1_000_001, 70_000, fast)
		for step := 0; len(r.verified) < 15 && step < 10_000; step++ {
			r.now = r.now.Add(10 * time.Millisecond)
			switch roll := random.IntN(20); {
			case roll == 0:
				if !fast {
					r.requests = nil
				}
				r.send(pp.Message{Type: pp.Choke})
			case len(r.requests) == 0:
				r.send(pp.Message{Type: pp.Unchoke})
			case roll == 1 && fast:
				r.reject(random.IntN(len(r.requests)))
			default:
				r.serve(random.IntN(len(r.requests)))
			}
		}
		if len(r.verified) != 15 || len(r.failed) > 0 || r.received != int64(len(r.data)) || r.pump() != WaitNothing {
			t.Errorf("seed %d: received %d bytes, verified %v, failed %v", seed, r.received, r.verified, r.failed)
		}
	}
}

func TestTakesTheFastAllowanceWhileChoked(t *testing.T) {
	r := newRemote(t, 1<<20, 1<<16, true)
	r.send(pp.Message{Type: pp.AllowedFast, Index: 3})
	r.send(pp.Message{Type: pp.AllowedFast, Index: 999})
	for len(r.requests) > 0 {
		r.serve(0)
	}
	if !slices.Equal(r.verified, []uint{3}) || r.pump() != WaitUnchoke {
		t.Errorf("verified %v", r.verified)
	}
}

func TestAWithheldBlockTiesUpLittle(t *testing.T) {
	r := newRemote(t, 16<<20, 8<<20, true)
	r.send(pp.Message{Type: pp.Unchoke})
	for len(r.requests) > 1 {
		r.serve(1)
	}
	if r.received > 2*PipelineBlocksMax*BlockBytes {
		t.Errorf("%d bytes wait behind one block", r.received)
	}
	r.send(pp.Message{Type: pp.Choke})
	r.now = r.now.Add(testTimeout + 1)
	r.pump()
	if len(r.requests) > 0 || !r.fetch.Needs.free.All() {
		t.Errorf("the piece was not given up: %d requests stand", len(r.requests))
	}
}

func TestOurOwnBudgetIsNotTheRemotesDelay(t *testing.T) {
	r := newRemote(t, 1<<20, 1<<16, true)
	r.fetch.Budget = Budget{rate.NewLimiter(1, BlockBytes)}
	if waiting := r.send(pp.Message{Type: pp.Unchoke}); waiting != WaitData || len(r.requests) != 1 {
		t.Fatalf("waiting %d for %d requests", waiting, len(r.requests))
	}
	r.serve(0)
	if r.pump() != WaitNothing {
		t.Error("the remote is charged for time in which nothing was asked of it")
	}
}

func TestBrokenConnectionsTogetherLoseAtMostTheAllowance(t *testing.T) {
	const allowance = 10
	inFlight, lost := semaphore.NewWeighted(allowance), 0
	for range 5 {
		r := newRemote(t, 1<<20, 1<<16, true)
		r.fetch.InFlight = inFlight
		r.send(pp.Message{Type: pp.Unchoke})
		for served := 0; served < 3 && len(r.requests) > 0; served++ {
			r.serve(0)
		}
		lost += len(r.requests)
		r.fetch.End()
	}
	if lost != allowance {
		t.Errorf("%d blocks were outstanding when their connections broke", lost)
	}
}

func TestAFloodOfUnrequestedBlocksEndsTheConnection(t *testing.T) {
	r := newRemote(t, 1<<20, 1<<16, true)
	var err error
	for sent := 0; err == nil && sent <= 2*PipelineBlocksMax; sent++ {
		err = r.fetch.Handle(&pp.Message{Type: pp.Piece, Piece: r.data[:BlockBytes]}, r.now)
	}
	if !errors.Is(err, ErrStrayBlocks) || len(r.verified) > 0 || r.received != (2*PipelineBlocksMax+1)*BlockBytes {
		t.Errorf("error %v after %d bytes", err, r.received)
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(slices.Concat(
		pp.Message{Type: pp.Unchoke}.MustMarshalBinary(),
		pp.Message{Type: pp.Piece, Index: 1, Piece: []byte("abcd")}.MustMarshalBinary(),
		pp.Message{Type: pp.Reject, Length: 4}.MustMarshalBinary(),
		pp.Message{Type: pp.Bitfield, Bitfield: []bool{true, false}}.MustMarshalBinary(),
		pp.Message{Type: pp.Extended, ExtendedPayload: []byte("d1:md6:ut_pexi1ee1:pi6881e1:v3:abce")}.MustMarshalBinary(),
	))
	f.Fuzz(func(t *testing.T, stream []byte) {
		r := newRemote(t, 10, 4, len(stream)%2 == 0)
		for decoder := (pp.Decoder{R: bufio.NewReader(bytes.NewReader(stream)), Pool: &blockPool, MaxLength: messageBytesMax}); ; {
			var message pp.Message
			if decoder.Decode(&message) != nil || r.fetch.Handle(&message, r.now) != nil {
				return
			}
			r.conn.noteHello(&message)
			r.pump()
			if r.fetch.outstanding < 0 || r.fetch.outstanding > PipelineBlocksMax {
				t.Fatalf("%d requests are outstanding", r.fetch.outstanding)
			}
		}
	})
}
