// Package pagefile keeps the state machines' cold pages in a file, where they take the
// operating system's cache instead of the node's memory.
//
// The file has no name and is never synced. It ends with the process, and a restart
// fills a new one from the snapshots. A page that cannot be written stays in memory, so
// a full disk costs memory and no data.
package pagefile

import (
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// writesMax is how many pages may be on their way to the file. Past it Keep waits, which
// only a restore is fast enough to cause.
const writesMax = 64

// File implements fsm.Pages.
type File struct {
	open    func() (*os.File, error)
	logger  *slog.Logger
	writing chan struct{}
	warn    sync.Once

	mu    sync.Mutex
	slots int64
	free  []int64
}

// New returns a File on the file system of dir. It touches that only once it has a page to keep.
func New(dir string, logger *slog.Logger) *File {
	open := func() (*os.File, error) {
		file, err := os.CreateTemp(dir, "pages-*.tmp")
		if err != nil {
			return nil, err
		}
		return file, os.Remove(file.Name())
	}
	return &File{open: sync.OnceValues(open), logger: logger, writing: make(chan struct{}, writesMax)}
}

// blockBytes is what one checksum covers, and so the least that is read.
const blockBytes = 4096

type page struct {
	file *File
	slot int64
	// bytes is nil once they are in the file.
	bytes     atomic.Pointer[[]byte]
	length    int
	checksums [fsm.PageBytesMax / blockBytes]uint32
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Keep implements fsm.Pages.
func (f *File) Keep(bytes []byte) fsm.Page {
	p := &page{file: f, slot: f.take(), length: len(bytes)}
	p.bytes.Store(&bytes)
	runtime.AddCleanup(p, f.give, p.slot)
	f.writing <- struct{}{}
	go func() {
		defer func() { <-f.writing }()
		p.write(bytes)
	}()
	return p
}

func (f *File) take() (slot int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := len(f.free); n > 0 {
		slot, f.free = f.free[n-1], f.free[:n-1]
		return slot
	}
	f.slots++
	return f.slots - 1
}

func (f *File) give(slot int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.free = append(f.free, slot)
}

func (p *page) write(bytes []byte) {
	for from := 0; from < len(bytes); from += blockBytes {
		p.checksums[from/blockBytes] = crc32.Checksum(bytes[from:min(from+blockBytes, len(bytes))], castagnoli)
	}
	file, err := p.file.open()
	if err == nil {
		_, err = file.WriteAt(bytes, p.slot*fsm.PageBytesMax)
	}
	if err != nil {
		p.file.warn.Do(func() { p.file.logger.Warn("old peer records stay in memory", "error", err) })
		return
	}
	p.bytes.Store(nil)
}

var buffers = sync.Pool{New: func() any { return new([fsm.PageBytesMax]byte) }}

// Read implements fsm.Page. A replica that went on without its state would differ
// from the others, so a failure ends the process, which then restores from its snapshots.
func (p *page) Read(dst []byte, offset int) {
	if bytes := p.bytes.Load(); bytes != nil {
		copy(dst, (*bytes)[offset:])
		return
	}
	buffer, _ := buffers.Get().(*[fsm.PageBytesMax]byte)
	defer buffers.Put(buffer)
	from, to := offset/blockBytes*blockBytes, min(p.length, (offset+len(dst)+blockBytes-1)/blockBytes*blockBytes)
	file, _ := p.file.open() // the page was written to it
	_, err := file.ReadAt(buffer[from:to], p.slot*fsm.PageBytesMax+int64(from))
	for ; err == nil && from < to; from += blockBytes {
		if crc32.Checksum(buffer[from:min(from+blockBytes, to)], castagnoli) != p.checksums[from/blockBytes] {
			err = fsm.ErrDamaged
		}
	}
	if err != nil {
		panic(fmt.Errorf("reading old peer records: %w", err))
	}
	copy(dst, buffer[offset:])
	runtime.KeepAlive(p)
}
