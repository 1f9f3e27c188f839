package disk

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestWritingBackKeepsEveryByteAndLeavesLittleDirty(t *testing.T) {
	data := make([]byte, 3*writeBackBytes+7)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	file, err := os.Create(filepath.Join(t.TempDir(), "copy"))
	if err != nil {
		t.Fatal(err)
	}
	w := &writingBack{file: file}
	for part := range slices.Chunk(data, writeBackBytes*3/2) {
		if n, err := w.Write(part); n != len(part) || err != nil || w.written-w.synced >= writeBackBytes {
			t.Fatalf("wrote %d of %d bytes and left %d dirty, error %v", n, len(part), w.written-w.synced, err)
		}
	}
	if read, err := os.ReadFile(file.Name()); errors.Join(err, file.Close()) != nil || !bytes.Equal(read, data) {
		t.Fatalf("read %d bytes, error %v", len(read), err)
	}
	if _, err := w.Write(data); !errors.Is(err, os.ErrClosed) {
		t.Fatalf("writing to a closed file gave %v", err)
	}
}
