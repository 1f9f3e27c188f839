package workload

import (
	"context"
	"regexp"
	"strconv"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/client"
	"github.com/lanternhold/lanternhold/blackbox/record"
)

const statusPause = 500 * time.Millisecond

var repairOfNode = regexp.MustCompile(`^Node (\d+) \(\S+\) (.*)`)

// watchStatus records what one node's status says is wrong with any node.
func (w *Workload) watchStatus(load context.Context, node int) {
	every(load, statusPause, func() {
		var status struct{ Repairs []struct{ Problem string } }
		attempt := w.client.Ask(node, client.Call{Token: w.Token, Path: "/v1/cluster", Reply: &status})
		for _, repair := range status.Repairs {
			if match := repairOfNode.FindStringSubmatch(repair.Problem); match != nil {
				id, _ := strconv.Atoi(match[1]) // it is digits
				w.repairs.Add(record.Repair{At: attempt.To, Node: id - 1, Problem: match[2]})
			}
		}
	})
}
