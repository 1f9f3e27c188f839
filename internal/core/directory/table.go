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
type table[T any, P codec.Pointer[T]] struct {
	pages       [][]T
	snapshotted []bool // by page: a snapshot may still be reading it
	rows        int
	// writing is set while a command is applied. Every row that the command reaches
	// is then taken to be written, so no caller can forget to say so.
	writing bool
	// skim, if set, is given each row that is decoded, and the table stays empty.
	skim func(*T)
}

func (t *table[T, P]) at(row uint32) *T {
	page := row / pageRows
	if t.writing && t.snapshotted[page] {
		t.pages[page], t.snapshotted[page] = slices.Clone(t.pages[page]), false
	}
	return &t.pages[page][row%pageRows]
}

// add returns the new row's number.
func (t *table[T, P]) add(item T) uint32 {
	if t.rows%pageRows == 0 {
		// The first page grows, so that a small table stays small.
		t.pages, t.snapshotted = append(t.pages, make([]T, 0, min(t.rows, pageRows))), append(t.snapshotted, false)
	}
	// A snapshot never reads past the length that its page had.
	last := &t.pages[len(t.pages)-1]
	*last = append(*last, item)
	t.rows++
	return uint32(t.rows - 1)
}

// list copies the rows that a page of a listing asks for.
func (t *table[T, P]) list(page *Page) []T {
	first := int(min(page.After, uint64(t.rows)))
	listed := make([]T, min(t.rows-first, int(min(page.Limit, PageRowsMax))))
	for i := range listed {
		listed[i] = *t.at(uint32(first + i))
	}
	return listed
}

// Code gives the bytes of codec.Slice. Like Apply, it overlaps only with readers.
func (t *table[T, P]) Code(c *codec.Coder) {
	if c.Decoding() {
		*t = table[T, P]{skim: t.skim}
		var row, empty T
		for rows := codec.Len(c, 0); rows > 0 && c.Err() == nil; rows-- {
			row = empty
			if P(&row).Code(c); t.skim == nil {
				t.add(row)
			} else {
				t.skim(&row)
			}
		}
		return
	}
	pages := slices.Clone(t.pages)
	for page := range t.snapshotted {
		t.snapshotted[page] = true
	}
	codec.Indexed(c, t.rows, func(c *codec.Coder, row int) { P(&pages[row/pageRows][row%pageRows]).Code(c) })
}
