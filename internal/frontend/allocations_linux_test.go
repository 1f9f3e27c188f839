package frontend

import (
	"bytes"
	"net"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// repeatingCluster gives every announce the answer that the first one got.
type repeatingCluster struct {
	currentCluster
	answer []byte
}

func (c *repeatingCluster) SubmitBy(group fsm.Group, command []byte, _ time.Time, done func([]byte, error)) {
	if c.answer == nil {
		c.answer, _ = c.Propose(group, command)
	}
	done(c.answer, nil)
}

func TestAnAnnounceAllocatesNothingOutsideTheCluster(t *testing.T) {
	f := start(t)
	if err := f.Barrier(fsm.Directory); err != nil {
		t.Fatal(err)
	}
	server, err := Start(Config{Listen: "127.0.0.1:0", Layout: f.server.layout}, f.local, &repeatingCluster{currentCluster: currentCluster{f.fakeCluster}})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	conn, err := net.Dial("tcp", server.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	request := []byte("GET " + announce + "&key=1A2B3C4D&trackerid=AAECAwQFBgcICQ HTTP/1.1\r\nHost: tracker\r\nUser-Agent: qBittorrent/4.5.2\r\n\r\n")
	reply, acknowledged := make([]byte, 1024), []byte("d8:complete")
	if allocations := testing.AllocsPerRun(500, func() {
		_, _ = conn.Write(request) // the read fails too
		if n, err := conn.Read(reply); !bytes.Contains(reply[:n], acknowledged) {
			t.Fatalf("got %q, %v", reply[:n], err)
		}
	}); allocations > 0 {
		t.Errorf("an announce takes %v allocations", allocations)
	}
}
