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
	// StreamDue is when a job that makes or writes a stream becomes late. The log in memory grows until a snapshot is saved.
	StreamDue = 5 * time.Second
)

var buffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBytesMax/2) }}

// Compress passes what write gives on to a compressor, which runs in the lane.
func Compress(compressor io.Writer, write func(io.Writer) error) error {
	buffer, _ := buffers.Get().(*bufio.Writer)
	buffer.Reset(&slicedWriter{Turn{Work: Compressing, Due: time.Now().Add(StreamDue)}, compressor})
	defer func() {
		buffer.Reset(nil)
		buffers.Put(buffer)
	}()
	if err := write(buffer); err != nil {
		return err
	}
	return buffer.Flush()
}

type slicedWriter struct {
	turn Turn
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
