package disk

import (
	"io"
	"os"
	"slices"
)

// WritingBack returns a writer that fills a file from its start, and leaves little of it for the last sync. A backup's
// 2.5 GB, synced at its end, held up the log of a node on the same disk for 444 ms. The file must still be synced.
func WritingBack(file *os.File) io.Writer { return &writingBack{file: file} }

type writingBack struct {
	file            *os.File
	written, synced int64
}

func (w *writingBack) Write(data []byte) (written int, _ error) {
	for part := range slices.Chunk(data, writeBackBytes) {
		n, err := w.file.WriteAt(part, w.written)
		if written, w.written = written+n, w.written+int64(n); err == nil && w.written-w.synced >= writeBackBytes {
			w.synced, err = w.written, writeBack(w.file)
		}
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
