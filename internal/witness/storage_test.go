package witness_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"slices"
	"testing"
	"time"

	pp "github.com/anacrolix/torrent/peer_protocol"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/storage"
	"github.com/lanternhold/lanternhold/internal/load/stock"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
)

var storedContent = &swarm.Content{Seed: 70, Size: 4 * mebibyte}

// storageAudit is a cluster with one try of a storage audit.
type storageAudit struct {
	*cluster
	task    model.Task
	reports []storage.Report
	stop    func()
}

// auditStorage starts a machine on a try that waits a minute for a connection.
func auditStorage(t *testing.T, edit func(*model.Task), dial ...netip.AddrPort) *storageAudit {
	a := &storageAudit{cluster: newCluster(t)}
	behind, _ := url.Parse(a.url) // it is a test server's
	routes := http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(behind))
	routes.HandleFunc("POST /v1/witness/storage", func(_ http.ResponseWriter, r *http.Request) {
		var request struct{ Reports []storage.Report }
		_ = json.NewDecoder(r.Body).Decode(&request) // a report that is missing fails the test
		a.with(func() { a.reports = append(a.reports, request.Reports...) })
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	a.url = server.URL
	a.stop = start(t, a.config())
	a.await("an offer", func() bool { return len(a.offer.Witnesses) > 0 })
	torrent, nowMs := storedContent.Torrent(), time.Now().UnixMilli()
	a.with(func() {
		endMs := nowMs + time.Minute.Milliseconds() + storage.PatienceMs(a.intervalMs) - storage.CallMs(a.intervalMs)
		a.task = model.Task{Dial: append(dial, model.Anywhere(swarm.Loopback(1))), Assignment: model.Assignment{
			ID: 1, Kind: model.AuditStorage, Member: 7, Number: 5, Seed: 3, InfoHash: torrent.InfoHash, Witness: a.offer.Witnesses[0].Name, Shown: true,
			Period: model.Period{FromMs: nowMs, ToMs: endMs}, TakeBytes: torrent.PieceLength,
		}}
		edit(&a.task)
		a.tasks, a.infos[torrent.InfoHash.String()] = []model.Task{a.task}, storedContent.Info()
	})
	return a
}

// expect checks the result, and that the session has timed no wait and has the given payload.
func (a *storageAudit) expect(result storage.Result, received map[netip.AddrPort]int64, ports ...storage.Port) {
	a.tb.Helper()
	session := a.finished(a.task)
	a.await("a result", func() bool { return len(a.reports) > 0 })
	if got := a.reports[0]; got.Result != result || got.Member != 7 || got.Draw != 5 || got.Assignment != 1 || !slices.Equal(got.Ports, ports) {
		a.tb.Errorf("got %+v, want %s and %v", got, result, ports)
	}
	for addr, want := range received {
		got := session.peers[addr]
		if got.Received != want || got.WantedMs != 0 || (got.Failed > 0) != (result == storage.Junk) || (len(got.Pieces) > 0) != (result == storage.GoodPiece) {
			a.tb.Errorf("the witness saw %+v of %s, which sent %d bytes", got, addr, want)
		}
	}
}

func TestAStorageAuditTakesOnePieceFromWhoeverIsTheMember(t *testing.T) {
	t.Parallel()
	pieceBytes, zeroes := storedContent.Torrent().PieceLength, bytes.NewReader(make([]byte, storedContent.Size))
	for name, test := range map[string]struct {
		data  io.ReaderAt
		calls bool
		want  storage.Result
	}{
		"dialled":                    {storedContent, false, storage.GoodPiece},
		"calling":                    {storedContent, true, storage.GoodPiece},
		"dialled, with junk":         {zeroes, false, storage.Junk},
		"a caller's junk is silence": {zeroes, true, storage.Unfinished},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			member := seed(t, storedContent, test.data)
			announced, seenAt := member.addr, member.addr
			if test.calls {
				announced, seenAt = notAPeer(t), model.Anywhere(member.addr.Addr())
			}
			a := auditStorage(t, func(*model.Task) {}, announced)
			if test.calls {
				a.await("a join", func() bool { return len(a.events) > 0 })
				a.with(func() { stock.Meet(member.Torrent, a.events[0].Join.Addr) })
			}
			a.expect(test.want, map[netip.AddrPort]int64{seenAt: pieceBytes}, storage.Port{Port: announced.Port(), Connectable: !test.calls})
		})
	}
}

