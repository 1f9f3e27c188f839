package bridge

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	probeTimeout = 3 * time.Second
	// feedStaleAfter is far above the exporter's round, and outlasts an election.
	feedStaleAfter = time.Minute
)

// tallies counts what has happened since the process began.
type tallies struct{ calls, failedCalls, warnings atomic.Int64 }

// monitor answers /healthz and /metrics. They need no key, so they hold nothing but counts.
func (b *Bridge) monitor(ctx context.Context, request *http.Request) (_ Reply, answered bool) {
	if request.Method != http.MethodGet || request.URL.Path != "/healthz" && request.URL.Path != "/metrics" {
		return Reply{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if request.URL.Path == "/metrics" {
		return Reply{http.StatusOK, b.metrics(ctx)}, true
	}
	if problem := b.problem(ctx); problem != "" {
		return Reply{http.StatusServiceUnavailable, []byte(problem + "\n")}, true
	}
	return Reply{http.StatusOK, []byte("ok\n")}, true
}

func (b *Bridge) problem(ctx context.Context) string {
	if b.DB.PingContext(ctx) != nil {
		return "the database does not answer"
	}
	if _, err := b.Rules(ctx); err != nil {
		return "the cluster does not answer, or refuses the token"
	}
	if b.feedLag() > feedStaleAfter {
		return "the feed has not been written to its end for over a minute; the log says why"
	}
	if b.troubled.Load() && b.lease.Load() != nil {
		return "the site's own job fails; the log says why"
	}
	return ""
}

// SetTrouble has /healthz fail while an error of Site.Work lasts.
func (b *Bridge) SetTrouble(err error) { b.troubled.Store(err != nil) }

// feedLag is how long the holder of the lease has not reached the feed's end. It is zero on a standby.
func (b *Bridge) feedLag() time.Duration {
	since, read := b.workingSince.Load(), b.feedReadAt.Load()
	switch {
	case since == nil:
		return 0
	case read != nil && read.After(*since):
		return time.Since(*read)
	}
	return time.Since(*since)
}

func (b *Bridge) metrics(ctx context.Context) (text []byte) {
	add := func(name, kind, help string, value any) {
		if flag, is := value.(bool); is {
			value = map[bool]int{true: 1}[flag]
		}
		text = fmt.Appendf(text, "# HELP %[1]s %[2]s\n# TYPE %[1]s %[3]s\n%[1]s %[4]v\n", "lanternhold_bridge_"+name, help, kind, value)
	}
	var waiting, refused int64
	err := b.DB.QueryRowContext(ctx, "SELECT (SELECT COUNT(*) FROM lanternhold_approvals WHERE approved IS NULL), (SELECT COUNT(*) FROM lanternhold_refused)").
		Scan(&waiting, &refused)
	add("active", "gauge", "1 if this bridge holds the lease, and 0 on a standby.", b.lease.Load() != nil)
	add("database_up", "gauge", "1 if the site's database answers.", err == nil)
	add("feed_lag_seconds", "gauge", "How long ago the active bridge wrote the feed to its end.", b.feedLag().Seconds())
	add("approvals_waiting", "gauge", "What the bridge has stopped for, until the operator approves.", waiting)
	add("refused_rows", "gauge", "Rows that the database refused, and that are tried again.", refused)
	add("uncalled_rows", "gauge", "New torrents and passkeys that the site has made no call about, while it makes none at all.", b.uncalled.rows.Load())
	add("calls_total", "counter", "Calls of the site.", b.tallies.calls.Load())
	add("failed_calls_total", "counter", "Calls that were answered with \"try again\".", b.tallies.failedCalls.Load())
	add("warnings_total", "counter", "Failures in the log.", b.tallies.warnings.Load())
	return text
}
