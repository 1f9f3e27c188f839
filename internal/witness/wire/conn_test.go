package wire

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/anacrolix/torrent/mse"
	pp "github.com/anacrolix/torrent/peer_protocol"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// callEncrypted returns our end of a connection that a Transmission has opened with RC4, and its socket.
func callEncrypted(t *testing.T) (*Conn, net.Conn) {
	self := Identity{Torrent: &Torrent{Size: 1 << 20, PieceLength: BlockBytes}}
	ours, theirs := net.Pipe()
	go func() {
		stream, _, err := mse.InitiateHandshake(theirs, self.Torrent.InfoHash[:], nil, mse.CryptoMethodRC4)
		if err != nil {
			return // which fails our end too
		}
		go func() {
			_ = writeHello(stream, Identity{Torrent: self.Torrent, PeerID: model.PeerID([]byte("-TR3000-000000000000"))})
		}()
		_, _, _ = readHello(stream)
		_, _ = readPeerID(stream, self, extensions)
	}()
	conn, err := shake(t.Context(), ours, func() (*Conn, error) { return respond(ours, func(netip.Addr) []Identity { return []Identity{self} }) })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(conn.Close)
	return conn, theirs
}

// brokenSocket takes deadlines although it cannot be written to, as a uTP connection does after a reset.
type brokenSocket struct{ net.Conn }

func (brokenSocket) SetWriteDeadline(time.Time) error { return nil }

func TestNothingIsWrittenAfterAFailedWrite(t *testing.T) {
	conn, theirs := callEncrypted(t)
	conn.socket = brokenSocket{conn.socket}
	if err := theirs.Close(); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		conn.Send(pp.Message{Type: pp.Interested})
		if conn.Flush() == nil {
			t.Error("a write to a closed connection succeeded")
		}
	}
	conn.PreventRedial()
	conn.Send(pp.Message{Type: pp.Cancel})
	conn.HangUp()
}
