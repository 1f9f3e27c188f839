// Package plain shows the API's JSON replies to a person at a terminal.
package plain

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/valyala/fastjson"
)

// Write prints a JSON object: its simple members one a line, and then each list
// of objects as a table.
func Write(w io.Writer, reply []byte) error {
	root, err := fastjson.ParseBytes(reply)
	if err != nil {
		return err
	}
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	var tables strings.Builder
	root.GetObject().Visit(func(key []byte, value *fastjson.Value) {
		if rows := value.GetArray(); len(rows) > 0 && rows[0].Type() == fastjson.TypeObject {
			fmt.Fprintf(&tables, "\n%s:\n", key)
			writeTable(&tables, rows)
		} else {
			fmt.Fprintf(out, "%s:\t%s\n", key, cell(string(key), value))
		}
	})
	fmt.Fprint(out, tables.String())
	return out.Flush()
}

func writeTable(w io.Writer, rows []*fastjson.Value) {
	var columns []string
	for _, row := range rows {
		row.GetObject().Visit(func(key []byte, _ *fastjson.Value) {
			if !slices.Contains(columns, string(key)) {
				columns = append(columns, string(key))
			}
		})
	}
	fmt.Fprintln(w, strings.Join(columns, "\t"))
	for _, row := range rows {
		cells := make([]string, len(columns))
		for i, column := range columns {
			cells[i] = cell(column, row.Get(column))
		}
		fmt.Fprintln(w, strings.Join(cells, "\t"))
	}
}

func cell(key string, value *fastjson.Value) string {
	if value == nil {
		return "-"
	}
	var parts []string
	switch value.Type() {
	case fastjson.TypeString:
		return printable(string(value.GetStringBytes()))
	case fastjson.TypeNumber:
		return number(key, value)
	case fastjson.TypeTrue, fastjson.TypeFalse:
		return value.String()
	case fastjson.TypeObject:
		value.GetObject().Visit(func(key []byte, member *fastjson.Value) {
			parts = append(parts, string(key)+"="+cell(string(key), member))
		})
		return strings.Join(parts, " ")
	case fastjson.TypeArray:
		for _, item := range value.GetArray() {
			parts = append(parts, cell(key, item))
		}
	case fastjson.TypeNull:
	}
	if len(parts) == 0 {
		return "-"
	}
	return strings.Join(parts, ", ")
}

func number(key string, value *fastjson.Value) string {
	isTime := strings.HasSuffix(key, "_at") || slices.Contains([]string{"at", "from", "to", "start", "window_start", "as_of"}, key)
	switch text := value.String(); {
	case isTime && text == "0":
		return "-"
	case isTime:
		return time.UnixMilli(value.GetInt64()).UTC().Format("2006-01-02T15:04:05Z")
	case strings.ContainsAny(text, ".eE"):
		return strconv.FormatFloat(value.GetFloat64(), 'g', 8, 64)
	default:
		return text
	}
}

// printable keeps stored text from moving the cursor or breaking a table.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsGraphic(r) {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}
