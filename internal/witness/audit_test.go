package witness_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"github.com/anacrolix/torrent"
	"github.com/anacrolix/torrent/mse"
	pp "github.com/anacrolix/torrent/peer_protocol"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/stock"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

func requireRC4(config *torrent.ClientConfig) {
	config.HeaderObfuscationPolicy = torrent.HeaderObfuscationPolicy{Preferred: true, RequirePreferred: true}
	config.CryptoProvides = mse.CryptoMethodRC4
	config.CryptoSelector = func(mse.CryptoMethod) mse.CryptoMethod { return mse.CryptoMethodRC4 }
}

func plainWithoutFast(config *torrent.ClientConfig) {
	config.HeaderObfuscationPolicy = torrent.HeaderObfuscationPolicy{RequirePreferred: true}
	config.Extensions.SetBit(pp.ExtensionBitFast, false)
}

// notAPeer returns an endpoint at which no handshake succeeds.
func notAPeer(t *testing.T) netip.AddrPort {
	server := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(server.Close)
	return server.Listener.Addr().(*net.TCPAddr).AddrPort()
}

func TestReceiptEqualsWhatAnIndependentClientSent(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		change   func(*torrent.ClientConfig)
		incoming bool
	}{
		"dialled, plain, no Fast extension":  {change: plainWithoutFast},
		"dialled, encrypted":                 {change: requireRC4},
		"incoming, plain, no Fast extension": {change: plainWithoutFast, incoming: true},
		"incoming, encrypted":                {change: requireRC4, incoming: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, content := newCluster(t), &swarm.Content{Seed: 1, Size: 3*mebibyte + 1000}
			start(t, c.config())
			member := seed(t, content, content, test.change)
			var task model.Task
			if test.incoming {
				task = c.assign(model.AuditClosed, content, content.Size, time.Minute, notAPeer(t))
				c.awaitSession(task, "a report", func(s seen) bool { return s.ToMs > 0 })
				stock.Meet(member.Torrent, task.Addr)
			} else {
				task = c.assign(model.AuditClosed, content, content.Size, time.Minute, member.addr)
			}
			session := c.finished(task)
			got := session.peers[member.addr]
			if session.joins != 1 || got.Received != content.Size || member.sent() != content.Size || len(got.Pieces) != int(content.Torrent().Pieces()) {
				t.Errorf("the client sent %d of %d bytes, and the witness saw %+v", member.sent(), content.Size, session)
			}
		})
	}
}

func TestAStrangerCannotFindAClosedAudit(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 9, Size: mebibyte}
	start(t, c.config())
	stranger := wire.Identity{Torrent: content.Torrent(), Listen: netip.AddrPortFrom(swarm.Loopback(2), 0)}
	for kind, answers := range map[model.AuditKind]bool{model.AuditClosed: false, model.AuditWatch: true} {
		task := c.assign(kind, content, content.Size, time.Minute)
		c.awaitSession(task, "a report", func(s seen) bool { return s.ToMs > 0 })
		conn, err := wire.Dial(t.Context(), stranger, task.Addr) // plain, and then encrypted
		if (err == nil) != answers {
			t.Errorf("calling during a %s errand: error %v", kind, err)
		}
		if err == nil {
			conn.Close()
		}
	}
}

func TestTakesWholePiecesWithinItsDraw(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 2, Size: 4 * mebibyte}
	c.member = 7
	start(t, c.config())
	member, pieceBytes := seed(t, content, content), content.Torrent().PieceLength
	for takeBytes, pieces := range map[int64]int{1: 1, 3*pieceBytes + pieceBytes/2: 3, 2 * content.Size: 32} {
		got := c.finished(c.assign(model.AuditPossession, content, takeBytes, time.Minute, member.addr)).peers[member.addr]
		if len(got.Pieces) != pieces || got.Received != int64(pieces)*pieceBytes {
			t.Errorf("told to take %d bytes, it took %+v and not %d pieces", takeBytes, got, pieces)
		}
	}
}

func TestGarbageEarnsNothingAndVoidsNothingElse(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 3, Size: 4 * mebibyte}
	start(t, c.config())
	honest, garbage := seed(t, content, content, capped(mebibyte)), seed(t, content, &swarm.Content{Seed: 4, Size: content.Size})
	session := c.finished(c.assign(model.AuditWatch, content, 2*content.Size, time.Minute, honest.addr, garbage.addr))
	if got := session.peers[garbage.addr]; len(got.Pieces) != 0 || got.Failed == 0 || got.Received == 0 {
		t.Errorf("the garbage seeder shows as %+v", got)
	}
	if got := session.peers[honest.addr]; len(got.Pieces) != 32 || got.Failed != 0 || got.Received != honest.sent() {
		t.Errorf("the honest seeder on the same address sent %d bytes and shows as %+v", honest.sent(), got)
	}
}

// The client gets a sixteenth of the time to deliver, and is slow enough to have blocks outstanding then.
func TestDrainsWhenItsTimeIsUp(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 5, Size: 32 * mebibyte}
	start(t, c.config())
	member := seed(t, content, content, capped(75_000))
	got := c.finished(c.assign(model.AuditClosed, content, content.Size, 16*time.Second, member.addr)).peers[member.addr]
	if got.Received == 0 || got.Received == content.Size || got.Received != member.sent() || got.UnchokedMs == 0 {
		t.Errorf("the client sent %d bytes, and the witness saw %+v", member.sent(), got)
	}
}

func TestTellsAChokerFromAnAbsentPeer(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 6, Size: mebibyte}
	start(t, c.config())
	choker := seed(t, content, content, func(config *torrent.ClientConfig) { config.AlwaysWantConns = true })
	choker.DisallowDataUpload()
	session := c.finished(c.assign(model.AuditServing, content, content.Size, 4*time.Second, choker.addr, notAPeer(t)))
	if got, ok := session.peers[choker.addr]; !ok || got.Received != 0 || got.WantedMs == 0 || got.UnchokedMs != 0 || len(session.peers) != 1 {
		t.Errorf("the witness saw %+v", session)
	}
}

func TestKeepsToItsBudgetAcrossSessions(t *testing.T) {
	t.Parallel()
	const budget = 500_000
	c := newCluster(t)
	config := c.config()
	config.BudgetBytesPerSec = budget
	began := time.Now()
	start(t, config)
	var tasks []model.Task
	for i := range uint64(4) {
		content := &swarm.Content{Seed: 10 + i, Size: 8 * mebibyte}
		tasks = append(tasks, c.assign(model.AuditServing, content, content.Size, 4*time.Second, seed(t, content, content).addr))
	}
	var received int64
	for _, task := range tasks {
		got := c.finished(task).peers[task.Dial[0]]
		received += got.Received
		if got.Received == 0 {
			t.Errorf("errand %d got none of the budget", task.ID)
		}
	}
	if allowed := budget * time.Since(began).Seconds(); float64(received) > allowed {
		t.Errorf("received %d bytes where the budget allows %.0f", received, allowed)
	}
}

func TestDialsFromItsListeningAddress(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 8, Size: mebibyte}
	config := c.config()
	start(t, config)
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	c.assign(model.AuditServing, content, 1, time.Minute, listener.Addr().(*net.TCPAddr).AddrPort())
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if from := socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(); from != config.Listen[0].Addr() {
		t.Errorf("dialled from %s, not from %s", from, config.Listen[0].Addr())
	}
}
