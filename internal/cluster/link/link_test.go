package link

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/pki"
	"github.com/lanternhold/lanternhold/internal/core/codec"
)

const timeout = 15 * time.Second

// end is a Mesh with a listener, and a Handler that records what it hears.
type end struct {
	*Mesh
	t       *testing.T
	address string

	mu       sync.Mutex
	downs    int
	messages [][]byte
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func start(t *testing.T, authority *pki.Authority, node, store, genesis uint64) *end {
	t.Helper()
	listener := must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	e := &end{t: t, address: listener.Addr().String()}
	e.Mesh = New(Config{
		Identity: must(authority.Issue(node)), Store: store, Genesis: genesis, Origin: Origin{Founding: 1}, Learned: func(Origin) {},
		Address: e.address, Handler: e, Logger: slog.New(slog.DiscardHandler),
	})
	go func() {
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			e.Accept(raw)
		}
	}()
	t.Cleanup(func() {
		_ = listener.Close()
		e.Close()
	})
	return e
}

func (e *end) Receive(_ Peer, batch *Batch) {
	messages := batch.Messages
	e.mu.Lock()
	defer e.mu.Unlock()
	e.messages = append(e.messages, messages...)
}

func (e *end) Down(Peer) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.downs++
}

func (e *end) Serve(_ Peer, stream *Stream) { _, _ = io.Copy(stream, stream) }

func (e *end) await(what string, done func() bool) {
	e.t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(5 * time.Millisecond) {
		e.mu.Lock()
		ok := done()
		e.mu.Unlock()
		if ok {
			return
		}
		if time.Now().After(deadline) {
			e.t.Fatalf("never saw %s", what)
		}
	}
}

func (e *end) awaitStore(node, store uint64) {
	e.t.Helper()
	e.await("the link", func() bool {
		p := e.pipe(node)
		return p != nil && p.peer.Store == store
	})
}

func linkedPair(t *testing.T, authority *pki.Authority) (a, b *end) {
	t.Helper()
	a, b = start(t, authority, 1, 11, 0), start(t, authority, 2, 22, 0)
	a.Connect([]string{b.address})
	a.awaitStore(2, 22)
	b.awaitStore(1, 11)
	return a, b
}

func TestMessagesArriveInOrder(t *testing.T) {
	a, b := linkedPair(t, must(pki.NewAuthority()))
	const count = 2000
	message := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 1+i*i%9001) }
	for i := range count {
		if !b.Send(1, message(i)) {
			t.Fatalf("message %d was dropped", i)
		}
		if i%7 == 0 || i == count-1 {
			b.Flush()
		}
	}
	a.await("all messages", func() bool { return len(a.messages) == count })
	for i, got := range a.messages {
		if !bytes.Equal(got, message(i)) {
			t.Fatalf("message %d differs", i)
		}
	}
}

func TestBothEndsPickTheSameConnection(t *testing.T) {
	authority := must(pki.NewAuthority())
	a, b := start(t, authority, 1, 11, 0), start(t, authority, 2, 22, 0)
	both := []string{a.address, b.address}
	a.Connect(both)
	b.Connect(both)
	a.await("one shared connection", func() bool {
		near, far := a.pipe(2), b.pipe(1)
		return near != nil && far != nil && near.LocalAddr().String() == far.RemoteAddr().String()
	})
}

func TestANewProcessReplacesTheOld(t *testing.T) {
	authority := must(pki.NewAuthority())
	a, _ := linkedPair(t, authority)
	a.Connect(nil)
	start(t, authority, 2, 33, 0).Connect([]string{a.address})
	a.awaitStore(2, 33)
}

func TestStrangersAreRefused(t *testing.T) {
	authority := must(pki.NewAuthority())
	a := start(t, authority, 1, 11, 0)
	restored := start(t, authority, 2, 22, 0)
	restored.origin.Store(&Origin{Founding: 2})
	for name, stranger := range map[string]*end{
		"another origin":  restored,
		"another cluster": start(t, must(pki.NewAuthority()), 2, 22, 0),
		"another genesis": start(t, authority, 2, 22, 7),
	} {
		if _, err := stranger.dial(t.Context(), a.address, purposeMessages); err == nil {
			t.Errorf("%s could dial", name)
		}
		if _, err := a.dial(t.Context(), stranger.address, purposeMessages); err == nil {
			t.Errorf("%s could be dialled", name)
		}
	}
	// This one trusts the cluster but has no certificate from it.
	outsider := start(t, must(pki.NewAuthority()), 2, 22, 0)
	outsider.tls.RootCAs = a.tls.RootCAs
	if _, err := outsider.dial(t.Context(), a.address, purposeMessages); err == nil || a.Connected() != 0 {
		t.Errorf("a foreign certificate gave %v and %d links", err, a.Connected())
	}
}

