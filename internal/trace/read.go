package trace

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"
)

// LineBytesMax is the longest line: room for a report on 50,000 peers.
const LineBytesMax = 16 << 20

// blockBytes is how much text is parsed as one job.
const blockBytes = 128 << 10

// blocksAheadMax lets reading go on while the caller pauses to score a window.
const blocksAheadMax = 64

// Trim takes white space and a byte order mark off a line of text. Files joined end
// to end keep their marks, so any line may have one.
func Trim(line []byte) []byte { return bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\uFEFF"))) }

// Lines yields the lines of r in order. A Line is valid until the next one,
// though what it points to stays valid. The first error ends the sequence: an
// *Error for a bad line, or else r's own, wrapped. A byte order mark, CRLF and
// blank lines are passed over.
//
// Blocks of lines are parsed in parallel, a bounded number ahead of the caller.
// Nothing reads r after the loop ends.
func Lines(r io.Reader) iter.Seq2[*Line, error] {
	return func(yield func(*Line, error) bool) {
		blocks := make(chan *block, blocksAheadMax)
		stop := make(chan struct{})
		var reading sync.WaitGroup
		reading.Go(func() { split(r, blocks, stop) })
		defer reading.Wait()
		defer close(stop)

		for b := range blocks {
			b.parsing.Wait()
			for i := range b.lines {
				if !yield(&b.lines[i], nil) {
					return
				}
			}
			if b.err != nil {
				yield(nil, b.err)
				return
			}
			blockPool.Put(b)
		}
	}
}

// block is a run of whole lines, and what was parsed from them.
type block struct {
	text    []byte
	lines   []Line
	err     error // what follows the last of lines
	parsing sync.WaitGroup
}

var blockPool = sync.Pool{New: func() any { return new(block) }}

// readerPool spares each witness report, which is one short line, a buffer of its own.
var readerPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, blockBytes) }}

// split cuts r into blocks and starts parsing each.
func split(r io.Reader, blocks chan<- *block, stop <-chan struct{}) {
	defer close(blocks)
	buffered, _ := readerPool.Get().(*bufio.Reader)
	buffered.Reset(r)
	defer readerPool.Put(buffered)
	defer buffered.Reset(nil)
	for next, more := 1, true; more; {
		b, _ := blockPool.Get().(*block)
		first := next
		next, more = b.fill(buffered, first)
		b.parsing.Go(func() { b.parse(first) })
		select {
		case blocks <- b:
		case <-stop:
			return
		}
	}
}

// fill reads whole lines from the given line number on, and returns the next one.
func (b *block) fill(r *bufio.Reader, number int) (next int, more bool) {
	b.text, b.err = b.text[:0], nil
	for lineStart := 0; lineStart < blockBytes; {
		part, err := r.ReadSlice('\n')
		b.text = append(b.text, part...)
		switch {
		case len(b.text)-lineStart > LineBytesMax:
			b.err = &Error{Line: number, Problem: fmt.Sprintf("is longer than %d bytes", LineBytesMax)}
		case err == nil:
			lineStart = len(b.text)
			number++
		case errors.Is(err, io.EOF):
			return number, false
		case !errors.Is(err, bufio.ErrBufferFull):
			b.err = fmt.Errorf("line %d: %w", number, err)
		}
		if b.err != nil {
			b.text = b.text[:lineStart]
			return number, false
		}
	}
	return number, true
}

func (b *block) parse(first int) {
	b.lines = b.lines[:0]
	p, _ := parserPool.Get().(*parser)
	defer parserPool.Put(p)
	number := first - 1
	for text := range bytes.Lines(b.text) {
		number++
		text = Trim(text)
		if len(text) == 0 {
			continue
		}
		last := len(b.lines)
		b.lines = append(b.lines, Line{Number: number})
		if err := p.parseWithinBounds(text, &b.lines[last]); err != nil {
			b.lines, b.err = b.lines[:last], err
			return
		}
	}
}
