package transfer

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
)

type stream struct {
	io.Reader
	io.Writer
}

func (stream) CloseWrite() error { return nil }

// answer returns what a server sends that writes some bytes and then has an outcome.
func answer(t *testing.T, request Request, outcome error) []byte {
	t.Helper()
	var asked, sent bytes.Buffer
	if _, err := Open(stream{nil, &asked}, request); err != nil {
		t.Fatal(err)
	}
	if err := Serve(stream{&asked, &sent}, func(_ *Request, c *Conn) error {
		_, err := c.Write([]byte("contents"))
		return errors.Join(err, outcome)
	}); !errors.Is(err, outcome) {
		t.Fatalf("serving gave %v", err)
	}
	return sent.Bytes()
}

func read(sent []byte) ([]byte, error) {
	return io.ReadAll(&Conn{stream: stream{bytes.NewReader(sent), nil}})
}

func TestOnlyAStatusEndsAStream(t *testing.T) {
	sent := answer(t, Request{Purpose: History}, nil)
	if got, err := read(sent); err != nil || string(got) != "contents" {
		t.Fatalf("got %q, %v", got, err)
	}
	for length := range sent {
		if _, err := read(sent[:length]); !errors.Is(err, ErrBrokenOff) {
			t.Errorf("a stream cut after %d bytes gave %v", length, err)
		}
	}
}

func TestAFailureReachesTheOtherEndAndIsNoDamageThere(t *testing.T) {
	_, err := read(answer(t, Request{Purpose: History}, disk.Damaged("block 7")))
	if err == nil || !strings.Contains(err.Error(), "block 7") || errors.Is(err, disk.ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}
