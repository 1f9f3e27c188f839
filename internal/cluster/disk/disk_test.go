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

// notingFile notes the length of each write, and fails the one with a given number.
type notingFile struct {
	vfs.File
	lengths []int
	failing int
}

func (f *notingFile) Write(data []byte) (int, error) {
	if f.lengths = append(f.lengths, len(data)); len(f.lengths) == f.failing {
		return 0, io.ErrShortWrite
	}
	return f.File.Write(data)
}

type notingFiles struct {
	vfs.FS
	file *notingFile
}

func (f notingFiles) Create(name string, category vfs.DiskWriteCategory) (_ vfs.File, err error) {
	f.file.File, err = f.FS.Create(name, category)
	return f.file, err
}

func TestReplaceWritesWholeChunksAndMissesNoFailure(t *testing.T) {
	data := make([]byte, 2*copyBytesMax+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	lengths := []int{copyBytesMax, copyBytesMax, 5}
	for _, partBytes := range []int{1000, copyBytesMax, len(data)} {
		for failing := range len(lengths) + 1 {
			files := notingFiles{vfs.NewMem(), &notingFile{failing: failing}}
			err := Replace(files, "f", func(w io.Writer) error {
				for part := range slices.Chunk(data, partBytes) {
					_, _ = w.Write(part) // Replace must notice by itself
				}
				return nil
			})
			if failing > 0 {
				if names, _ := files.List(""); !errors.Is(err, io.ErrShortWrite) || len(names) > 0 || len(files.file.lengths) != failing {
					t.Errorf("write %d of %v failed, which gave %v and left %v", failing, files.file.lengths, err, names)
				}
				continue
			}
			file, _ := files.Open("f")
			if got, _ := io.ReadAll(file); err != nil || !bytes.Equal(got, data) || !slices.Equal(files.file.lengths, lengths) {
				t.Errorf("parts of %d were written as %v, with error %v", partBytes, files.file.lengths, err)
			}
		}
	}
}
