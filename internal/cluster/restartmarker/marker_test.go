package restartmarker

import (
	"os"
	"path/filepath"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, dir, dataDir, want string) *File {
	t.Helper()
	file, record, err := Open(dir, dataDir)
	must(t, err)
	t.Cleanup(func() { must(t, file.Close()) })
	if string(record) != want {
		t.Fatalf("got record %q, want %q", record, want)
	}
	return file
}

func TestNewestWholeRecordSurvives(t *testing.T) {
	dir, data := filepath.Join(t.TempDir(), "proofs"), t.TempDir()
	file := open(t, dir, data, "")
	for _, record := range []string{"one", "two", "three"} {
		file.Store([]byte(record))
	}
	open(t, dir, data, "three")
	open(t, dir, data+"/other", "")
	file.slot(file.serial)[slotHeaderBytes] = 'x' // as if killed while storing
	open(t, dir, data, "two")
	file.Store(make([]byte, recordBytesMax+1))
	open(t, dir, data, "")
}

func TestProofsOfDeletedClustersAreSwept(t *testing.T) {
	dir, gone, wiped := filepath.Join(t.TempDir(), "proofs"), t.TempDir(), filepath.Join(t.TempDir(), "1")
	open(t, dir, filepath.Join(gone, "1"), "").Store([]byte("gone"))
	open(t, dir, wiped, "").Store([]byte("kept"))
	must(t, os.RemoveAll(gone))
	open(t, dir, wiped, "kept")
	if entries, _ := os.ReadDir(dir); len(entries) != 1 {
		t.Fatalf("%d proofs are left, want 1", len(entries))
	}
}

func TestSharedFolderIsRefused(t *testing.T) {
	shared, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	must(t, os.Chmod(shared, 0o777))
	must(t, os.Symlink(t.TempDir(), link))
	for _, dir := range []string{shared, link} {
		if _, _, err := Open(dir, t.TempDir()); err == nil {
			t.Errorf("%s was accepted", dir)
		}
	}
}
