package disk

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func overwrite(t *testing.T, files vfs.FS, data []byte) {
	t.Helper()
	if err := Replace(files, "f", func(w io.Writer) error { _, err := w.Write(data); return err }); err != nil {
		t.Fatal(err)
	}
}

func TestNoChangeToAFileGoesUnseen(t *testing.T) {
	files := vfs.NewMem()
	want := append([]byte("head"), bytes.Repeat([]byte("the quick brown fox "), 50)...)
	if err := WriteFile(files, "f", want); err != nil {
		t.Fatal(err)
	}
	file, _ := files.Open("f")
	whole, _ := io.ReadAll(file)
	check := func(data []byte) {
		overwrite(t, files, data)
		got, err := ReadFile(files, "f", 1<<20)
		if !errors.Is(err, ErrDamaged) && (err != nil || !bytes.Equal(got, want)) {
			t.Fatalf("%x read as %q, %v", data, got, err)
		}
	}
	for i := range whole {
		check(slices.Clone(whole[:i]))
		for bit := range 8 {
			flipped := slices.Clone(whole)
			flipped[i] ^= 1 << bit
			check(flipped)
		}
	}
}

func TestReplaceIsDurableAndAllOrNothing(t *testing.T) {
	files := vfs.NewCrashableMem()
	if err := WriteFile(files, "f", []byte("old")); err != nil {
		t.Fatal(err)
	}
	full := errors.New("full")
	if err := Replace(files, "f", func(io.Writer) error { return full }); !errors.Is(err, full) {
		t.Fatalf("got %v", err)
	}
	if names, _ := files.List(""); len(names) != 1 {
		t.Fatalf("a failed write left %v", names)
	}
	got, err := ReadFile(files.CrashClone(vfs.CrashCloneCfg{}), "f", 10)
	if err != nil || string(got) != "old" {
		t.Fatalf("got %q, %v", got, err)
	}
}
