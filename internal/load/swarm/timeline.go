package swarm

import (
	"fmt"
	"io"
	"sync"
	"text/tabwriter"
	"time"
)

const (
	// periodLength is the timeline's resolution.
	periodLength = 5 * time.Second
	// promptWithin is the latency that the tracker aims at for 99% of announces.
	promptWithin = 50 * time.Millisecond
)

// Timeline counts the attempts to announce by when they ended. Percentiles over a
// whole run cannot tell a short outage from a collapse that never ends.
type Timeline struct {
	mu      sync.Mutex
	Periods []Period `json:"periods"`
}

// Period is what happened in one periodLength of the plan's clock.
type Period struct {
	// Prompt and Late are acknowledged announces, timed from their first attempt.
	Prompt int64 `json:"prompt,omitempty"`
	Late   int64 `json:"late,omitempty"`
	// Failed attempts were refused or got no reply.
	Failed int64 `json:"failed,omitempty"`
}

func acknowledgedAfter(took time.Duration) Period {
	if took > promptWithin {
		return Period{Late: 1}
	}
	return Period{Prompt: 1}
}

func (t *Timeline) add(at time.Duration, counts Period) {
	t.mu.Lock()
	defer t.mu.Unlock()
	index := max(0, int(at/periodLength))
	for len(t.Periods) <= index {
		t.Periods = append(t.Periods, Period{})
	}
	period := &t.Periods[index]
	period.Prompt += counts.Prompt
	period.Late += counts.Late
	period.Failed += counts.Failed
}

func (t *Timeline) merge(other *Timeline) {
	for i, period := range other.Periods {
		t.add(time.Duration(i)*periodLength, period)
	}
}

// Write prints a row for each period.
func (t *Timeline) Write(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "from\tacknowledged/s\tlater than %s\tfailed attempts/s\t\n", promptWithin)
	for i, period := range t.Periods {
		acknowledged := float64(period.Prompt + period.Late)
		fmt.Fprintf(table, "%s\t%.0f\t%.2f%%\t%.0f\t\n", time.Duration(i)*periodLength, acknowledged/periodLength.Seconds(),
			100*float64(period.Late)/max(1, acknowledged), float64(period.Failed)/periodLength.Seconds())
	}
	return table.Flush()
}
