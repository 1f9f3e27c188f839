package disk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAQuickFileIsReadWholeOrNotAtAll(t *testing.T) {
	files, want := vfs.NewMem(), make([]byte, 3*quickBlockBytes)
	for i := 0; i < len(want); i += quickBlockBytes / 2 {
		_, _ = rand.NewChaCha8([32]byte{byte(i >> 15)}).Read(want[i : i+20])
	}
	if err := WriteQuick(files, "sound", func(w io.Writer) error { _, err := w.Write(want); return err }); err != nil {
		t.Fatal(err)
	}
	if got, err := readQuick(files, "sound"); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("read %d bytes: %v", len(got), err)
	}
	file, _ := files.Open("sound")
	stored, _ := io.ReadAll(file)
	check := func(what string, at int, changed []byte) {
		if err := Replace(files, "changed", func(w io.Writer) error { _, err := w.Write(changed); return err }); err != nil {
			t.Fatal(err)
		}
		// A few changes to a copy's distance give the same contents.
		got, err := readQuick(files, "changed")
		if !errors.Is(err, ErrDamaged) && (at > 0 || !errors.Is(err, ErrNotQuick)) && (err != nil || !bytes.Equal(got, want)) {
			t.Errorf("%s at %d: %d bytes and %v", what, at, len(got), err)
		}
	}
	for at := range stored {
		check("cut", at, slices.Clone(stored[:at]))
		check("cut before the trailer", at, slices.Concat(stored[:at], stored[len(stored)-quickTrailerBytes:]))
		for _, bit := range []byte{1, 0x80} {
			flipped := slices.Clone(stored)
			flipped[at] ^= bit
			check("flipped", at, flipped)
		}
	}
}

func readQuick(files vfs.FS, path string) (contents []byte, _ error) {
	err := StreamQuick(files, path, func(r io.Reader, length int) error {
		contents = make([]byte, length)
		_, err := io.ReadFull(r, contents)
		return err
	})
	return contents, err
}
