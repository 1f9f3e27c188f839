package witness_test

import (
	"io"
	"net"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/storage"
	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
)

// passOn joins a connection to a seeder, until either ends it.
func passOn(from net.Conn, seeder netip.AddrPort) {
	defer from.Close()
	to, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(seeder))
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}()
	_, _ = io.Copy(from, to)
}

// auditThroughARelay has a member pass a witness's connection on to a seeder.
func auditThroughARelay(t *testing.T, seeder netip.AddrPort) (result storage.Result) {
	listener, member := listen(t, swarm.Loopback(2))
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go passOn(conn, seeder)
		}
	}()
	a := auditStorage(t, func(*model.Task) {}, member)
	a.await("a result", func() bool { return len(a.reports) > 0 })
	a.with(func() { result = a.reports[0].Result })
	return result
}

// An honest member forwards a port to its own client, as through a tunnel. Its twin forwards one to someone else's.
func TestKnownBugAMemberThatRelaysToASeederPassesAStorageAudit(t *testing.T) {
	t.Parallel()
	own, foreign := seed(t, storedContent, storedContent), seed(t, storedContent, storedContent)
	honest, relayed := auditThroughARelay(t, own.addr), auditThroughARelay(t, foreign.addr)
	if honest != storage.GoodPiece {
		t.Errorf("a member behind a forwarded port gets %s", honest)
	}
	knownbug.ExpectUnsized(t, relayed != honest, "a member without the data gets %s", relayed)
}
