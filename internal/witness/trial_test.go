package witness_test

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/anacrolix/torrent/metainfo"
	pp "github.com/anacrolix/torrent/peer_protocol"
	"github.com/anacrolix/utp"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// script is a seeder on one connection, which a test drives message by message.
type script struct {
	t *testing.T
	net.Conn
	decoder pp.Decoder
}

// shake exchanges plain handshakes and offers every piece. It fails if the witness hangs up.
func shake(t *testing.T, socket net.Conn, content *swarm.Content) (*script, error) {
	return shakeShowing(t, socket, content, pp.Message{Type: pp.HaveAll})
}

func shakeShowing(t *testing.T, socket net.Conn, content *swarm.Content, offer pp.Message) (*script, error) {
	t.Cleanup(func() { _ = socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(time.Minute))
	hash := content.Torrent().InfoHash
	_, err := pp.Handshake(t.Context(), socket, (*metainfo.Hash)(hash[:]), [20]byte{1}, pp.NewPeerExtensionBytes(pp.ExtensionBitFast))
	s := &script{t, socket, pp.Decoder{R: bufio.NewReader(socket), MaxLength: 1 << 20}}
	s.send(offer)
	return s, err
}

func (s *script) send(message pp.Message) { _, _ = s.Write(message.MustMarshalBinary()) }

// until returns the next message of a type, or the error that ended the connection.
func (s *script) until(kind pp.MessageType) (message pp.Message, err error) {
	for err == nil && (message.Keepalive || message.Type != kind) {
		message = pp.Message{}
		err = s.decoder.Decode(&message)
	}
	return message, err
}

// takeRequest unchokes the witness, and returns its request.
func (s *script) takeRequest() pp.Message {
	s.t.Helper()
	_, _ = s.until(pp.Interested)
	s.send(pp.Message{Type: pp.Unchoke})
	request, err := s.until(pp.Request)
	if err != nil {
		s.t.Fatalf("no request: %v", err)
	}
	return request
}

func listen(t *testing.T, addr netip.Addr) (*net.TCPListener, netip.AddrPort) {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(addr, 0)))
	if errors.Is(err, syscall.EADDRNOTAVAIL) || errors.Is(err, syscall.EAFNOSUPPORT) {
		t.Skipf("this machine lacks %s", addr)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener, listener.Addr().(*net.TCPAddr).AddrPort()
}

func answer(t *testing.T, listener *net.TCPListener, content *swarm.Content) *script {
	t.Helper()
	_ = listener.SetDeadline(time.Now().Add(time.Minute))
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	s, err := shake(t, socket, content)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func callFrom(t *testing.T, from netip.Addr, to netip.AddrPort, content *swarm.Content) (*script, error) {
	socket, err := wire.DialerFrom(from, time.Minute).Dial("tcp", to.String())
	if err != nil {
		return nil, err
	}
	return shake(t, socket, content)
}

// trialReports returns those of a task so far. The caller holds mu.
func (c *cluster) trialReports(task model.Task) (reports []model.TrialReport) {
	for _, event := range c.events {
		if event.Trial != nil && event.Trial.Assignment == task.ID {
			reports = append(reports, *event.Trial)
		}
	}
	return reports
}

func (c *cluster) awaitTrial(task model.Task, final bool) (reports []model.TrialReport) {
	c.tb.Helper()
	c.await("a trial's report", func() bool {
		reports = c.trialReports(task)
		return slices.ContainsFunc(reports, func(r model.TrialReport) bool { return r.Final == final })
	})
	return reports
}

func TestATrialAsksOnceReadsNothingAndResets(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 40, Size: mebibyte}
	start(t, c.config())
	listener, addr := listen(t, swarm.Loopback(1))
	task := c.assign(model.AuditTrial, content, 4096, time.Minute, addr)
	member := answer(t, listener, content)
	request := member.takeRequest()
	askedAt := time.Now()
	// Nothing that would make a client ask again does so here.
	request.Type = pp.Reject
	for _, message := range []pp.Message{request, {Type: pp.Choke}, {Type: pp.Unchoke}} {
		member.send(message)
	}
	if again, err := member.until(pp.Request); !errors.Is(err, syscall.ECONNRESET) || time.Since(askedAt) < 4*time.Second {
		t.Errorf("after %s came %+v and error %v, and not a reset", time.Since(askedAt), again, err)
	}
	reports := c.awaitTrial(task, true)
	if r := reports[0]; request.Length != 4096 || request.Begin != 0 || len(reports) != 1 || !r.Requested || !r.Dialled || r.Concealed || r.Connections != 0 {
		t.Errorf("it asked for %+v, of which nothing came, and reported %+v", request.RequestSpec(), reports)
	}
}

