package pagefile

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func create(dir string) *File { return New(dir, slog.New(slog.DiscardHandler)) }

func TestPagesReadBackAndTheirRoomIsUsedAgain(t *testing.T) {
	const live, ever = 20, 2000
	dir := t.TempDir()
	f, random, source := create(dir), rand.New(rand.NewPCG(1, 11)), rand.NewChaCha8([32]byte{})
	var pages [live]fsm.Page
	var want [live][]byte
	for n := range ever {
		want[n%live] = make([]byte, 1+random.IntN(fsm.PageBytesMax))
		_, _ = source.Read(want[n%live])
		pages[n%live] = f.Keep(bytes.Clone(want[n%live]))
		i := random.IntN(min(n+1, live))
		offset := random.IntN(len(want[i]))
		got := make([]byte, random.IntN(len(want[i])-offset+1))
		pages[i].Read(got, offset)
		if !bytes.Equal(got, want[i][offset:offset+len(got)]) {
			t.Fatalf("%d bytes at %d differ", len(got), offset)
		}
		if n%50 == 0 {
			runtime.GC()
		}
	}
	if left, _ := os.ReadDir(dir); f.slots > ever/2 || len(left) > 0 {
		t.Errorf("%d pages at a time took %d slots, and left %v", live, f.slots, left)
	}
}

func TestAPageThatCannotBeWrittenStaysInMemory(t *testing.T) {
	f := create(t.TempDir() + "/missing")
	p, got := &page{file: f, length: 1}, []byte{0}
	p.bytes.Store(&[]byte{7})
	p.write([]byte{7})
	p.Read(got, 0)
	if got[0] != 7 {
		t.Errorf("read %v", got)
	}
}

func TestDamageIsNeverRead(t *testing.T) {
	p := &page{file: create(t.TempDir()), length: 1}
	p.write([]byte{7})
	file, _ := p.file.open()
	_, _ = file.WriteAt([]byte{8}, 0)
	defer func() {
		if recover() == nil {
			t.Error("a changed byte was read")
		}
	}()
	p.Read([]byte{0}, 0)
}