func TestNoOtherSeederPassesAStorageAuditInTheMembersPlace(t *testing.T) {
	t.Parallel()
	neighbour := seed(t, storedContent, storedContent)
	a := auditStorage(t, func(task *model.Task) {
		task.Others, task.ToMs = []netip.AddrPort{neighbour.addr}, task.ToMs-58_000
	}, neighbour.addr, netip.AddrPortFrom(neighbour.addr.Addr(), 0))
	if a.expect(storage.NoAnswer, nil); neighbour.sent() != 0 {
		t.Errorf("the neighbour sent %d bytes", neighbour.sent())
	}
}

// The member allows one piece fast, which must not steer the draw. It sends one block, and leaves.
func TestOneBlockPassesAStorageAuditIfAnotherSeedersRestFitsIt(t *testing.T) {
	t.Parallel()
	for _, want := range []storage.Result{storage.GoodPiece, storage.Unfinished} {
		t.Run(string(want), func(t *testing.T) {
			t.Parallel()
			other, pieceBytes := seed(t, storedContent, storedContent), storedContent.Torrent().PieceLength
			listener, addr := listen(t, swarm.Loopback(2))
			a := auditStorage(t, func(task *model.Task) { task.Others = []netip.AddrPort{other.addr} }, addr)
			member := answer(t, listener, storedContent)
			member.send(pp.Message{Type: pp.AllowedFast})
			request := member.takeRequest()
			block := make([]byte, request.Length)
			if want == storage.GoodPiece {
				_, _ = storedContent.ReadAt(block, int64(request.Index)*pieceBytes+int64(request.Begin))
			}
			member.send(pp.Message{Type: pp.Piece, Index: request.Index, Begin: request.Begin, Piece: block})
			_, _ = member.until(pp.Request)
			_, _ = listener.Close(), member.Close()
			if request.Index == 0 || request.Begin == 0 {
				t.Errorf("the first request is for byte %d of piece %d", request.Begin, request.Index)
			}
			sent := int64(len(block))
			a.expect(want, map[netip.AddrPort]int64{addr: sent, other.addr: pieceBytes - sent}, storage.Port{Port: addr.Port(), Connectable: true})
		})
	}
}

// The drawn block is the piece's second, so the member's first two make a beginning without a hole.
func TestAStorageAuditGoesOnFromAnotherMachinesPartOfThePiece(t *testing.T) {
	t.Parallel()
	const blockBytes = 16 << 10
	pieceBytes := storedContent.Torrent().PieceLength
	listener, addr := listen(t, swarm.Loopback(2))
	first := auditStorage(t, func(*model.Task) {}, addr)
	member := answer(t, listener, storedContent)
	request := member.takeRequest()
	for range 2 {
		block := make([]byte, request.Length)
		_, _ = storedContent.ReadAt(block, int64(request.Index)*pieceBytes+int64(request.Begin))
		member.send(pp.Message{Type: pp.Piece, Index: request.Index, Begin: request.Begin, Piece: block})
		request, _ = member.until(pp.Request)
	}
	first.awaitSession(first.task, "two blocks", func(s seen) bool { return s.peers[addr].Received == 2*blockBytes })
	_, _ = listener.Close(), member.Close()
	first.stop()
	first.expect(storage.Unfinished, nil, storage.Port{Port: addr.Port(), Connectable: true})

	whole := seed(t, storedContent, storedContent)
	second := auditStorage(t, func(task *model.Task) { task.Partial = first.reports[0].Partial }, whole.addr)
	second.expect(storage.GoodPiece, map[netip.AddrPort]int64{whole.addr: pieceBytes - 2*blockBytes}, storage.Port{Port: whole.addr.Port(), Connectable: true})
}

func TestAMachineThatStopsReportsNoSilence(t *testing.T) {
	t.Parallel()
	a := auditStorage(t, func(*model.Task) {}, notAPeer(t))
	a.await("a join", func() bool { return len(a.events) > 0 })
	a.stop()
	a.with(func() {
		if len(a.reports) > 0 {
			t.Errorf("it reported %+v", a.reports)
		}
	})
}

func TestATryThatSpansAnOutageReportsNoSilence(t *testing.T) {
	t.Parallel()
	a := auditStorage(t, func(task *model.Task) { task.ToMs -= 45_000 }, notAPeer(t))
	a.await("a join", func() bool { return len(a.events) > 0 })
	a.with(func() { a.tasks, a.shards, a.unanswered = nil, 1, []int{0} })
	a.finished(a.task)
	a.stop()
	a.with(func() {
		if last := a.events[len(a.events)-1].Report; len(a.reports) > 0 || !last.Hindered {
			t.Errorf("it reported %+v and %+v", a.reports, last)
		}
	})
}
