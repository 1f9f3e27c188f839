package pagefile

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func create(dir string) *File { return New(dir, slog.New(slog.DiscardHandler), func(error) {}) }

func TestPagesReadBackAndTheirRoomIsUsedAgain(t *testing.T) {
	const live, ever = 20, 2000
	dir := t.TempDir()
	f, random, source := create(dir), rand.New(rand.NewPCG(1, 11)), rand.NewChaCha8([32]byte{})
	var pages [live]fsm.Page
	var want [live][]byte
	for n := range ever {
		want[n%live] = make([]byte, 1+random.IntN(fsm.PageBytesMax))
		_, _ = source.Read(want[n%live])
		given := bytes.Clone(want[n%live])
		pages[n%live] = f.Keep(given)
		clear(given)
		i := random.IntN(min(n+1, live))
		got := make([]byte, len(want[i]))
		pages[i].Read(got)
		if !bytes.Equal(got, want[i]) {
			t.Fatalf("a page of %d bytes differs", len(got))
		}
		if n%50 == 0 {
			runtime.GC()
		}
	}
	if left, _ := os.ReadDir(dir); f.slots > ever/2 || len(left) > 0 {
		t.Errorf("%d pages at a time took %d slots, and left %v", live, f.slots, left)
	}
}

// keepAndWait returns a page of one byte, once its write has ended.
func keepAndWait(f *File, value byte) fsm.Page {
	p := f.Keep([]byte{value})
	for range writesMax {
		f.writing <- struct{}{}
	}
	return p
}

func TestAPageThatCannotBeWrittenStaysInMemory(t *testing.T) {
	f := create(t.TempDir() + "/missing")
	p, got := keepAndWait(f, 7), []byte{0}
	p.Read(got)
	if got[0] != 7 {
		t.Errorf("read %v", got)
	}
}

func TestDamageIsNeverReadAndStopsTheNode(t *testing.T) {
	var stopped error
	f := New(t.TempDir(), slog.New(slog.DiscardHandler), func(err error) { stopped = err })
	p := keepAndWait(f, 7)
	file, _ := f.open()
	_, _ = file.WriteAt([]byte{8}, 0)
	defer func() {
		if recovered := recover(); recovered == nil || !errors.Is(stopped, ErrUnreadable) {
			t.Errorf("the read ended with %v, and the node with %v", recovered, stopped)
		}
	}()
	p.Read([]byte{0})
}
