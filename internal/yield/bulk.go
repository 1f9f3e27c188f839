package yield

import (
	"io"
	"time"
)

// Both are chosen. Two cores at the peak have about a fifth of one to spare while windows finalize.
const (
	bulkRestPerWork = 4
	bulkRestMax     = 20 * time.Millisecond
)

// Bulk is a Job that goes on for minutes and has no deadline, such as a backup. It rests in
// proportion to its work, so a busy node gives it a fifth of a core. The zero value is ready to use.
type Bulk struct {
	restedAt  time.Time
	scheduler scheduler
}

// Yield is Job's.
func (b *Bulk) Yield() {
	now := time.Now()
	worked := now.Sub(b.restedAt)
	if worked < Slice {
		return
	}
	restEnd := now.Add(min(worked, bulkRestMax/bulkRestPerWork) * bulkRestPerWork)
	for ; now.Before(restEnd) && b.scheduler.contended(); now = time.Now() {
		time.Sleep(rest)
	}
	b.restedAt = now
}

// BulkWriter returns a writer that makes a Bulk of whoever writes to it.
func BulkWriter(w io.Writer) io.Writer { return &bulkWriter{to: w} }

type bulkWriter struct {
	Bulk
	to io.Writer
}

func (w *bulkWriter) Write(data []byte) (int, error) {
	w.Yield()
	return w.to.Write(data)
}
