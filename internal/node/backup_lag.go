package node

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func (n *node) backupLag() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lanternhold_backup_lag_seconds",
		Help: "The age of a continuous backup's last moment, or NaN if no follower has told this process of one.",
	}, func() float64 {
		if ms := n.cluster.FollowedToMs(); ms != 0 {
			return max(0, time.Since(time.UnixMilli(ms)).Seconds())
		}
		return math.NaN()
	})
}
