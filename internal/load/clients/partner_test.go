//go:build debian && linux

package clients

import (
	"bufio"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/anacrolix/torrent/metainfo"
	pp "github.com/anacrolix/torrent/peer_protocol"
)

// A recorded torrent's pieces have one block. A leecher begins with the first ownPieces.
const (
	pieceBytes     = 16 << 10
	recordedPieces = 208
	ownPieces      = 16
)

// partner is the only peer of a recorded client, and counts the blocks that pass between them.
// It never announces, and connects only for a trade, so nothing moves at other times.
type partner struct {
	from netip.Addr
	hash metainfo.Hash
	data []byte
	// offered ends the pieces that it has, which begin at ownPieces. owed are those that the client lacks.
	offered int
	owed    map[int]bool
	// taken and given are blocks. onFirst is called before a trade's first one.
	taken, given int
	onFirst      func()
}

// offer gives the partner more pieces.
func (p *partner) offer(pieces int) {
	for end := min(p.offered+pieces, recordedPieces); p.offered < end; p.offered++ {
		p.owed[p.offered] = true
	}
}

// trade connects once. It ends without error when taken has reached a goal and nothing is owed.
func (p *partner) trade(client netip.AddrPort, goal int) error {
	const patience, quiet = 35 * time.Second, 1500 * time.Millisecond
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: p.from.AsSlice()}}).Dial("tcp", client.String())
	if err != nil {
		return err
	}
	defer conn.Close()
	handshake := slices.Concat([]byte(pp.Protocol), make([]byte, 8), p.hash[:], []byte("-XX1000-"+rand.Text()[:12]))
	_, err = conn.Write(handshake)
	if err = errors.Join(err, conn.SetDeadline(time.Now().Add(patience))); err != nil {
		return err
	}
	if _, err = io.ReadFull(conn, handshake); err != nil {
		return err
	}
	send := func(m pp.Message) {
		_, _ = conn.Write(m.MustMarshalBinary()) // the next read fails too
	}
	has := make([]bool, recordedPieces)
	for i := ownPieces; i < p.offered; i++ {
		has[i] = true
	}
	send(pp.Message{Type: pp.Bitfield, Bitfield: has})
	send(pp.Message{Type: pp.Interested})
	send(pp.Message{Type: pp.Unchoke})
	asked := false
	for decoder := (pp.Decoder{R: bufio.NewReader(conn), MaxLength: 2 * pieceBytes}); ; {
		done := p.taken >= goal && len(p.owed) == 0
		if done {
			_ = conn.SetDeadline(time.Now().Add(quiet)) // as above
		}
		var m pp.Message
		if err := decoder.Decode(&m); done && (errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, io.EOF)) {
			return nil
		} else if err != nil {
			return err
		}
		switch {
		case m.Keepalive:
		case m.Type == pp.Choke:
			asked = false
		case m.Type == pp.Unchoke && !asked && p.taken < goal:
			asked = true
			p.onFirst()
			for i := range goal - p.taken {
				send(pp.Message{Type: pp.Request, Index: pp.Integer(i), Length: pieceBytes})
			}
		case m.Type == pp.Piece:
			p.taken++
		case m.Type == pp.Request:
			p.onFirst()
			send(pp.Message{Type: pp.Piece, Index: m.Index, Piece: p.data[m.Index*pieceBytes:][:pieceBytes]})
			p.given++
			delete(p.owed, m.Index.Int())
		}
	}
}
