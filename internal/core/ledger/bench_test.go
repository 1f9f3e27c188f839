package ledger

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

type noArchive struct{ fsm.Archive }

func (noArchive) Put(_, _ []byte) {}

// verdictsFor returns the next batch, with a claim and a finding for each of 1000 members.
func verdictsFor(s *Shard, first, members int) []byte {
	batch := outbox.Batch{Source: source, Seq: s.cursors[source] + 1}
	for i := range 1000 {
		member := model.MemberID((first+i)*(7919+2*int(batch.Seq*1000/uint64(members))*5)%members + 1) // in a new order each round
		bytes := int64(model.Mix(uint64(member)) >> 30)
		batch.Usage = append(batch.Usage, outbox.Usage{Member: member, Uploaded: bytes, Downloaded: bytes, DownPercent: 100})
		batch.Findings = append(batch.Findings, evidence.Finding{
			Version: evidence.Version2, Member: member, WindowStartMs: 1.8e12, Claimed: bytes, Weighted: bytes, Backed: bytes, Closed: bytes,
			Takers: []evidence.Part{{Member: model.MemberID(batch.Seq), Bytes: bytes}},
		})
	}
	return Deliver.Encode(&batch)
}

func heapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// The sizes are one of four member shards, with 400,000 and 4 million members in all.
func BenchmarkShard(b *testing.B) {
	at := fsm.Stamp{AtMs: 1.8e12}
	for _, members := range []int{100_000, 1_000_000} {
		empty := heapBytes()
		s := New(group, layout, model.DefaultPolicy(windowMs, windowMs), noArchive{})
		for first := 0; first < 3*members; first += 1000 {
			s.Apply(at, verdictsFor(s, first%members, members), false)
		}
		heap := heapBytes() - empty
		snapshot := s.Snapshot(nil)
		b.Run(fmt.Sprint(members, "/snapshot"), func(b *testing.B) {
			for b.Loop() {
				snapshot = s.Snapshot(snapshot[:0])
			}
			b.ReportMetric(heap/float64(members), "heap-B/member")
			b.ReportMetric(float64(len(snapshot))/float64(members), "snapshot-B/member")
		})
		b.Run(fmt.Sprint(members, "/restore"), func(b *testing.B) {
			for b.Loop() {
				if err := s.Restore(snapshot); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(fmt.Sprint(members, "/1000-verdicts"), func(b *testing.B) {
			for first := 0; b.Loop(); first += 1000 {
				b.StopTimer()
				batch := verdictsFor(s, first%members, members)
				b.StartTimer()
				s.Apply(at, batch, false)
			}
		})
	}
}
