package api_test

import (
	"bufio"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

const intervalsPerDay = model.DayMs / apitest.IntervalMs

func TestKnownBugAHalfClosedWriteIsRefused(t *testing.T) {
	s := start(t)
	conn, err := net.Dial("tcp", strings.TrimPrefix(s.URL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	resume := make(chan struct{})
	s.Lag.Store(new(func() { <-resume }))
	fmt.Fprintf(conn, "DELETE /v1/members/1 HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n", apitest.Token)
	_ = conn.(*net.TCPConn).CloseWrite()
	close(resume)
	status, _ := bufio.NewReader(conn).ReadString('\n')
	knownbug.ExpectUnsized(t, strings.Contains(status, " 200 "), "got %q", status)
}

func TestKnownBugAReaderThatIsFarBehindMissesAPeersEnd(t *testing.T) {
	s := start(t)
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	cursor := call(s, api.PeerChanges, api.PeerChangesRequest{}).Next
	s.wait(1)
	s.announce(model.Announce{Member: 1, Event: model.EventStopped})
	for range 5 {
		s.wait(intervalsPerDay)
		s.announce(model.Announce{Member: 2})
	}
	page := call(s, api.PeerChanges, api.PeerChangesRequest{After: cursor})
	ended := slices.ContainsFunc(page.Peers, func(p api.PeerChange) bool { return p.Member == 1 && !p.Active })
	knownbug.ExpectUnsized(t, ended, "the page has %d peers, and gap is %v", len(page.Peers), page.Gap)
}
