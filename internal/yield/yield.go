// Package yield lets background work give way to announces.
//
// Go has no priorities. A busy goroutine keeps its processor for 10 ms, and an
// announce passes through about ten goroutines, each of which may wait that long.
// So long jobs work in short slices, and step aside whenever others wait.
package yield

import (
	"io"
	"runtime/metrics"
	"time"

	"github.com/lanternhold/lanternhold/internal/knob"
)

const (
	// Slice is how long background work may go on before it looks whether others wait.
	Slice = 400 * time.Microsecond
	// Each slice earns a Job one rest, so a node that is always busy does not starve it.
	// It can save those that it did not need, up to enough to sit out a collection.
	rest         = time.Millisecond
	restSavedMax = 300 * time.Millisecond
	// writeBytesMax is about what a compressor takes in one slice.
	writeBytesMax = 64 << 10
)

// Job is one goroutine's background work. The zero value is ready to use.
type Job struct {
	sliceEnd  time.Time
	restSaved time.Duration
	scheduler scheduler
}

// Yield rests if the job has had its slice and its processor is wanted. It is
// cheap enough to call every few microseconds. The caller must hold no lock.
func (j *Job) Yield() {
	now := time.Now()
	if now.Before(j.sliceEnd) {
		return
	}
	// Rests count by the clock, since on a busy node a sleep ends in a wait for a processor.
	restEnd := now.Add(min(j.restSaved+rest, restSavedMax))
	for ; now.Before(restEnd) && j.scheduler.contended(); now = time.Now() {
		// Unlike runtime.Gosched, a sleep lets the processor poll the network.
		time.Sleep(rest)
	}
	j.restSaved, j.sliceEnd = max(0, restEnd.Sub(now)), now.Add(Slice)
}

// scheduler is room for a look at Go's.
type scheduler [3]metrics.Sample

// contended also counts a node with no idle processor, since nobody there would
// notice a timer or a packet. A lone processor is never idle while it asks.
func (s *scheduler) contended() bool {
	waiting, running, processors := &s[0], &s[1], &s[2]
	waiting.Name, running.Name, processors.Name = "/sched/goroutines/runnable:goroutines", "/sched/goroutines/running:goroutines", "/sched/gomaxprocs:threads"
	metrics.Read(s[:])
	limit := int64(processors.Value.Uint64()) - extraNow.Load() - int64(knob.Get("margin", 0))
	if Collecting.Load() {
		limit -= int64(knob.Get("mark", 0))
	}
	return waiting.Value.Uint64() > 0 || int64(running.Value.Uint64())-lowBusy.Load() >= max(2, limit)
}

// Writer returns a writer that makes a Job of whoever writes to it.
func Writer(w io.Writer) io.Writer { return &writer{Job: Job{sliceEnd: time.Now().Add(Slice)}, to: w} }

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
