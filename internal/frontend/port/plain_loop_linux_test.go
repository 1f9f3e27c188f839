package port

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/frontend/socket"
)

func answerAtOnce(x *Exchange) {
	x.Body = append(x.Body, x.Target...)
	x.Finish(http.StatusOK)
}

// keep returns a connection that has had one reply, and waits in a loop.
func keep(t *testing.T, s *Server) client {
	t.Helper()
	conn := dial(t, s, keptRequest)
	conn.expect(t, http.StatusOK, "/kept")
	awaitStatus(t, s, func(Status) bool { return s.connections.active() == 0 })
	return conn
}

func (c client) send(t *testing.T, text string) client {
	t.Helper()
	if _, err := io.WriteString(c, text); err != nil {
		t.Fatal(err)
	}
	return c
}

func TestKeptConnectionsNeedNoGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(6))
	s := listen(t, Config{}, answerAtOnce)
	before, conns := runtime.NumGoroutine(), make([]client, 100)
	for i := range conns {
		conns[i] = keep(t, s)
	}
	for _, conn := range conns {
		conn.send(t, keptRequest).expect(t, http.StatusOK, "/kept")
	}
	if more := runtime.NumGoroutine() - before; more > len(conns)/4 {
		t.Errorf("%d more goroutines run", more)
	}
	for i, conn := range conns {
		switch i % 3 {
		case 0:
			conn.send(t, lastRequest).expect(t, http.StatusOK, "/last")
			conn.expectClosed(t)
		case 1:
			conn.send(t, keptRequest+keptRequest[:9]).expect(t, http.StatusOK, "/kept")
			conn.send(t, keptRequest[9:]).expect(t, http.StatusOK, "/kept")
		}
		_ = conn.Close()
	}
	awaitStatus(t, s, func(s Status) bool { return s.Connections == 0 })
}

func TestKeptConnectionsAreClosedOldestFirst(t *testing.T) {
	s := listen(t, Config{ConnectionsMax: 3}, answerAtOnce)
	renewed, oldest, idle := keep(t, s), keep(t, s), keep(t, s)
	cutoff := time.Now()
	renewed.send(t, keptRequest).expect(t, http.StatusOK, "/kept")
	newest := keep(t, s)
	oldest.expectClosed(t)
	s.connections.evictBefore(cutoff)
	idle.expectClosed(t)
	for _, conn := range []client{renewed, newest} {
		conn.send(t, keptRequest).expect(t, http.StatusOK, "/kept")
	}
	s.Close()
	s.stopAccepting = func() {} // for the second Close
	newest.expectClosed(t)
}

func TestAKeptConnectionOutlastsAReplyLargerThanItsBuffer(t *testing.T) {
	body := strings.Repeat("0123456789abcdef", 1<<20)
	s := listen(t, Config{}, func(x *Exchange) {
		if string(x.Target) == "/large" {
			x.Body = append(x.Body, body...)
		}
		answerAtOnce(x)
	})
	conn := keep(t, s)
	conn.send(t, "GET /large HTTP/1.1\r\nHost: a\r\n\r\n").expect(t, http.StatusOK, body)
	conn.send(t, lastRequest).expect(t, http.StatusOK, "/last")
}

// Shards must hear of it, or they would take the downloads that it hides for their uploaders' lies.
func TestAPlainPortThatLeavesConnectionsInTheKernelIsBacklogged(t *testing.T) {
	config, answer := Config{ConnectionsMax: 1}, make(chan struct{})
	s := listen(t, config, func(x *Exchange) {
		go func() {
			<-answer
			answerAtOnce(x)
		}()
	})
	began := time.Now()
	for range config.openMax() + 1 {
		dial(t, s, lastRequest)
	}
	awaitStatus(t, s, func(s Status) bool { return s.Backlogged })
	if took := time.Since(began); took < backloggedAfter {
		t.Errorf("it was backlogged after only %v", took)
	}
	close(answer)
	awaitStatus(t, s, func(s Status) bool { return !s.Backlogged })
}

// The client makes bare system calls, so that every allocation is the port's.
func TestALoopAllocatesNothingForARequest(t *testing.T) {
	s, reply := listen(t, Config{}, answerAtOnce), make([]byte, 1024)
	address := &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: s.Addr().(*net.TCPAddr).Port}
	connect := func() int {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil || unix.Connect(fd, address) != nil {
			t.Fatal("no connection", err)
		}
		return fd
	}
	ask := func(fd int, request []byte) {
		n, err := unix.Write(fd, request)
		if err == nil {
			n, err = unix.Read(fd, reply)
		}
		if n <= 0 {
			t.Fatal("no reply", err)
		}
	}
	kept, again, last := connect(), []byte(keptRequest), []byte(lastRequest)
	defer unix.Close(kept)
	if allocations := testing.AllocsPerRun(100, func() {
		fd := connect()
		defer unix.Close(fd)
		ask(fd, last)
		ask(kept, again)
	}); allocations > 0 {
		t.Errorf("a new and a kept connection take %v allocations", allocations)
	}
}

// The kernel reports a kept connection once for all that came together, and the loop reads only once.
func TestNothingThatCameWithARequestIsOverlooked(t *testing.T) {
	s := listen(t, Config{}, answerAtOnce)
	t.Run("the end", func(t *testing.T) {
		conn := keep(t, s)
		raw, err := conn.Conn.(*net.TCPConn).SyscallConn()
		if err == nil {
			err = raw.Control(func(fd uintptr) {
				socket.SendLast(int(fd), []byte(keptRequest))
				socket.CloseWrite(int(fd))
			})
		}
		if err != nil {
			t.Fatal(err)
		}
		conn.expect(t, http.StatusOK, "/kept")
		conn.expectClosed(t)
	})
	for _, size := range []int{bufferBytes, HeadBytesMax} {
		t.Run(fmt.Sprint("a request after one of ", size), func(t *testing.T) {
			filling := strings.Replace(keptRequest, " H", strings.Repeat("t", size-len(keptRequest))+" H", 1)
			conn := keep(t, s).send(t, filling+lastRequest)
			conn.expect(t, http.StatusOK, "/keptt")
			conn.expect(t, http.StatusOK, "/last")
		})
	}
}
