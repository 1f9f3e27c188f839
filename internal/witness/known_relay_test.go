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

func TestKnownBugAMemberThatRelaysToASeederPassesAStorageAudit(t *testing.T) {
	t.Parallel()
	holder := seed(t, storedContent, storedContent)
	listener, member := listen(t, swarm.Loopback(2))
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go passOn(conn, holder.addr)
		}
	}()
	a := auditStorage(t, func(*model.Task) {}, member)
	a.await("a result", func() bool { return len(a.reports) > 0 })
	a.with(func() {
		got := a.reports[0].Result
		knownbug.ExpectUnsized(t, got != storage.GoodPiece, "a member without the data gets %s", got)
	})
}
