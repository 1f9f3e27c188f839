// Package pagefile keeps the state machines' cold pages in a file, where they take the
// operating system's cache instead of the node's memory.
//
// The file has no name and is never synced. It ends with the process, and a restart
// fills a new one from the snapshots. A page that cannot be written stays in memory, so
// a full disk costs memory and no data.
package pagefile

import (
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"runtime"
	"sync"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// writesMax is how many pages may be on their way to the file. Past it Keep waits, which
// only a restore is fast enough to cause.
const writesMax = 64

// ErrUnreadable is a fault of the disk, which a restart mends.
var ErrUnreadable = errors.New("the disk has not given old peer records back, so this node must be restarted to load them anew")

// File implements fsm.Pages.
type File struct {
	open     func() (*os.File, error)
	logger   *slog.Logger
	stopNode func(error)
	writing  chan struct{}
	warn     sync.Once

	mu    sync.Mutex
	slots int64
	free  []int64
}

// New returns a File on the file system of dir. It touches that only once it has a page to keep.
// If it cannot read one back, it calls stopNode with an error that is an ErrUnreadable.
func New(dir string, logger *slog.Logger, stopNode func(error)) *File {
	open := func() (*os.File, error) {
		file, err := os.CreateTemp(dir, "pages-*.tmp")
		if err != nil {
			return nil, err
		}
		return file, os.Remove(file.Name())
	}
	return &File{open: sync.OnceValues(open), logger: logger, stopNode: stopNode, writing: make(chan struct{}, writesMax)}
}

type page struct {
	file     *File
	slot     int64
	checksum uint32

	mu sync.Mutex
	// unwritten is one of buffers, until its bytes are in the file.
	unwritten *[fsm.PageBytesMax]byte
}

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	buffers    = sync.Pool{New: func() any { return new([fsm.PageBytesMax]byte) }}
)

// Keep implements fsm.Pages.
func (f *File) Keep(bytes []byte) fsm.Page {
	f.writing <- struct{}{}
	buffer, _ := buffers.Get().(*[fsm.PageBytesMax]byte)
	length := copy(buffer[:], bytes)
	p := &page{file: f, slot: f.take(), checksum: crc32.Checksum(bytes, castagnoli), unwritten: buffer}
	runtime.AddCleanup(p, f.give, p.slot)
	go func() {
		defer func() { <-f.writing }()
		p.write(buffer[:length])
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
	file, err := p.file.open()
	if err == nil {
		_, err = file.WriteAt(bytes, p.slot*fsm.PageBytesMax)
	}
	if err != nil {
		p.file.warn.Do(func() { p.file.logger.Warn("old peer records stay in memory", "error", err) })
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	buffers.Put(p.unwritten)
	p.unwritten = nil
}

// Read implements fsm.Page. A replica that went on without its state would differ
// from the others, so a failure ends the call with a panic. That alone would stop only this replica, and for good.
// So it stops the node too, which restores from its snapshots at its next start.
func (p *page) Read(dst []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.unwritten != nil {
		copy(dst, p.unwritten[:])
		return
	}
	file, _ := p.file.open() // the page was written to it
	_, err := file.ReadAt(dst, p.slot*fsm.PageBytesMax)
	if err == nil && crc32.Checksum(dst, castagnoli) != p.checksum {
		err = fsm.ErrDamaged
	}
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrUnreadable, err)
		p.file.stopNode(err)
		panic(err)
	}
}
