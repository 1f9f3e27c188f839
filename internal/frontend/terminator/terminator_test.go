package terminator

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/frontend/port"
	"github.com/lanternhold/lanternhold/internal/local/freeport"
)

func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != Command {
		m.Run()
	} else if err := Run(); err != nil {
		log.Fatal(err)
	}
}

type fixture struct {
	*testing.T
	*Terminator
	roots *x509.CertPool
}

func newConfig(t *testing.T) (Config, *x509.CertPool) {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	roots := x509.NewCertPool()
	roots.AddCert(donor.Certificate())
	key, keyErr := x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey)
	file := filepath.Join(t.TempDir(), "pair.pem")
	pair := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	free, portErr := freeport.Addrs("127.0.0.1", 1)
	if err := errors.Join(keyErr, portErr, os.WriteFile(file, pair, 0o600)); err != nil {
		t.Fatal(err)
	}
	return Config{Listen: free[0], CertFile: file, KeyFile: file}, roots
}

func start(t *testing.T, handler port.Handler) *fixture {
	config, roots := newConfig(t)
	terminator, err := Start(config, handler, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(terminator.Close)
	return &fixture{t, terminator, roots}
}

// get makes a connection of its own, and returns all that comes back.
func (f *fixture) get(target string) string {
	conn, err := tls.Dial("tcp", f.config.Listen, &tls.Config{RootCAs: f.roots})
	if err != nil {
		return err.Error()
	}
	defer conn.Close()
	_, _ = fmt.Fprintf(conn, "GET %s HTTP/1.0\r\nUser-Agent: client/1\r\n\r\n", target) // the read fails too
	reply, _ := io.ReadAll(conn)
	return string(reply)
}

func (f *fixture) signal(signal syscall.Signal) {
	if err := f.current.Load().process.Process.Signal(signal); err != nil {
		f.Error(err)
	}
}

func (f *fixture) eventually(what string, holds func() bool) {
	f.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatal("never: ", what)
		}
	}
}

func echo(x *port.Exchange) {
	go func() {
		x.Body = fmt.Appendf(x.Body, "%s %s %s", x.From, x.UserAgent, x.Target)
		x.Finish(http.StatusTeapot)
	}()
}

func TestEachClientGetsItsOwnReply(t *testing.T) {
	const clients = 100
	f := start(t, echo)
	var all sync.WaitGroup
	for i := range clients {
		all.Go(func() {
			target := "/" + strings.Repeat(fmt.Sprint(i, "-"), 40*i)
			if got := f.get(target); !strings.HasPrefix(got, "HTTP/1.1 418") || !strings.HasSuffix(got, "127.0.0.1 client/1 "+target) {
				t.Errorf("client %d got %.200q", i, got)
			}
		})
	}
	all.Wait()
	f.eventually("all are counted and closed", func() bool { return f.Status().Completed == clients && f.Status().Connections == 0 })
}

func TestCloseWaitsForTheRequestsThatWereRead(t *testing.T) {
	held, reply := make(chan *port.Exchange), make(chan string)
	f := start(t, func(x *port.Exchange) { held <- x })
	f.signal(syscall.SIGTERM) // as to a whole group
	go func() { reply <- f.get("/last") }()
	x := <-held
	go f.Close()
	f.eventually("the port closes", func() bool {
		conn, err := net.Dial("tcp", f.config.Listen)
		return err != nil || conn.Close() != nil
	})
	echo(x)
	if got := <-reply; !strings.HasSuffix(got, "/last") {
		t.Errorf("got %q", got)
	}
}

func TestAChildThatDiesIsReplaced(t *testing.T) {
	held := make(chan *port.Exchange, 1)
	f := start(t, func(x *port.Exchange) {
		if string(x.Target) == "/held" {
			held <- x
			return
		}
		echo(x)
	})
	go f.get("/held")
	orphan := <-held
	f.signal(syscall.SIGKILL)
	f.eventually("another child answers", func() bool { return strings.HasSuffix(f.get("/next"), "/next") })
	echo(orphan)
	if got := f.get("/after"); !strings.HasSuffix(got, "/after") {
		t.Errorf("after a reply to the dead child's client, got %q", got)
	}
}

// The node's end of the relay closes when it is killed.
func TestAChildEndsWithItsNode(t *testing.T) {
	config, _ := newConfig(t)
	terminator, err := newTerminator(config, echo, nil)
	if err != nil {
		t.Fatal(err)
	}
	c, err := terminator.startChild()
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(c.conn.Close(), c.process.Wait()); err != nil {
		t.Error(err)
	}
}

