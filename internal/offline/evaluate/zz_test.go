package evaluate_test

import (
	"fmt"
	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
	"strings"
	"testing"
)

func dbg(o *simulate.Outcome, rs []backtest.Result, cases []canary.Case) {
	m := map[string]*[4]int64{}
	g := func(k string) *[4]int64 {
		if m[k] == nil {
			m[k] = new([4]int64)
		}
		return m[k]
	}
	for i, x := range o.Members {
		if strings.HasPrefix(x.Case, "ghost") {
			g(x.Case)[0] += o.Received[i] / 1e6
		}
	}
	for _, k := range cases {
		c := o.Members[k.Member-1].Case
		for _, n := range []string{c, c + "/" + string(k.Pattern)} {
			v := g(n)
			v[1] += k.Seen / 1e6
			v[2] += k.Charged / 1e6
			v[3] += k.Open / 1e6
		}
	}
	z := map[string][4]int64{}
	for k, v := range m {
		z[k] = *v
	}
	fmt.Println(strings.ReplaceAll(fmt.Sprint(z), "] ", "]\n"))
}
func TestZ(t *testing.T) { t.Log(haunt(t, *ghostScenarios, 600, 3, 3, true)) }
