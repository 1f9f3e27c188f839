// Package yield lets background work give way to announces.
//
// Go has no priorities. A busy goroutine keeps its processor for 10 ms, and an
// announce passes through about ten goroutines, each of which may wait that long.
// So long jobs work in short slices, and step aside whenever others wait.
package yield

import (
	"github.com/lanternhold/lanternhold/internal/knob"
	"io"
	"runtime/metrics"
	"time"
)

const (
	// A job rests once after each slice at most, so on a node that is always busy it
	// still gets about a quarter of a core.
	slice = 400 * time.Microsecond
	rest  = time.Millisecond
	// writeBytesMax is about what a compressor takes in one slice.
	writeBytesMax = 64 << 10
)

// Job is one goroutine's background work. The zero value is ready to use.
type Job struct {
	sliceEnd  time.Time
	scheduler [3]metrics.Sample
}

// Yield rests if the job has had its slice and its processor is wanted. It is
// cheap enough to call every few microseconds. The caller must hold no lock.
func (j *Job) Yield() {
	if time.Now().Before(j.sliceEnd) {
		return
	}
	for i := knob.Get("rests", 1); i > 0 && j.contended(); i-- {
		// Unlike runtime.Gosched, a sleep lets the processor poll the network.
		time.Sleep(rest)
	}
	j.sliceEnd = time.Now().Add(slice)
}

// contended also counts a node with no idle processor, since nobody there would
// notice a timer or a packet.
func (j *Job) contended() bool {
	waiting, running, processors := &j.scheduler[0], &j.scheduler[1], &j.scheduler[2]
	waiting.Name, running.Name, processors.Name = "/sched/goroutines/runnable:goroutines", "/sched/goroutines/running:goroutines", "/sched/gomaxprocs:threads"
	metrics.Read(j.scheduler[:])
	return waiting.Value.Uint64() > 0 || running.Value.Uint64() >= processors.Value.Uint64()
}

// Writer returns a writer that makes a Job of whoever writes to it.
func Writer(w io.Writer) io.Writer { return &writer{to: w} }

type writer struct {
	Job
	to io.Writer
}

func (w *writer) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		w.Yield()
		var n int
		n, err = w.to.Write(data[written:min(written+writeBytesMax, len(data))])
		written += n
	}
	return written, err
}
