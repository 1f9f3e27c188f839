package node

import (
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyFullRangesBecomeHugePages(t *testing.T) {
	if unix.Getpagesize()*smallPages != hugePageBytes {
		t.Skip("pages have another size")
	}
	memory, err := unix.Mmap(-1, 0, 3*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // or one write might fill a range
	address := uintptr(unsafe.Pointer(&memory[0]))
	skipped := -address % hugePageBytes
	for i := range uintptr(hugePageBytes * 3 / 2) {
		memory[skipped+i] = 1
	}
	full, half := address+skipped, address+skipped+hugePageBytes
	if starts := fullRanges(); !slices.Contains(starts, full) || slices.Contains(starts, half) {
		t.Fatalf("got %x; want %x, which is full, and not %x, which is half used", starts, full, half)
	}
}
