package node

import (
	"bytes"
	"context"
	"os"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	hugePageBytes = 2 << 20
	smallPages    = hugePageBytes / 4096
	// smallPagesMin of a huge page must be resident, or making it would waste memory.
	smallPagesMin = smallPages * 7 / 8
	collapseEvery = 5 * time.Second
	// collapseRest follows each look at a range, since making a huge page copies it.
	collapseRest = time.Millisecond
)

// keepHugePages asks for huge pages where the kernel gives them only to those who
// ask, which Go does not. An announce touches a few scattered places in a large
// heap, and with small pages half of applying it is address translation.
func keepHugePages(ctx context.Context) {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled") // missing without huge pages
	if !bytes.Contains(mode, []byte("[madvise]")) || os.Getpagesize()*smallPages != hugePageBytes {
		return
	}
	for sleep.For(ctx, collapseEvery) {
		for _, start := range fullRanges() {
			// It fails before Linux 6.1 and when memory is fragmented, which costs only speed.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, hugePageBytes, unix.MADV_COLLAPSE)
			sleep.For(ctx, collapseRest)
		}
	}
}

// fullRanges returns where this process's own memory nearly fills a huge page.
func fullRanges() (starts []uintptr) {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	mappings, _ := self.ProcMaps() // none if they cannot be read
	var resident [smallPages]byte
	for _, m := range mappings {
		if m.Inode != 0 || !m.Perms.Write {
			continue
		}
		for start := (m.StartAddr + hugePageBytes - 1) &^ (hugePageBytes - 1); start+hugePageBytes <= m.EndAddr; start += hugePageBytes {
			_, _, errno := unix.Syscall(unix.SYS_MINCORE, start, hugePageBytes, uintptr(unsafe.Pointer(&resident)))
			if errno == 0 && bytes.Count(resident[:], []byte{1}) >= smallPagesMin {
				starts = append(starts, start)
			}
		}
	}
	return starts
}
