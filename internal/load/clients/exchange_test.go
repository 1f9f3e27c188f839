//go:build debian && linux

package clients

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"
)

// Each client seeds one file and fetches the other three.
func TestClientsExchangeFilesAndAreCountedExactly(t *testing.T) {
	s := newSite(t, 10*time.Second, 0)
	torrents := s.publish(len(programs), 4*mebibyte+12345)
	for i, p := range programs {
		s.enrol(p).leech(torrents...).seed(torrents[i]).start()
	}
	s.await(func() (missing []string) {
		for _, m := range s.members {
			for _, content := range torrents {
				if got, _ := os.ReadFile(m.path("data", content.Name())); !bytes.Equal(got, bytesOf(t, content)) {
					missing = append(missing, fmt.Sprintf("%s to finish %s", m.name, content.Name()))
				}
			}
		}
		return missing
	})
	moved := int64(len(programs)*(len(programs)-1)) * torrents[0].Size
	s.await(func() (missing []string) {
		var total int64
		for _, m := range s.members {
			claimed, announced := s.totals(m.id).Claimed, m.announcedTotal()
			total += announced
			if claimed != announced || announced < torrents[0].Size {
				missing = append(missing, fmt.Sprintf("%s, which announced %d and is counted at %d", m.name, announced, claimed))
			}
		}
		if total < moved {
			return slices.Insert(missing, 0, fmt.Sprintf("announces of all %d bytes, not %d", moved, total))
		}
		return missing
	})
	for _, m := range s.members {
		t.Logf("%s announced %d bytes, and claimed is %d", m.name, m.announcedTotal(), s.totals(m.id).Claimed)
	}
}
