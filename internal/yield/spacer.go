package yield

import (
	"io"
	"time"
)

// Both are chosen. Two cores at the peak have about a fifth of one to spare while windows finalize.
const (
	spacerRestPerWork = 4
	spacerRestMax     = 20 * time.Millisecond
)

// Spacer spaces out the steps of a job whose cost falls outside the lane, such as an import's commands, which
// leaders apply. On a busy node it leaves the job a fifth of the time. The zero value is ready to use.
type Spacer struct {
	restedAt  time.Time
	scheduler scheduler
}

// Wait is for the time between two steps. The caller must hold no lock, and no place in the lane.
func (s *Spacer) Wait() {
	now := time.Now()
	worked := now.Sub(s.restedAt)
	if worked < Slice {
		return
	}
	restEnd := now.Add(min(worked, spacerRestMax/spacerRestPerWork) * spacerRestPerWork)
	for ; now.Before(restEnd) && s.busy(); now = time.Now() {
		time.Sleep(longRest)
	}
	s.restedAt = now
}

// busy does not count a lone processor as full, since it is never idle while it asks.
func (s *Spacer) busy() bool {
	othersWait, full := s.scheduler.look()
	return othersWait || coresAreWanted() || full && Cores() > 1
}

// Spaced returns a writer that spaces out its writes.
func Spaced(w io.Writer) io.Writer { return &spacedWriter{to: w} }

type spacedWriter struct {
	Spacer
	to io.Writer
}

func (w *spacedWriter) Write(data []byte) (int, error) {
	w.Wait()
	return w.to.Write(data)
}
