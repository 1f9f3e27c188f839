package disk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestALargeRecordIsCopiedAndReadInBoundedPieces(t *testing.T) {
	for _, length := range []int{0, 1, chunkBytes, 2*chunkBytes + 7} {
		record := make([]byte, length)
		_, _ = rand.NewChaCha8([32]byte{1}).Read(record)
		var written, copied bytes.Buffer
		if err := errors.Join(WriteRecord(&written, record), CopyRecord(&copied, bytes.NewReader(record), length)); err != nil || !bytes.Equal(written.Bytes(), copied.Bytes()) {
			t.Fatalf("a copy of %d bytes differs from the record, error %v", length, err)
		}
		pieces, err := ReadRecordInPieces(&copied, uint64(length))
		if err != nil || !bytes.Equal(slices.Concat(pieces...), record) || slices.ContainsFunc(pieces, func(p []byte) bool { return len(p) > chunkBytes }) {
			t.Errorf("%d bytes came back wrong, in %d pieces, error %v", length, len(pieces), err)
		}
		short := io.LimitReader(&written, int64(written.Len()-1))
		if _, err := ReadRecordInPieces(short, uint64(length)); !errors.Is(err, errCutShort) {
			t.Errorf("%d bytes without their last gave %v", length, err)
		}
	}
}
