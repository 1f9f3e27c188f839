package bridge

import (
	"database/sql"
	"testing"
)

func TestWhichRemovalsWait(t *testing.T) {
	asked := func(rows int64) approval { return approval{asked: sql.NullInt64{Int64: rows, Valid: true}} }
	approved := func(rows int64) approval { return approval{asked(rows).asked, asked(rows).asked} }
	for name, c := range map[string]struct {
		removal
		last approval
		want bool
	}{
		"all of 100 rows":                 {removal{100, 100}, approval{}, false},
		"101 of 101":                      {removal{101, 101}, approval{}, true},
		"exactly 5%":                      {removal{500, 10_000}, approval{}, false},
		"over 5%":                         {removal{501, 10_000}, approval{}, true},
		"the same again":                  {removal{501, 10_000}, asked(501), true},
		"the end of a load":               {removal{30, 10_000}, asked(4000), true},
		"what the whole load still lacks": {removal{30, 10_000}, asked(30), false},
		"approved, and a few more":        {removal{620, 10_000}, approved(600), false},
		"approved, and then a load":       {removal{9000, 10_000}, approved(600), true},
	} {
		if got := c.waits(c.last); got != c.want {
			t.Errorf("%s: waits is %t", name, got)
		}
	}
}
