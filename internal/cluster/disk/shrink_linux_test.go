package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// removeLarge removes a file of three steps, after meanwhile has had its path.
func removeLarge(t *testing.T, meanwhile func(path string)) (_ *pacedFiles, contents []byte) {
	t.Helper()
	files, path := &pacedFiles{FS: vfs.Default}, filepath.Join(t.TempDir(), "large")
	contents = bytes.Repeat([]byte{7}, 3*shrinkStepBytes)
	if err := os.WriteFile(path, contents, 0o600); err != nil {
		t.Fatal(err)
	}
	meanwhile(path)
	if err := files.Remove(path); err != nil {
		t.Fatal(err)
	}
	if err := files.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("removing it again gave %v", err)
	}
	return files, contents
}

func (p *pacedFiles) wantAfter(t *testing.T, steps int, stepsLeft int64) {
	t.Helper()
	time.Sleep(time.Duration(steps) * shrinkEvery)
	synctest.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	var onDisk int64
	for _, file := range p.removed {
		info, err := file.Stat()
		if err != nil {
			t.Fatal(err)
		}
		onDisk += info.Size()
	}
	if onDisk != stepsLeft*shrinkStepBytes || p.bytes != onDisk {
		t.Fatalf("%d bytes are left and %d counted, not %d steps", onDisk, p.bytes, stepsLeft)
	}
}

func TestALargeFileIsFreedInSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, _ := removeLarge(t, func(string) {})
		files.wantAfter(t, 0, 3)
		files.wantAfter(t, 1, 2)
		files.wantAfter(t, 2, 0)
	})
}

// A snapshot may be pruned while it is sent.
func TestARemovedFileStaysWholeForItsReader(t *testing.T) {
	for steps, stepsLeft := range map[int][2]int64{10: {3, 2}, readersWaitSteps + 1: {0, 0}} {
		synctest.Test(t, func(t *testing.T) {
			var reader *os.File
			files, contents := removeLarge(t, func(path string) { reader, _ = os.Open(path) })
			files.wantAfter(t, steps, stepsLeft[0])
			if read, err := io.ReadAll(reader); errors.Join(err, reader.Close()) != nil || !bytes.Equal(read, contents) {
				t.Fatalf("read %d bytes, error %v", len(read), err)
			}
			files.wantAfter(t, 1, stepsLeft[1])
			files.wantAfter(t, 2, 0)
		})
	}
}

func TestAFileWithAnotherNameStaysWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		other := filepath.Join(t.TempDir(), "link")
		files, contents := removeLarge(t, func(path string) { _ = os.Link(path, other) })
		files.wantAfter(t, 1, 0)
		if read, err := os.ReadFile(other); err != nil || !bytes.Equal(read, contents) {
			t.Fatalf("read %d bytes, error %v", len(read), err)
		}
	})
}