// Counting needs to know how long ago a client may have read its counters.
func TestARequestThatWaitedThroughAPauseLooksAsOld(t *testing.T) {
	const pause = time.Second
	ages := make(chan time.Duration, 1)
	f := start(t, func(x *port.Exchange) {
		ages <- time.Since(x.Arrived) + x.Delay
		echo(x)
	})
	f.signal(syscall.SIGSTOP)
	var status syscall.WaitStatus // which comes once all its threads have stopped
	if _, err := syscall.Wait4(f.current.Load().process.Process.Pid, &status, syscall.WUNTRACED, nil); err != nil {
		t.Fatal(err)
	}
	raw, err := net.Dial("tcp", f.config.Listen)
	if err != nil {
		t.Fatal(err)
	}
	defer raw.Close()
	resume := sync.OnceFunc(func() {
		time.Sleep(pause + kernelTick)
		f.signal(syscall.SIGCONT)
	})
	conn := tls.Client(waitingConn{raw, resume}, &tls.Config{RootCAs: f.roots, ServerName: "127.0.0.1"})
	if _, err := io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n"); err != nil {
		t.Fatal(err)
	}
	if age := <-ages; age < pause {
		t.Errorf("it looked %v old", age)
	}
}

// kernelTick is the longest step of the clock by which Linux dates a connection's data.
const kernelTick = 10 * time.Millisecond

// waitingConn calls beforeRead when it has sent something and needs the answer.
type waitingConn struct {
	net.Conn
	beforeRead func()
}

func (c waitingConn) Read(p []byte) (int, error) {
	c.beforeRead()
	return c.Conn.Read(p)
}

func TestAPortInUseIsReported(t *testing.T) {
	f := start(t, echo)
	if _, err := Start(f.config, echo, f.logger); err == nil || !strings.Contains(err.Error(), "address already in use") {
		t.Errorf("got %v", err)
	}
}

func TestAPortThatAnEarlierChildStillHoldsIsWaitedFor(t *testing.T) {
	config, _ := newConfig(t)
	earlier, err := net.Listen("tcp", config.Listen)
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(time.Second, func() { _ = earlier.Close() })
	terminator, err := Start(config, echo, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	terminator.Close()
}

// Go ends a process whose write to descriptor 1 or 2 meets a broken pipe, so no client may be given either.
func TestAClientThatHangsUpEndsOnlyItsConnection(t *testing.T) {
	f := start(t, echo)
	first := f.current.Load()
	for range 20 {
		raw, err := net.Dial("tcp", f.config.Listen)
		if err != nil {
			t.Fatal(err)
		}
		conn := tls.Client(raw, &tls.Config{RootCAs: f.roots, ServerName: "127.0.0.1"})
		_, _ = fmt.Fprint(conn, "GET /first HTTP/1.1\r\n\r\n") // the read fails too
		if _, err := conn.Read(make([]byte, 1000)); err != nil {
			t.Fatal(err)
		}
		_, err = fmt.Fprint(conn, "GET /second HTTP/1.1\r\n\r\n")
		if err := errors.Join(err, raw.(*net.TCPConn).SetLinger(0), raw.Close()); err != nil {
			t.Fatal(err)
		}
		f.eventually("the connection is closed", func() bool { return f.current.Load() != first || f.Status().Connections == 0 })
		if f.current.Load() != first {
			t.Fatal("the child was replaced")
		}
	}
}

func TestAReplacementServesTheLastGoodCertificate(t *testing.T) {
	f := start(t, echo)
	if err := os.WriteFile(f.config.KeyFile, []byte("half of a renewal"), 0o600); err != nil {
		t.Fatal(err)
	}
	first := f.current.Load()
	f.signal(syscall.SIGKILL)
	f.eventually("another child answers", func() bool { return f.current.Load() != first && strings.HasSuffix(f.get("/next"), "/next") })
}

func TestThePortIsNotServingWithoutAChild(t *testing.T) {
	f := start(t, echo)
	f.eventually("it serves", f.Serving)
	var usurper net.Listener
	f.eventually("another program takes the port", func() bool {
		_ = f.current.Load().process.Process.Kill() // it may be dead already
		usurper, _ = net.Listen("tcp", f.config.Listen)
		return usurper != nil
	})
	f.eventually("it stops serving", func() bool { return !f.Serving() })
	if err := usurper.Close(); err != nil {
		t.Fatal(err)
	}
	f.eventually("it serves again", f.Serving)
}

func TestASilentChildIsNotServingAndIsReplaced(t *testing.T) {
	t.Parallel()
	f := start(t, echo)
	f.eventually("it serves", f.Serving)
	first := f.current.Load()
	f.signal(syscall.SIGSTOP)
	f.eventually("it stops serving", func() bool { return !f.Serving() })
	if f.current.Load() != first {
		t.Error("the port counted as serving until its child was replaced")
	}
	f.eventually("another child serves", f.Serving)
	if got := f.get("/next"); !strings.HasSuffix(got, "/next") {
		t.Errorf("got %q", got)
	}
}

func TestARedirectCrossesTheRelayAndLeavesNothingBehind(t *testing.T) {
	f := start(t, func(x *port.Exchange) {
		if string(x.Target) == "/first" {
			x.Location = append(x.Location, "?ticket=1"...)
		}
		x.Finish(http.StatusFound)
	})
	for range 20 {
		if reply := f.get("/first"); !strings.Contains(reply, "\r\nLocation: ?ticket=1\r\n") {
			t.Fatalf("got %q", reply)
		}
		if reply := f.get("/second"); strings.Contains(reply, "Location") || !strings.HasPrefix(reply, "HTTP/1.1 302") {
			t.Fatalf("got %q", reply)
		}
	}
}
