package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func connectedPair(t *testing.T) (ends [2]net.Conn) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	for i, fd := range fds {
		file := os.NewFile(uintptr(fd), "end")
		if ends[i], err = net.FileConn(file); errors.Join(err, file.Close()) != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = ends[i].Close() })
	}
	return ends
}

func TestDirectCarriesMoreThanTheSocketHoldsAndSeesTheEnd(t *testing.T) {
	ends, sent := connectedPair(t), make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		defer ends[0].Close()
		if n, err := Direct(ends[0]).Write(sent); n != len(sent) || err != nil {
			t.Errorf("wrote %d bytes, with error %v", n, err)
		}
	}()
	if got, err := io.ReadAll(Direct(ends[1])); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("read %d bytes, with error %v", len(got), err)
	}
	if _, err := Direct(ends[1]).Write(sent); !errors.Is(err, unix.EPIPE) {
		t.Errorf("writing to a closed end gave %v", err)
	}
}

func TestDirectKeepsDeadlines(t *testing.T) {
	end := connectedPair(t)[0]
	_ = end.SetDeadline(time.Now().Add(time.Millisecond))
	if _, err := Direct(end).Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("got %v", err)
	}
}
