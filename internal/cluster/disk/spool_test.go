package disk

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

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
