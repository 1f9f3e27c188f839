package yield

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// longestKept is how long a slice counts as the longest, at least. It counts for twice that at most.
const longestKept = 30 * time.Second

var (
	sliceSeconds = prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "lanternhold_background_slice_seconds", Help: "Times for which background work held a processor.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 8),
	}, []string{"work"})
	longestSlice = prometheus.NewDesc("lanternhold_background_longest_slice_seconds", "The longest of those times in the last 30 to 60 s.", []string{"work"}, nil)
	waitSeconds  = prometheus.NewDesc("lanternhold_background_wait_seconds_total", "Time that background work has waited for its slices.", []string{"work"}, nil)
	waitingJobs  = prometheus.NewDesc("lanternhold_background_waiting_jobs", "Background jobs that wait for a slice.", nil, nil)
)

var measured = func() (all [workKinds]*measures) {
	for work := range all {
		all[work] = &measures{slices: sliceSeconds.WithLabelValues(kinds[work].name)}
	}
	return all
}()

// measures are those of one kind of Work.
type measures struct {
	slices prometheus.Observer
	waited atomic.Int64 // nanoseconds

	mu      sync.Mutex
	period  int64            // counts longestKept
	longest [2]time.Duration // in that period, and in the one before
}

func (m *measures) observe(now time.Time, slice time.Duration) {
	m.slices.Observe(slice.Seconds())
	m.longestWith(now, slice)
}

// longestWith notes a slice, and returns the longest recent one.
func (m *measures) longestWith(now time.Time, slice time.Duration) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch period := int64(now.Sub(origin) / longestKept); {
	case period == m.period+1:
		m.period, m.longest = period, [2]time.Duration{0, m.longest[0]}
	case period > m.period:
		m.period, m.longest = period, [2]time.Duration{}
	}
	m.longest[0] = max(m.longest[0], slice)
	return max(m.longest[0], m.longest[1])
}

// CollectMetrics sends the lane's metrics, for a prometheus.Collector that is unchecked.
func CollectMetrics(out chan<- prometheus.Metric) {
	sliceSeconds.Collect(out)
	for work, m := range measured {
		out <- prometheus.MustNewConstMetric(longestSlice, prometheus.GaugeValue, m.longestWith(time.Now(), 0).Seconds(), kinds[work].name)
		out <- prometheus.MustNewConstMetric(waitSeconds, prometheus.CounterValue, time.Duration(m.waited.Load()).Seconds(), kinds[work].name)
	}
	out <- prometheus.MustNewConstMetric(waitingJobs, prometheus.GaugeValue, float64(theLane.waitingJobs()))
}
