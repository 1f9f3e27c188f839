package node

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func (n *node) backupLag() prometheus.Collector {
	ofAny := prometheus.NewDesc("lanternhold_backup_lag_seconds",
		"The age of a continuous backup's last moment, or NaN if no follower has told this process of one.", nil, nil)
	ofPlace := prometheus.NewDesc("lanternhold_backup_place_lag_seconds",
		"The same for each place whose follower has asked this process within a day. The lowest among the nodes is current.", []string{"place"}, nil)
	age := func(ms int64) float64 {
		if ms == 0 {
			return math.NaN()
		}
		return max(0, time.Since(time.UnixMilli(ms)).Seconds())
	}
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		metrics <- prometheus.MustNewConstMetric(ofAny, prometheus.GaugeValue, age(n.cluster.FollowedToMs()))
		var places map[string]int64
		if n.service != nil { // registering comes first
			places = n.service.Followers.BehindSinceMs(n.service.NowMs())
		}
		if len(places) == 0 {
			places = map[string]int64{"": 0}
		}
		for place, ms := range places {
			metrics <- prometheus.MustNewConstMetric(ofPlace, prometheus.GaugeValue, age(ms), place)
		}
	})
}
