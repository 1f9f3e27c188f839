package link

import (
	"bufio"
	"io"
	"net"
	"sync"
	"sync/atomic"
)

// socket lies under TLS, which would otherwise make a system call for each
// 16 KiB record.
type socket struct {
	net.Conn
	in *bufio.Reader
	// offer writes what the kernel takes without waiting. It is nil if the connection has no such way.
	offer               func(data []byte) (written int)
	reads, writtenBytes atomic.Uint64

	mu sync.Mutex // TLS may write an alert from the reading goroutine
	// corked is set for good once the socket is a pipe's. Write then only adds to out, and never blocks.
	corked bool
	out    []byte

	// sending is what was last taken from out, and unsent the rest of it. Both belong to the pipe's writer of the moment.
	sending, unsent []byte
}

func newSocket(conn net.Conn) *socket {
	s := &socket{Conn: conn}
	var reader io.Reader
	reader, s.offer = directAccess(conn)
	s.in = bufio.NewReaderSize(reader, socketBufferSize)
	return s
}

func (s *socket) Read(p []byte) (int, error) {
	n, err := s.in.Read(p)
	s.reads.Add(1)
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	corked := s.corked
	if corked {
		s.out = append(s.out, p...)
	}
	s.mu.Unlock()
	if corked {
		return len(p), nil
	}
	s.writtenBytes.Add(uint64(len(p)))
	return s.Conn.Write(p)
}

func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = true
}

// seal makes all that has been written the unsent bytes, of which there must be none.
func (s *socket) seal() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sending, s.out = s.out, s.sending[:0]
	s.unsent = s.sending
	s.writtenBytes.Add(uint64(len(s.unsent)))
}

// drain sends the unsent bytes, and waits for room if it must.
func (s *socket) drain() (err error) {
	if len(s.unsent) > 0 {
		_, err = s.Conn.Write(s.unsent)
		s.unsent = nil
	}
	return err
}
