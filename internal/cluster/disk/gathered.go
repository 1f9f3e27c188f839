package disk

import (
	"encoding/binary"
	"io"
	"sync"
)

const chunkBytes = 256 << 10

var chunks = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// Gathered is a large record that arrives in pieces. It never copies to grow, and one
// record after another uses the same memory. Its zero value is empty.
type Gathered struct {
	chunks []*[chunkBytes]byte
	bytes  int
}

// Write appends a copy of piece, and never fails.
func (g *Gathered) Write(piece []byte) (int, error) {
	length := len(piece)
	for len(piece) > 0 {
		if g.bytes%chunkBytes == 0 {
			chunk, _ := chunks.Get().(*[chunkBytes]byte)
			g.chunks = append(g.chunks, chunk)
		}
		n := copy(g.chunks[len(g.chunks)-1][g.bytes%chunkBytes:], piece)
		piece, g.bytes = piece[n:], g.bytes+n
	}
	return length, nil
}

// WriteRecord writes what the function of that name would, and ends the use of g.
func (g *Gathered) WriteRecord(w io.Writer) error {
	if _, err := w.Write(binary.LittleEndian.AppendUint64(nil, uint64(g.bytes))); err != nil {
		return err
	}
	_, err := g.WriteTo(w)
	return err
}

// WriteTo writes the bytes alone, and ends the use of g.
func (g *Gathered) WriteTo(w io.Writer) (written int64, err error) {
	for i, chunk := range g.chunks {
		if err == nil {
			var n int
			n, err = w.Write(chunk[:min(chunkBytes, g.bytes-i*chunkBytes)])
			written += int64(n)
		}
		chunks.Put(chunk)
	}
	return written, err
}