func TestSilentPeerIsDroppedAndItsQueueBounded(t *testing.T) {
	t.Parallel()
	authority := must(pki.NewAuthority())
	a, mute := start(t, authority, 1, 11, 0), start(t, authority, 2, 22, 0)
	defer must(mute.dial(context.Background(), a.address, purposeMessages)).close()
	a.awaitStore(2, 22)
	message, taken := make([]byte, 1<<20), 0
	for a.Send(2, message) {
		a.Flush()
		taken += len(message)
		if taken > 4*queuedBytesMax {
			t.Fatalf("%d bytes were taken for a peer that reads nothing", taken)
		}
	}
	a.await("the link end", func() bool { return a.downs == 1 })
}

func TestIdleLinkStaysUp(t *testing.T) {
	t.Parallel()
	a, _ := linkedPair(t, must(pki.NewAuthority()))
	select {
	case <-a.pipe(2).finished:
		t.Fatal("an idle link was dropped")
	case <-time.After((silentPulsesMax + 4) * pulse):
	}
}

func TestStreamCarriesBytesUntilTheLinkEnds(t *testing.T) {
	a, b := linkedPair(t, must(pki.NewAuthority()))
	stream := must(b.Open(1))
	sent := bytes.Repeat([]byte("lantern"), 1<<18)
	go func() { _, _ = stream.Write(sent) }()
	echoed := make([]byte, len(sent))
	must(io.ReadFull(stream, echoed))
	if !bytes.Equal(echoed, sent) {
		t.Fatal("the echo differs")
	}
	a.Close()
	if _, err := stream.Read(echoed); err == nil || errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("reading from a closed node gave %v", err)
	}
}

func FuzzFraming(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0})
	f.Add([]byte{5, 0, 0, 0, 1, 'a', 2, 'b', 'c'})
	f.Add([]byte{2, 0, 0, 0, 9, 'a'})
	f.Add([]byte{255, 255, 255, 255})
	f.Add(codec.Encode(&hello{store: 1, address: "a:1", purpose: purposeStream}))
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = codec.Decode(data, new(hello))
		batch, err := readBatch(bytes.NewReader(data))
		if err != nil {
			return
		}
		messages, size := batch.Messages, batch.Bytes()
		defer batch.Release()
		if size != int(binary.LittleEndian.Uint32(data)) || len(bytes.Join(messages, nil))+len(messages) > size {
			t.Fatalf("%d messages do not fit a batch of %d bytes", len(messages), size)
		}
	})
}

func TestAProcessThatWasReplacedDoesNotTakeItsLinkBack(t *testing.T) {
	t.Parallel()
	authority := must(pki.NewAuthority())
	a, original := linkedPair(t, authority)
	a.Connect(nil)
	original.Connect([]string{a.address})
	clone := start(t, authority, 2, 22, 0)
	clone.Connect([]string{a.address})
	a.await("a report of the duplicate", func() bool { _, refused := a.Refused(2); return refused })
	var downs int
	a.await("the first link's end", func() bool { downs = a.downs; return downs > 0 })
	if p := a.pipe(2); p == nil || p.boot != clone.boot || downs != 1 {
		t.Fatalf("the link was lost %d times", downs)
	}
}

func TestANodeThatBeganEmptyKeepsTheOriginThatItMet(t *testing.T) {
	authority := must(pki.NewAuthority())
	first, empty := start(t, authority, 1, 11, 0), start(t, authority, 3, 33, 0)
	first.origin.Store(&Origin{Founding: 1, Draws: map[uint64]uint32{1: 5, 2: 5}})
	empty.origin.Store(new(Origin))
	must(empty.dial(t.Context(), first.address, purposeMessages)).close()
	for _, origin := range []Origin{{Founding: 2}, {Founding: 1, Draws: map[uint64]uint32{2: 6}}} {
		other := start(t, authority, 2, 22, 0)
		other.origin.Store(&origin)
		if _, err := empty.dial(t.Context(), other.address, purposeMessages); err == nil {
			t.Errorf("it links with %+v too", origin)
		}
	}
}

func TestAFormerStoreIsAdmittedOnlyAtItsNodesAddress(t *testing.T) {
	known := claims{pinned: 2, former: []uint64{1}, address: "new:1", unlinkedAt: time.Now().Add(-time.Hour)}
	for reachedAt, want := range map[string]bool{"": false, "old:1": false, "new:1": true} {
		if got := known.admits(&connection{peer: Peer{Store: 1, Address: "new:1"}, reachedAt: reachedAt}, nil, true); got != want {
			t.Errorf("reached at %q, it is admitted: %t", reachedAt, got)
		}
	}
	wiped := &pipe{connection: &connection{peer: Peer{Store: 3, Address: "old:1"}, boot: 1}}
	known.pinned, known.former = 3, []uint64{2, 1}
	if !known.admits(&connection{peer: Peer{Store: 2, Address: "new:1"}, boot: 2}, wiped, true) {
		t.Error("a replaced machine with an empty disk keeps its replacement out")
	}
}
