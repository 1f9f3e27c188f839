package fsm

import "slices"

// PageBytesMax is the most that one Page holds.
const PageBytesMax = 64 << 10

// Pages keeps bytes that a Machine seldom reads, such as on a local disk. They are part of
// its state and its snapshots like any other, so a Pages need not outlast the process.
type Pages interface {
	// Keep copies up to PageBytesMax bytes.
	Keep(bytes []byte) Page
}

// Page is bytes that never change. They are kept for as long as the Page is referred to.
type Page interface {
	// Read fills dst, which is as long as the page. It may block, and panics if the bytes are lost.
	Read(dst []byte)
}

// Paged is a Machine that can use Pages.
type Paged interface {
	// UsePages comes before any other call. Without it the Machine keeps its pages in memory.
	UsePages(pages Pages)
}

// MemoryPages keeps pages on the heap.
type MemoryPages struct{}

// Keep implements Pages.
func (MemoryPages) Keep(bytes []byte) Page { return memoryPage(slices.Clone(bytes)) }

type memoryPage []byte

func (p memoryPage) Read(dst []byte) { copy(dst, p) }
