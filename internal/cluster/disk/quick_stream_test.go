package disk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

// blockList keeps each of an encoder's writes apart.
type blockList [][]byte

func (l *blockList) Write(p []byte) (int, error) {
	*l = append(*l, bytes.Clone(p))
	return len(p), nil
}

// S2 checks each block, and not that all have come once.
func TestAQuickStreamThatLacksOrRepeatsABlockFails(t *testing.T) {
	contents := make([]byte, 3*quickBlockBytes)
	for i := range contents {
		contents[i] = byte(i / 100)
	}
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents[:quickBlockBytes])
	var writes blockList
	if err := PackQuickly(&writes, func(w io.Writer) error { _, err := w.Write(contents); return err }); err != nil {
		t.Fatal(err)
	}
	unpack := func(writes blockList, length int) ([]byte, error) {
		got := make([]byte, length)
		return got, UnpackQuickly(bytes.NewReader(slices.Concat(writes...)), func(r io.Reader) error {
			_, err := io.ReadFull(r, got)
			return err
		})
	}
	if got, err := unpack(writes, len(contents)); err != nil || !bytes.Equal(got, contents) {
		t.Fatalf("the sound stream gave %v", err)
	}
	last := len(writes) - 2 // before the length
	for name, c := range map[string]struct {
		writes blockList
		length int
	}{
		"lost":     {slices.Delete(slices.Clone(writes), last, last+1), len(contents) - quickBlockBytes},
		"repeated": {slices.Insert(slices.Clone(writes), last, writes[last]), len(contents) + quickBlockBytes},
		"cut":      {writes[:last+1], len(contents)},
		"extended": {append(slices.Clone(writes), writes[last]), len(contents)},
	} {
		if _, err := unpack(c.writes, c.length); !errors.Is(err, ErrChecksum) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
