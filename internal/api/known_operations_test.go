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
	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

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

func TestKnownBugSeedingTimeLags(t *testing.T) {
	s := start(t)
	var most int64
	for intervals := range int64(3 * intervalsPerDay) {
		s.announce(model.Announce{Member: 1})
		s.wait(1)
		most = max(most, intervals-call(s, api.GetMember, api.MemberRef{ID: 1}).SeededMs/apitest.IntervalMs)
	}
	knownbug.Expect(t, most, knownbug.Bound[int64]{Right: 1, Worst: intervalsPerDay}, "seeded_ms is up to %d intervals behind", most)
}

func TestKnownBugAShortRepairSendsNoWebhook(t *testing.T) {
	s := start(t)
	r, events := s.receive("json"), 0
	for _, bad := range []bool{true, false} {
		s.EditStatus.Store(new(func(status *overview.Status) { status.Nodes[1].BadClock = bad }))
		events += len(r.next())
	}
	knownbug.ExpectUnsized(t, events > 0, "%d events were sent", events)
}

// The node cannot tell this client from one that has given up, whose write must not land.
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
