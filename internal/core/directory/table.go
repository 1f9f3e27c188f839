package directory

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// pageRows makes a page about 64 KiB, which is copied in microseconds.
const pageRows = 1024

// table holds rows in order of arrival, in pages that are copied on write. Announces wait
// while a command is applied, so neither adding a row nor freezing may copy the whole
// table, which at millions of rows takes tenths of a second. The zero value is empty.
type table[T any] struct {
	pages       [][]T
	snapshotted []bool // by page: a snapshot may still be reading it
	rows        int
	// writing is set while a command is applied. Every row that the command reaches
	// is then taken to be written, so no caller can forget to say so.
	writing bool
}

// peek is at for a caller that only reads.
func (t *table[T]) peek(row uint32) *T { return &t.pages[row/pageRows][row%pageRows] }

func (t *table[T]) get(row uint32) T { return *t.peek(row) }

func (t *table[T]) at(row uint32) *T {
	page := row / pageRows
	if t.writing && t.snapshotted[page] {
		t.pages[page], t.snapshotted[page] = slices.Clone(t.pages[page]), false
	}
	return &t.pages[page][row%pageRows]
}

// add returns the new row's number.
func (t *table[T]) add(item T) uint32 {
	*t.grow() = item
	return uint32(t.rows - 1)
}

// grow adds an empty row.
func (t *table[T]) grow() *T {
	if t.rows%pageRows == 0 {
		// The first page grows, so that a small table stays small.
		t.pages, t.snapshotted = append(t.pages, make([]T, 0, min(t.rows, pageRows))), append(t.snapshotted, false)
	}
	// A snapshot never reads past the length that its page had.
	last := &t.pages[len(t.pages)-1]
	var empty T
	*last = append(*last, empty)
	t.rows++
	return &(*last)[len(*last)-1]
}

// freeze returns the rows as they are now, for a snapshot to read while commands are applied.
func (t *table[T]) freeze() table[T] {
	for page := range t.snapshotted {
		t.snapshotted[page] = true
	}
	return table[T]{pages: slices.Clone(t.pages), rows: t.rows}
}

// list copies the rows that a page of a listing asks for.
func list[T any](page *Page, rows int, get func(row uint32) T) []T {
	first := int(min(page.After, uint64(rows)))
	listed := make([]T, min(rows-first, int(min(page.Limit, PageRowsMax))))
	for i := range listed {
		listed[i] = get(uint32(first + i))
	}
	return listed
}

// decodeRows reads the bytes of codec.Slice, and lends each row to use.
func decodeRows[T any, P codec.Pointer[T]](c *codec.Coder, use func(*T)) {
	var row, empty T
	for rows := codec.Len(c, 0); rows > 0 && c.Err() == nil; rows-- {
		row = empty
		P(&row).Code(c)
		use(&row)
		c.Advance()
	}
}

type memberTable struct{ table[Member] }

// Code gives the bytes of codec.Slice. Like Apply, it overlaps only with readers.
func (t *memberTable) Code(c *codec.Coder) {
	if c.Decoding() {
		*t = memberTable{}
		decodeRows(c, func(row *Member) { t.add(*row) })
		return
	}
	frozen := t.freeze()
	codec.Indexed(c, t.rows, func(c *codec.Coder, row int) { frozen.peek(uint32(row)).Code(c) })
}
