package uplink

import (
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// undecidedMax bounds the connections that have not sent a byte yet. Further ones are closed at once.
const undecidedMax = 256

// Listener is the peer port without the connections of front-end nodes.
type Listener struct {
	net.Listener
	hub       atomic.Pointer[Hub]
	undecided atomic.Int32
	others    chan accepted
	closed    chan struct{}
}

type accepted struct {
	conn net.Conn
	err  error
}

// Share takes the peer port over. Front-end nodes are turned away until there is a Hub.
func Share(peers net.Listener) *Listener {
	l := &Listener{Listener: peers, others: make(chan accepted), closed: make(chan struct{})}
	go l.run()
	return l
}

// Accept returns the next connection that is not a front-end node's, with nothing read from it.
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case next := <-l.others:
		return next.conn, next.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Hub returns the Hub that was started on l, or nil.
func (l *Listener) Hub() *Hub { return l.hub.Load() }

func (l *Listener) run() {
	defer close(l.closed)
	for {
		switch conn, err := l.Listener.Accept(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			l.others <- accepted{err: err}
		case l.undecided.Load() >= undecidedMax:
			_ = conn.Close()
		default:
			l.undecided.Add(1)
			go l.route(conn)
		}
	}
}

func (l *Listener) route(conn net.Conn) {
	defer l.undecided.Add(-1)
	switch first, sent := peek(conn); {
	case !sent:
	case first != preamble:
		select {
		case l.others <- accepted{conn: conn}:
			return
		case <-l.closed:
		}
	case l.Hub() != nil && l.Hub().accept(conn):
		return
	}
	_ = conn.Close()
}

// peek waits for a connection's first byte, and leaves it unread.
func peek(conn net.Conn) (first byte, sent bool) {
	withSocket, ok := conn.(syscall.Conn)
	if !ok {
		return 0, false
	}
	raw, err := withSocket.SyscallConn()
	if err != nil || conn.SetReadDeadline(time.Now().Add(greetingTimeout)) != nil {
		return 0, false
	}
	var buffer [1]byte
	err = raw.Read(func(fd uintptr) (done bool) {
		n, _, err := unix.Recvfrom(int(fd), buffer[:], unix.MSG_PEEK)
		sent = n == 1
		return !errors.Is(err, unix.EAGAIN)
	})
	return buffer[0], sent && errors.Join(err, conn.SetReadDeadline(time.Time{})) == nil
}
