package disk

import (
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestDamageThatAStreamsUserNeverReachedTakesThePlaceOfItsError(t *testing.T) {
	files, contents := vfs.NewMem(), make([]byte, 3*quickBlockBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	if err := WriteQuick(files, "file", func(w io.Writer) error { _, err := w.Write(contents); return err }); err != nil {
		t.Fatal(err)
	}
	refused := errors.New("refused")
	stream := func() error { return StreamQuick(files, "file", func(io.Reader, int) error { return refused }) }
	if err := stream(); !errors.Is(err, refused) || errors.Is(err, ErrDamaged) {
		t.Errorf("a sound file gave %v", err)
	}
	file, err := files.OpenReadWrite("file", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	_, err = file.WriteAt(make([]byte, 8), 5*quickBlockBytes/2)
	if err = errors.Join(err, file.Close()); err != nil {
		t.Fatal(err)
	}
	if err := stream(); !errors.Is(err, ErrDamaged) {
		t.Errorf("a damaged file gave %v", err)
	}
}
