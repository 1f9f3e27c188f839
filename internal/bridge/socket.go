package bridge

import (
	"context"
	"errors"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Listen opens the address on which the site calls. A path is a Unix socket, which several
// bridges may share: the latest serves it, and another takes it back once nobody answers there.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	if !strings.Contains(address, "/") {
		return new(net.ListenConfig).Listen(ctx, "tcp", address)
	}
	s := &sharedSocket{address: &net.UnixAddr{Net: "unix", Name: address}}
	return s, s.takeOver()
}

// socketCheckEvery is how often an idle bridge looks whether its socket is served.
const socketCheckEvery = 500 * time.Millisecond

type sharedSocket struct {
	address *net.UnixAddr

	mu       sync.Mutex
	listener *net.UnixListener
	closed   bool
}

func (s *sharedSocket) takeOver() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return net.ErrClosed
	}
	if info, err := os.Lstat(s.address.Name); err == nil && info.Mode().Type() == os.ModeSocket {
		_ = os.Remove(s.address.Name) // listening reports a failure
	}
	listener, err := net.ListenUnix("unix", s.address)
	if err != nil {
		return err
	}
	listener.SetUnlinkOnClose(false) // the path may be another bridge's by then
	if s.listener != nil {
		_ = s.listener.Close() // nobody can reach it
	}
	s.listener = listener
	return nil
}

// Accept is for one goroutine.
func (s *sharedSocket) Accept() (net.Conn, error) {
	for {
		_ = s.listener.SetDeadline(time.Now().Add(socketCheckEvery)) // accepting fails too
		conn, err := s.listener.Accept()
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return conn, err
		}
		if probe, err := net.DialUnix("unix", nil, s.address); err == nil {
			_ = probe.Close() // it has sent nothing
		} else if errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
			if err := s.takeOver(); err != nil {
				return nil, err
			}
		}
	}
}

func (s *sharedSocket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	return s.listener.Close()
}

func (s *sharedSocket) Addr() net.Addr { return s.address }
