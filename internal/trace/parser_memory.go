package trace

import (
	"bytes"
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A parser builds a line's whole tree, at up to 500 bytes for each value, and keeps that memory.
const (
	// valuesParsedMax bounds the values of the long lines that this process parses at once. A longer one is parsed alone.
	valuesParsedMax = 1 << 18
	// A line of up to shortLineValues waits for no other, and its parser is used again.
	shortLineValues = 1 << 10
)

var valuesParsed = semaphore.NewWeighted(valuesParsedMax)

var parserPool = sync.Pool{New: func() any { return new(parser) }}

// ValuesAtMost bounds the values in the objects and arrays of JSON text, without parsing it. Each follows a comma or an opening bracket.
func ValuesAtMost(text []byte) int {
	return bytes.Count(text, []byte(",")) + bytes.Count(text, []byte("[")) + bytes.Count(text, []byte("{"))
}

// parseWithinBounds is parse that leaves a long line to a parser of its own.
func (p *parser) parseWithinBounds(text []byte, line *Line) error {
	if len(text) <= shortLineValues {
		return p.parse(text, line)
	}
	values := int64(min(ValuesAtMost(text), valuesParsedMax))
	if values <= shortLineValues {
		return p.parse(text, line)
	}
	_ = valuesParsed.Acquire(context.Background(), values) // that context never ends
	defer valuesParsed.Release(values)
	return new(parser).parse(text, line)
}
