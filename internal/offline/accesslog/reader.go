package accesslog

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/trace"
)

// disorderMax is how far time may step back within one log. Workers with buffered logs
// write a little out of order; more than this means that logs were joined wrongly.
const disorderMax = 10 * time.Minute

// reader yields one log's requests with times that never decrease.
type reader struct {
	name    string
	lines   *bufio.Scanner
	number  int
	summary *Summary
	parser  parser

	entry entry // valid until the next advance
	done  bool
}

func newReader(log Log, summary *Summary) *reader {
	r := &reader{name: log.Name, lines: bufio.NewScanner(withoutNULs{log}), summary: summary}
	r.lines.Buffer(nil, trace.LineBytesMax)
	return r
}

// advance moves to the next request, and counts the unreadable lines before it. A log
// that has only such lines is an error.
func (r *reader) advance() error {
	var unreadable error
	for r.lines.Scan() {
		r.number++
		text := trace.Trim(r.lines.Bytes())
		if len(text) == 0 {
			continue
		}
		next, err := r.parser.parse(text)
		if err != nil {
			unreadable = cmp.Or(unreadable, r.blame(err))
			r.summary.Unreadable++
			r.summary.FirstUnreadable = cmp.Or(r.summary.FirstUnreadable, unreadable)
			continue
		}
		if back := time.Duration(r.entry.atMs-next.atMs) * time.Millisecond; r.entry.atMs != 0 && back > disorderMax {
			return r.blame(fmt.Errorf("time goes back by %v; give each log as a file of its own", back))
		}
		next.atMs = max(next.atMs, r.entry.atMs)
		r.entry = next
		return nil
	}
	r.done = true
	if err := r.lines.Err(); err != nil {
		r.number++
		return r.blame(err)
	}
	if r.entry.atMs == 0 && unreadable != nil {
		return fmt.Errorf("%w; no other line is readable either", unreadable)
	}
	return nil
}

func (r *reader) blame(err error) error { return fmt.Errorf("%s: line %d: %w", r.name, r.number, err) }

// withoutNULs drops the run of NULs, as long as the old log, that logrotate's
// copytruncate leaves in a log that is not written in append mode.
type withoutNULs struct{ io.Reader }

func (w withoutNULs) Read(p []byte) (n int, err error) {
	for n == 0 && err == nil {
		n, err = w.Reader.Read(p)
		n = len(slices.DeleteFunc(p[:n], func(b byte) bool { return b == 0 }))
	}
	return n, err
}
