package witness_test

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	pp "github.com/anacrolix/torrent/peer_protocol"
	"github.com/anacrolix/utp"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
)

// listenOnBoth returns a TCP listener and a UDP socket with one port.
func listenOnBoth(t *testing.T) (*net.TCPListener, *net.UDPConn) {
	for {
		listener, addr := listen(t, swarm.Loopback(1))
		if udp, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr)); err == nil {
			t.Cleanup(func() { _ = udp.Close() })
			return listener, udp
		}
	}
}

func listenByUTP(t *testing.T, udp *net.UDPConn) *utp.Socket {
	socket, err := utp.NewSocketFromPacketConn(udp)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.CloseNow() })
	return socket
}

func answerByUTP(t *testing.T, socket *utp.Socket, content *swarm.Content) *script {
	t.Helper()
	defer time.AfterFunc(time.Minute, func() { _ = socket.CloseNow() }).Stop()
	stream, err := socket.Accept()
	if err != nil {
		t.Fatal(err)
	}
	member, err := shake(t, stream, content)
	if err != nil {
		t.Fatal(err)
	}
	return member
}

func TestATrialDialsByUTPFirstAndTakesTheWholeAnswer(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t), &swarm.Content{Seed: 46, Size: mebibyte}
	start(t, c.config())
	listener, udp := listenOnBoth(t)
	task := c.assign(model.AuditTrial, content, model.TrialBytesMax, time.Minute, udp.LocalAddr().(*net.UDPAddr).AddrPort())
	member := answerByUTP(t, listenByUTP(t, udp), content)
	if sent, err := member.Write(make([]byte, member.takeRequest().Length)); err != nil {
		t.Errorf("only %d bytes could be sent before error %v", sent, err)
	}
	if again, err := member.until(pp.Request); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("there came %+v and error %v, and not a reset", again, err)
	}
	if reports := c.awaitTrial(task, true); len(reports) != 1 || !reports[0].Requested || !reports[0].Dialled || !reports[0].Concealed {
		t.Errorf("it reported %+v", reports)
	}
	_ = listener.SetDeadline(time.Now().Add(100 * time.Millisecond))
	if _, err := listener.Accept(); err == nil {
		t.Error("it dialled by TCP too")
	}
}

func TestATrialThatUTPCannotCarryGoesByTCPAndIsExposed(t *testing.T) {
	t.Parallel()
	for name, behave := range map[string]func(*testing.T, *net.UDPConn){
		"no answer":     func(*testing.T, *net.UDPConn) {},
		"a closed port": func(_ *testing.T, udp *net.UDPConn) { _ = udp.Close() },
		"a hang-up": func(t *testing.T, udp *net.UDPConn) {
			socket := listenByUTP(t, udp)
			go func() {
				for stream, err := socket.Accept(); err == nil; stream, err = socket.Accept() {
					_ = stream.Close()
				}
			}()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, content := newCluster(t), &swarm.Content{Seed: 47, Size: mebibyte}
			start(t, c.config())
			listener, udp := listenOnBoth(t)
			behave(t, udp)
			task := c.assign(model.AuditTrial, content, 64, time.Minute, listener.Addr().(*net.TCPAddr).AddrPort())
			answer(t, listener, content).takeRequest()
			if reports := c.awaitTrial(task, true); len(reports) != 1 || !reports[0].Requested || !reports[0].Dialled || reports[0].Concealed {
				t.Errorf("it reported %+v", reports)
			}
		})
	}
}

func TestACrashDoesNotChangeWhetherATrialWasConcealed(t *testing.T) {
	t.Parallel()
	c, content, stateDir := newCluster(t), &swarm.Content{Seed: 48, Size: mebibyte}, t.TempDir()
	_, kill := spawn(t, c, stateDir)
	_, udp := listenOnBoth(t)
	task := c.assign(model.AuditTrial, content, 64, time.Hour, udp.LocalAddr().(*net.UDPAddr).AddrPort())
	answerByUTP(t, listenByUTP(t, udp), content).takeRequest()
	kill()
	spawn(t, c, stateDir)
	if reports := c.awaitTrial(task, true); len(reports) != 1 || !reports[0].Requested || !reports[0].Concealed {
		t.Errorf("it reported %+v", reports)
	}
}
