package wire

import (
	"bytes"
	"io"
	"net"
	"runtime/debug"
	"slices"
	"strings"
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
	conn, err := shake(t.Context(), ours, func() (*Conn, error) { return respond(ours, slices.Values([]Identity{self})) })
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

func hello(payload string) *pp.Message {
	return &pp.Message{Type: pp.Extended, ExtendedPayload: []byte(payload)}
}

func TestADeeplyNestedHelloIsIgnored(t *testing.T) {
	// A parser that recurses needs megabytes for this, and ends the process past the limit.
	defer debug.SetMaxStack(debug.SetMaxStack(1 << 20))
	var conn Conn
	conn.noteHello(hello("d1:a" + strings.Repeat("l", 16_000) + strings.Repeat("e", 16_000) + "1:pi1ee"))
	conn.noteHello(hello("d1:p" + strings.Repeat("l", 32_000)))
	conn.noteHello(hello("d1:md6:ut_pexi1ee1:pi6881e4:reqqi7ee"))
	if conn.Remote().Port() != 6881 || conn.deepestPipeline() != 7 {
		t.Errorf("it has port %d and a queue of %d", conn.Remote().Port(), conn.deepestPipeline())
	}
}

func FuzzHello(f *testing.F) {
	for _, seed := range []string{"d1:pi6881e4:reqqi250ee", "d1:pi-1e4:reqqi-9ee", "d1:p999999999:", "d1:plllle", "de", "d"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, payload string) {
		var conn Conn
		if conn.noteHello(hello(payload)); conn.deepestPipeline() < 1 || conn.deepestPipeline() > DeepPipelineBlocks {
			t.Errorf("a queue of %d", conn.deepestPipeline())
		}
	})
}

// scripted is a socket whose remote sends some bytes, and reads all.
type scripted struct {
	net.Conn
	io.Reader
}

func (s scripted) Read(p []byte) (int, error) { return s.Reader.Read(p) }
func (scripted) Write(p []byte) (int, error)  { return len(p), nil }
func (scripted) RemoteAddr() net.Addr         { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 1} }

func FuzzHandshake(f *testing.F) {
	self := Identity{Torrent: &Torrent{InfoHash: model.InfoHash([]byte("the only known hash!")), Size: 1, PieceLength: 1}}
	var plain bytes.Buffer
	_ = writeHello(&plain, self)
	f.Add(plain.Bytes())
	f.Add(plain.Bytes()[:40])
	f.Add(bytes.Repeat([]byte{0xff}, 700))
	f.Fuzz(func(t *testing.T, stream []byte) {
		_, err := respond(scripted{Reader: bytes.NewReader(stream)}, slices.Values([]Identity{self}))
		if err == nil && !bytes.Contains(stream, self.Torrent.InfoHash[:]) {
			t.Error("a caller got in without the hash")
		}
	})
}
