package disk

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestASpoolGivesBackItsBytesWithOrWithoutADisk(t *testing.T) {
	data, dir := make([]byte, 3*spoolPartBytes+5), t.TempDir()
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	usage, err := vfs.Default.GetDiskUsage(dir)
	for _, s := range []*Spool{{Dir: dir}, {Dir: filepath.Join(dir, "missing")}} {
		for piece := range slices.Chunk(data, 999_983) {
			_, _ = s.Write(piece)
		}
		if got, err := io.ReadAll(s.Reader()); err != nil || !bytes.Equal(got, data) || s.Len() != len(data) {
			t.Errorf("it gives %d of %d bytes: %v", len(got), s.Len(), err)
		}
		if hasRoom := s.Dir == dir && err == nil && usage.AvailBytes > 2*spoolLeavesBytes; hasRoom && len(s.parts) > 1 {
			t.Errorf("%d parts are in memory", len(s.parts))
		}
		if names, _ := os.ReadDir(dir); len(names) > 0 {
			t.Errorf("a crash would leave %v", names)
		}
		s.Reset()
	}
}

func TestASpoolGoesOnInMemoryOnceItsDiskHangs(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		data, began := make([]byte, 4*spoolPartBytes), time.Now()
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		s := &Spool{Dir: dir, Patience: time.Second, writePart: func(file *os.File, dir string, part []byte, at int64) (*os.File, bool) {
			if at > 0 {
				<-t.Context().Done()
				return file, false
			}
			return writePart(file, dir, part, at)
		}}
		_, _ = s.Write(data)
		if got, err := io.ReadAll(s.Reader()); err != nil || !bytes.Equal(got, data) || time.Since(began) > s.Patience {
			t.Errorf("after %v it gives %d of %d bytes: %v", time.Since(began), len(got), len(data), err)
		}
		s.Reset()
	})
}
