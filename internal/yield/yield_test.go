package yield

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestWriterPassesEverythingOn(t *testing.T) {
	data := make([]byte, 3*writeBytesMax+7)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var out bytes.Buffer
	if n, err := Writer(&out).Write(data); n != len(data) || err != nil || !bytes.Equal(out.Bytes(), data) {
		t.Fatalf("wrote %d of %d bytes, error %v", n, len(data), err)
	}
	reader, closed := io.Pipe()
	_ = reader.Close()
	if n, err := Writer(closed).Write(data); n != 0 || !errors.Is(err, io.ErrClosedPipe) {
		t.Fatalf("wrote %d bytes to a closed pipe, error %v", n, err)
	}
}

// It also fails if a new Go renames the scheduler's metrics.
func TestAWaitingGoroutineGetsTheProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) { // a real rest can be over before it has begun
		var ran atomic.Bool
		go ran.Store(true)
		new(Job).Yield()
		if !ran.Load() {
			t.Fatal("the job kept the only processor")
		}
	})
}

// A job that began with rest in hand would hold a busy node's only snapshot slot for nothing.
func TestAJobRestsNoLongerThanItHasEarned(t *testing.T) {
	w, _ := Writer(io.Discard).(*writer)
	if _, err := w.Write([]byte{0}); err != nil || w.restSaved > rest {
		t.Fatalf("%v of rest after one slice, error %v", w.restSaved, err)
	}
}
