package witness_test

import (
	"testing"
	"time"

	"github.com/anacrolix/torrent"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
)

// BenchmarkHost runs one machine as a process limited to two cores, whose 16
// witnesses each take 224 MiB from a new anacrolix seeder in this process.
func BenchmarkHost(b *testing.B) {
	for name, change := range map[string]func(*torrent.ClientConfig){"plain": plainWithoutFast, "rc4": requireRC4} {
		b.Run(name, func(b *testing.B) {
			c, content := newCluster(b), &swarm.Content{Seed: 30, Size: 256 * mebibyte}
			child, kill := spawn(b, c, b.TempDir(), "GOMAXPROCS=2")
			var verifiedBits float64
			for b.Loop() {
				c.with(func() { c.events = nil })
				b.StopTimer()
				var seeders []seeder
				for range 16 {
					seeders = append(seeders, seed(b, content, content, change))
				}
				b.StartTimer()
				var tasks []model.Task
				for _, s := range seeders {
					tasks = append(tasks, c.assign(model.AuditServing, content, content.Size/8*7, time.Hour, s.addr))
				}
				for _, task := range tasks {
					verifiedBits += 8 * float64(len(c.finished(task).peers[task.Dial[0]].Pieces)) * float64(content.Torrent().PieceLength)
				}
			}
			kill()
			b.ReportMetric(verifiedBits/1e9/b.Elapsed().Seconds(), "Gbit/s")
			b.ReportMetric((child.ProcessState.UserTime()+child.ProcessState.SystemTime()).Seconds()/(verifiedBits/1e9), "cores/(Gbit/s)")
		})
	}
}
