package announcelog

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestATableKeepsTheEndOfEachMembersHistory(t *testing.T) {
	for _, members := range []uint64{5, 30, 500} {
		limits := bounds{slots: 128, depthMin: 2, depthMax: 16}
		kept, all := newTable(limits), map[model.MemberID][]stamp{}
		zipf := rand.NewZipf(rand.New(rand.NewPCG(members, 1)), 1.1, 3, members)
		for at := range stamp(5000) {
			member := model.MemberID(1 + zipf.Uint64())
			kept.add(member, &slot{stamp: at})
			all[member] = append(all[member], at)
			used := int(kept.free.length)
			for member, history := range all {
				slots := kept.of(member)
				used += len(slots)
				isEnd := slices.EqualFunc(slots, history[len(history)-len(slots):], func(s slot, at stamp) bool { return s.stamp == at })
				recent := at-history[len(history)-1] < stamp(limits.slots/2/limits.depthMin)
				if !isEnd || recent && len(slots) == 0 {
					t.Fatalf("at %d, member %d of %d has %v of %v", at, member, members, slots, history)
				}
			}
			if used != len(kept.slots) || cap(kept.slots) > limits.slots {
				t.Fatalf("at %d, %d slots are in queues, of %d", at, used, cap(kept.slots))
			}
		}
	}
}

func TestIdleTorrentsDoNotPushARefusalOut(t *testing.T) {
	log := New()
	refusal := Entry{
		AtMicros: 1, InfoHash: model.InfoHash{1}, Event: model.EventPaused, Uploaded: 7, Counted: 3,
		Cause: model.CauseMalformed, Redirected: true, Detail: "port: missing",
	}
	log.Add(1, &refusal)
	for at := range int64(5000) {
		log.Add(1, &Entry{AtMicros: 2 + at, Cause: model.CauseUnchanged})
		log.Add(2, &Entry{AtMicros: 2 + at, Cause: model.CauseUnchanged, Traced: true})
	}
	answer, err := log.Answer(codec.Encode(new(model.MemberID(1))))
	var entries Entries
	if err != nil || codec.Decode(answer, &entries) != nil {
		t.Fatal(err)
	}
	if latest := Latest(entries); len(latest) != Depth+1 || latest[0].AtMicros != 5001 || latest[Depth] != refusal {
		t.Errorf("the member has %+v", latest)
	}
	if onTwoNodes := Latest(slices.Concat(log.Of(2), log.Of(2))); len(onTwoNodes) != TracedDepth {
		t.Errorf("a traced member has %d entries", len(onTwoNodes))
	}
}

// BenchmarkAdd fills every class from 400,000 members, of whose announces a tenth move bytes and a twentieth fail.
func BenchmarkAdd(b *testing.B) {
	log, random := New(), rand.New(rand.NewPCG(1, 2))
	causes := slices.Repeat([]model.Cause{model.CauseUnchanged}, 20)
	copy(causes, []model.Cause{model.CauseCounted, model.CauseCounted, model.CauseUnregistered})
	add := func(at int) {
		log.Add(model.MemberID(1+random.IntN(400_000)), &Entry{AtMicros: int64(at), Cause: causes[at%len(causes)], Traced: at%1009 == 0})
	}
	const filling = 10_000_000
	for at := range filling {
		add(at)
	}
	for at := filling; b.Loop(); at++ {
		add(at)
	}
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	b.ReportMetric(float64(stats.HeapAlloc)/(1<<20), "heap-MiB")
	runtime.KeepAlive(log)
}
