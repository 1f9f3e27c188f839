package report

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

var siteColumns = [...]string{"member", "uploaded", "downloaded"}

// ReadSiteTotals reads a table of what the old tracker has added to each member's totals. Its header names the
// columns member, uploaded and downloaded, in any order. Commas, semicolons or tabs part them.
func ReadSiteTotals(file io.Reader) (map[model.MemberID]Amounts, error) {
	text, err := io.ReadAll(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	if err != nil {
		return nil, err
	}
	text = []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)))
	for _, separator := range ",;\t" {
		table := csv.NewReader(bytes.NewReader(text))
		table.Comma, table.FieldsPerRecord, table.TrimLeadingSpace = separator, -1, separator != '\t'
		if columns, width, found := findHeader(table); found {
			return readRows(table, columns, width)
		}
	}
	return nil, errors.New(`no line names the columns member, uploaded and downloaded once each, as "member,uploaded,downloaded" does`)
}

// findHeader passes over whatever stands above it, such as a title.
func findHeader(table *csv.Reader) (columns [len(siteColumns)]int, width int, found bool) {
	for {
		row, err := table.Read()
		if errors.Is(err, io.EOF) {
			return columns, 0, false
		}
		for i := range row {
			row[i] = strings.ToLower(strings.TrimSpace(row[i]))
		}
		found = true
		for i, name := range siteColumns {
			columns[i] = slices.Index(row, name)
			found = found && columns[i] >= 0 && !slices.Contains(row[columns[i]+1:], name)
		}
		if found {
			return columns, len(row), true
		}
	}
}

func readRows(table *csv.Reader, columns [len(siteColumns)]int, width int) (map[model.MemberID]Amounts, error) {
	totals := map[model.MemberID]Amounts{}
	isEmpty := func(cells []string) bool { return strings.TrimSpace(strings.Join(cells, "")) == "" }
	for {
		row, err := table.Read()
		switch {
		case errors.Is(err, io.EOF) && len(totals) == 0:
			return nil, errors.New("it has a header and no members")
		case errors.Is(err, io.EOF):
			return totals, nil
		case err != nil:
			return nil, err
		case isEmpty(row):
			continue
		}
		line, _ := table.FieldPos(0)
		if len(row) <= slices.Max(columns[:]) || len(row) > width && !isEmpty(row[width:]) {
			return nil, fmt.Errorf("line %d: has %d columns, and the header has %d", line, len(row), width)
		}
		var numbers [len(siteColumns)]int64
		for i, column := range columns {
			if numbers[i], err = strconv.ParseInt(strings.TrimSpace(row[column]), 10, 64); err != nil {
				return nil, fmt.Errorf("line %d: %s: %.40q must be a whole number, in digits alone", line, siteColumns[i], row[column])
			}
		}
		member := model.MemberID(numbers[0])
		if _, repeated := totals[member]; repeated || numbers[0] <= 0 {
			return nil, fmt.Errorf("line %d: member: %d must be a member's id, and on one line only", line, numbers[0])
		}
		totals[member] = Amounts{numbers[1], numbers[2]}
	}
}