func TestAOneTimePortServesOneCallFromTheMember(t *testing.T) {
	t.Parallel()
	c, content, home := newCluster(t), &swarm.Content{Seed: 41, Size: mebibyte}, swarm.Loopback(1)
	start(t, c.config())
	task := c.assign(model.AuditTrial, content, 32, time.Minute, netip.AddrPortFrom(home, 0))
	port := c.awaitTrial(task, false)[0].Ports[0]
	if _, err := callFrom(t, swarm.Loopback(2), port, content); err == nil || port == task.Addr {
		t.Errorf("a stranger was answered at %s, or that is the witness's usual port", port)
	}
	calledMs := time.Now().UnixMilli()
	first, err := callFrom(t, home, port, content)
	if err != nil {
		t.Fatal(err)
	}
	request := first.takeRequest()
	second, _ := callFrom(t, home, port, content)
	second.send(pp.Message{Type: pp.Unchoke})
	if again, err := second.until(pp.Request); err == nil {
		t.Errorf("the second caller was asked for %+v", again)
	}
	r := c.awaitTrial(task, true)[1]
	if request.Length != 32 || !r.Requested || r.Dialled || r.Connections != 2 || r.ConnectedAtMs < calledMs-model.TrialClockSlackMs {
		t.Errorf("it asked for %+v, and reported %+v", request.RequestSpec(), r)
	}
	if _, err := callFrom(t, home, port, content); err == nil {
		t.Error("the port is still open")
	}
}

func TestAOneTimePortTakesLittleByUTP(t *testing.T) {
	t.Parallel()
	c, content, home := newCluster(t), &swarm.Content{Seed: 42, Size: mebibyte}, swarm.Loopback(1)
	start(t, c.config())
	task := c.assign(model.AuditTrial, content, model.TrialBytesMax, time.Minute, netip.AddrPortFrom(home, 0))
	socket, err := utp.NewSocket("udp", netip.AddrPortFrom(home, 0).String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.CloseNow() })
	stream, err := socket.Dial(c.awaitTrial(task, false)[0].Ports[0].String())
	if err != nil {
		t.Fatal(err)
	}
	member, err := shake(t, stream, content)
	if err != nil {
		t.Fatal(err)
	}
	sent, err := member.Write(make([]byte, member.takeRequest().Length))
	if r := c.awaitTrial(task, true)[1]; sent > model.TrialBytesMax/3 || err == nil || errors.Is(err, io.EOF) || !r.Requested || r.Connections != 1 {
		t.Errorf("%d bytes could be sent before error %v, and it reported %+v", sent, err, r)
	}
}

func TestATrialThatHasEndedSendsNoRequest(t *testing.T) {
	t.Parallel()
	t.Run("unlisted", func(t *testing.T) { checkNoRequestAfter(t, func(c *cluster) { c.tasks = nil }) })
	t.Run("its end is brought forward", func(t *testing.T) {
		checkNoRequestAfter(t, func(c *cluster) { c.tasks[0].ToMs = c.tasks[0].FromMs })
	})
	t.Run("listed as ended", func(t *testing.T) {
		checkNoRequestAfter(t, func(c *cluster) { c.tasks[0].TakeBytes, c.tasks[0].Dial = 0, nil })
	})
}

func TestATrialThatHadEndedWhenItWasFetchedIsReported(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	start(t, c.config())
	task := c.assign(model.AuditTrial, &swarm.Content{Seed: 45, Size: mebibyte}, 0, time.Hour)
	if reports := c.awaitTrial(task, true); len(reports) != 1 || reports[0].Requested {
		t.Errorf("it reported %+v", reports)
	}
}

func checkNoRequestAfter(t *testing.T, end func(*cluster)) {
	c, content := newCluster(t), &swarm.Content{Seed: 43, Size: mebibyte}
	start(t, c.config())
	listener, addr := listen(t, swarm.Loopback(1))
	task := c.assign(model.AuditTrial, content, 64, time.Hour, addr)
	member := answer(t, listener, content)
	c.with(func() { end(c) })
	reports := c.awaitTrial(task, true)
	member.send(pp.Message{Type: pp.Unchoke})
	if request, err := member.until(pp.Request); err == nil || len(reports) != 1 || reports[0].Requested {
		t.Errorf("it asked for %+v, and reported %+v", request, reports)
	}
}

func TestATrialThatACrashCutShortIsNeitherRepeatedNorDiscarded(t *testing.T) {
	t.Parallel()
	c, content, stateDir := newCluster(t), &swarm.Content{Seed: 44, Size: mebibyte}, t.TempDir()
	_, kill := spawn(t, c, stateDir)
	listener, addr := listen(t, swarm.Loopback(1))
	task := c.assign(model.AuditTrial, content, 64, time.Hour, addr)
	answer(t, listener, content).takeRequest()
	kill()
	var crashed string
	c.with(func() { crashed, c.offer = c.status.Process, model.Offer{} })
	spawn(t, c, stateDir)
	c.finished(c.assign(model.AuditServing, content, 1, time.Hour, seed(t, content, content).addr)) // by now it has seen the trial again
	_ = listener.SetDeadline(time.Now().Add(100 * time.Millisecond))
	_, err := listener.Accept()
	reports := c.awaitTrial(task, true)
	c.with(func() {
		if err == nil || len(reports) != 1 || !reports[0].Requested || !reports[0].Dialled || c.status.Replaces != crashed {
			t.Errorf("a second dial gave error %v, the reports are %+v, and the status is %+v", err, reports, c.status)
		}
	})
}
