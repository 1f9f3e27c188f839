package accesslog

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/trace"
)

// disorderMax is how far time may step back within one log. Workers with buffered logs
// write a little out of order; more than this means that logs were joined wrongly.
const disorderMax = 10 * time.Minute

// reader yields one log's requests in order of time, and of line where that is equal.
type reader struct {
	name    string
	lines   *bufio.Scanner
	number  int
	summary *Summary
	parser  parser

	// waiting holds the requests that a later line may still come before.
	waiting  entryHeap
	latestMs int64
	ended    bool
}

func newReader(log Log, summary *Summary) *reader {
	r := &reader{name: log.Name, lines: bufio.NewScanner(withoutNULs{log}), summary: summary}
	r.lines.Buffer(nil, trace.LineBytesMax)
	return r
}

func (r *reader) done() bool { return r.ended && len(r.waiting) == 0 }

// earliestMs is the time before which the log has no more requests. The log must not be done.
func (r *reader) earliestMs() int64 {
	if r.ended {
		return r.waiting[0].atMs
	}
	unreadMs := r.latestMs - disorderMax.Milliseconds()
	if len(r.waiting) == 0 {
		return unreadMs
	}
	return min(unreadMs, r.waiting[0].atMs)
}

// take returns the next request, if no line that is still unread can come before it.
func (r *reader) take() (_ entry, ready bool) {
	if len(r.waiting) == 0 || r.waiting[0].atMs > r.earliestMs() {
		return entry{}, false
	}
	return heap.Pop(&r.waiting).(entry), true
}

// read takes in one more request, and counts the unreadable lines before it. A log
// that has only such lines is an error.
func (r *reader) read() error {
	var unreadable error
	for r.lines.Scan() {
		r.number++
		text := trace.Trim(r.lines.Bytes())
		if len(text) == 0 {
			continue
		}
		next, err := r.parser.parse(text)
		if err != nil {
			unreadable = cmp.Or(unreadable, r.blame(r.number, err))
			r.summary.Unreadable++
			r.summary.FirstUnreadable = cmp.Or(r.summary.FirstUnreadable, unreadable)
			continue
		}
		if back := time.Duration(r.latestMs-next.atMs) * time.Millisecond; r.latestMs != 0 && back > disorderMax {
			return r.blame(r.number, fmt.Errorf("time goes back by %v; give each log as a file of its own", back))
		}
		next.line, next.target, r.latestMs = r.number, bytes.Clone(next.target), max(r.latestMs, next.atMs)
		heap.Push(&r.waiting, next)
		return nil
	}
	r.ended = true
	if err := r.lines.Err(); err != nil {
		r.number++
		return r.blame(r.number, err)
	}
	if r.latestMs == 0 && unreadable != nil {
		return fmt.Errorf("%w; no other line is readable either", unreadable)
	}
	return nil
}

func (r *reader) blame(line int, err error) error {
	return fmt.Errorf("%s: line %d: %w", r.name, line, err)
}

// entryHeap implements heap.Interface.
type entryHeap []entry

func (h *entryHeap) Len() int      { return len(*h) }
func (h *entryHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *entryHeap) Push(e any)    { *h = append(*h, e.(entry)) }

func (h *entryHeap) Less(i, j int) bool {
	a, b := &(*h)[i], &(*h)[j]
	return cmp.Or(cmp.Compare(a.atMs, b.atMs), cmp.Compare(a.line, b.line)) < 0
}

func (h *entryHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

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
