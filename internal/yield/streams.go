package yield

import (
	"bufio"
	"io"
	"slices"
	"sync"
	"time"
)

const (
	// writeBytesMax is about what a compressor takes in one slice.
	writeBytesMax = 64 << 10
	// streamDue is when a Stream becomes late. The log in memory grows until a snapshot is saved.
	streamDue = 5 * time.Second
)

var buffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBytesMax/2) }}

// Stream returns the Turn of a job that makes or writes a stream, and begins about now.
func Stream(work Work) *Turn { return &Turn{Work: work, Due: time.Now().Add(streamDue)} }

// Compress passes what write gives on to a compressor, which runs in the lane.
func (t *Turn) Compress(compressor io.Writer, write func(io.Writer) error) error {
	buffer, _ := buffers.Get().(*bufio.Writer)
	buffer.Reset(&slicedWriter{t, compressor})
	defer func() {
		buffer.Reset(nil)
		buffers.Put(buffer)
	}()
	if err := write(buffer); err != nil {
		return err
	}
	return buffer.Flush()
}

// Outside returns a writer that may block, for which the job leaves the lane.
func (t *Turn) Outside(w io.Writer) io.Writer { return &outsideWriter{t, w} }

type outsideWriter slicedWriter

func (w *outsideWriter) Write(data []byte) (int, error) {
	if w.turn.Begun() {
		w.turn.End()
		defer w.turn.Begin()
	}
	return w.to.Write(data)
}

// Between returns a reader whose caller runs in the lane between two reads, and not while it waits for r. The job must End afterwards.
func (t *Turn) Between(r io.Reader) io.Reader { return &slicedReader{t, r} }

type slicedReader struct {
	turn *Turn
	from io.Reader
}

func (r *slicedReader) Read(data []byte) (int, error) {
	r.turn.End()
	defer r.turn.Begin()
	return r.from.Read(data)
}

type slicedWriter struct {
	turn *Turn
	to   io.Writer
}

func (w *slicedWriter) Write(data []byte) (written int, _ error) {
	w.turn.Begin()
	defer w.turn.End()
	for part := range slices.Chunk(data, writeBytesMax) {
		w.turn.Pause()
		n, err := w.to.Write(part)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}
