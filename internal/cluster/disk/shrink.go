package disk

import (
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Freeing 200 MB at once held up the log's syncs for 48 ms, and these steps did not: see journal/paced-deletion.md.
const (
	shrinkStepBytes = 4 << 20
	shrinkEvery     = 25 * time.Millisecond
	// shrinkStepsMax makes the steps larger when much waits. Each takes at least this part of it.
	shrinkStepsMax = 200
	// A smaller file is not worth a descriptor, and no more than so many hold one.
	shrunkBytesMin, shrunkFilesMax = 1 << 20, 256
	// readersWaitSteps is how long a file waits for those who still have it open. The last of them then frees it.
	readersWaitSteps = int(10 * time.Second / shrinkEvery)
)

// Paced returns the operating system's file system, but one that frees a large file's blocks a few at a time.
//
// Remove takes the name away at once, as ever, and keeps the file open. That is then cut shorter step by step, once
// no process can read it any more. So a crash leaves nothing behind, and no reader ever sees a part of a file.
func Paced() vfs.FS { return &pacedFiles{FS: vfs.Default} }

type pacedFiles struct {
	vfs.FS

	mu      sync.Mutex
	removed []*removedFile // a goroutine runs while there are any
	bytes   int64          // what they still take
}

type removedFile struct {
	*os.File
	bytes  int64
	waited int // steps, for its readers
}

// Unwrap implements vfs.FS.
func (p *pacedFiles) Unwrap() vfs.FS { return p.FS }

// Remove implements vfs.FS.
func (p *pacedFiles) Remove(name string) error {
	held := p.hold(name)
	err := p.FS.Remove(name)
	if held != nil && (err != nil || !p.add(held)) {
		_ = held.Close() // nothing was written
	}
	return err
}

// hold opens a file that is worth shrinking, unless the disk needs its room at once.
func (p *pacedFiles) hold(name string) *removedFile {
	info, err := os.Lstat(name)
	if err != nil || !info.Mode().IsRegular() || info.Size() < shrunkBytesMin {
		return nil
	}
	const roomPerByteHeld = 8
	if usage, err := p.GetDiskUsage(name); err != nil || usage.AvailBytes/roomPerByteHeld < uint64(p.heldBytes()+info.Size()) {
		return nil
	}
	file, err := os.OpenFile(name, os.O_WRONLY, 0)
	if err != nil {
		return nil
	}
	return &removedFile{File: file, bytes: info.Size()}
}

func (p *pacedFiles) heldBytes() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.bytes
}

func (p *pacedFiles) add(file *removedFile) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.removed) == shrunkFilesMax {
		return false
	}
	if p.removed, p.bytes = append(p.removed, file), p.bytes+file.bytes; len(p.removed) == 1 {
		go p.shrink()
	}
	return true
}

// shrink takes the files in turn, so that one with a reader holds up no other.
func (p *pacedFiles) shrink() {
	for more := true; more; {
		time.Sleep(shrinkEvery)
		p.mu.Lock()
		file, step := p.removed[0], max(shrinkStepBytes, p.bytes/shrinkStepsMax)
		p.mu.Unlock()

		had := file.bytes
		file.shrink(step)

		p.mu.Lock()
		if p.removed, p.bytes = p.removed[1:], p.bytes-(had-file.bytes); file.bytes > 0 {
			p.removed = append(p.removed, file)
		}
		more = len(p.removed) > 0
		p.mu.Unlock()
	}
}

// shrink closes the file once it has no bytes left, or cannot be cut.
func (f *removedFile) shrink(step int64) {
	switch alone, err := isLastHolder(f.File); {
	case err == nil && !alone && f.waited < readersWaitSteps:
		f.waited++
	case alone && f.bytes > step && f.Truncate(f.bytes-step) == nil:
		f.bytes -= step
	default:
		f.bytes, _ = 0, f.Close() // nothing was written
	}
}
