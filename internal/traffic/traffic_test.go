package traffic

import (
	"math"
	"net/netip"
	"sync"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const startSec = 1_800_000_000

func (l *Log) note(unixSec int64, r Request) (drawn bool) {
	draw := l.Draw(unixSec, r.Cause != 0)
	if draw != (Draw{}) {
		l.Add(unixSec, draw, r)
	}
	return draw != Draw{}
}

func report(t *testing.T, unixSec int64, minutes Minutes, logs ...*Log) Report {
	t.Helper()
	var answers [][]byte
	for _, l := range logs {
		answer, err := l.Answer(unixSec, codec.Encode(&minutes))
		if err != nil {
			t.Fatal(err)
		}
		answers = append(answers, answer)
	}
	merged, err := Merge(answers, 20)
	if err != nil {
		t.Fatal(err)
	}
	return merged
}

func numbered(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)})
}

func TestAQuietSiteIsCountedExactlyOverNodesAndMinutes(t *testing.T) {
	nodes := []*Log{{}, {}}
	for i := range int64(600) {
		nodes[i%2].note(startSec+i, Request{From: netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, 15: byte(i)}), Member: model.MemberID(1 + i%3)})
	}
	nodes[0].note(startSec+599, Request{From: netip.MustParseAddr("::ffff:192.0.2.1"), Member: 3, Cause: model.CauseClientDenied})
	r := report(t, startSec+600, 10, nodes...)
	if top := r.All.Addresses[0]; r.All.Requests != 601 || top.Count != 600 || top.Range.String() != "2001:db8::/64" || !top.Several {
		t.Errorf("the addresses are %+v", r.All)
	}
	if top := r.All.Members[0]; top.Member != 3 || top.Count != 201 || !top.Several || r.All.Members[1].Several {
		t.Errorf("the members are %+v", r.All.Members)
	}
	if top := r.Refused.Addresses; len(top) != 1 || top[0].Range.String() != "192.0.2.1/32" || top[0].Member != 3 || top[0].Cause != model.CauseClientDenied {
		t.Errorf("the refusals are %+v", r.Refused)
	}
	if got := report(t, startSec+600, 2, nodes...).All.Requests; got != 121 {
		t.Errorf("two minutes had %d requests", got)
	}
	if got := report(t, startSec+600+61*60, MinutesMax, nodes...); got.All.Requests != 0 || len(got.Refused.Members) != 0 {
		t.Errorf("after an hour there are %+v", got)
	}
}

// The sample is random. Each limit is over eight standard deviations away.
func TestAFloodIsFoundAmongManyInBoundedMemory(t *testing.T) {
	const perSec, seconds = 20_000, 120
	var l Log
	flooder, drawn := netip.MustParseAddr("192.0.2.1"), 0
	for i := range perSec * seconds {
		r := Request{From: numbered(i), Member: model.MemberID(2 + i%400_000)}
		if i%20 == 0 {
			r = Request{From: flooder, Member: 1}
		}
		if i == perSec*seconds/2+1 {
			r.Cause = model.CauseDisabled
		}
		if l.note(startSec+int64(i/perSec), r) {
			drawn++
		}
		if len(l.all.addresses) > countersMax || len(l.all.members) > countersMax {
			t.Fatalf("%d addresses are kept", len(l.all.addresses))
		}
	}
	r, off := report(t, startSec+seconds, 10, &l), func(got int64, want float64) bool { return math.Abs(float64(got)/want-1) > 0.2 }
	if top := r.All.Addresses[0]; top.Range.Addr() != flooder || r.All.Members[0].Member != 1 || off(top.Count, perSec*seconds/20) || off(r.All.Requests, perSec*seconds) {
		t.Errorf("the busiest is %+v, of %d requests", top, r.All.Requests)
	}
	if len(r.All.Addresses) > 1 || r.Refused.Requests != 1 || len(r.Refused.Members) != 1 || drawn > seconds*drawsPerSec {
		t.Errorf("%d were drawn, and the report is %+v", drawn, r)
	}
	if draw := l.Draw(startSec+seconds+2, false); draw.all != 1 {
		t.Errorf("after the flood a request stands for %d", draw.all)
	}
}

func TestReportsAndRequestsMayComeAtOnce(t *testing.T) {
	var l Log
	var senders sync.WaitGroup
	for sender := range 4 {
		senders.Go(func() {
			for i := range int64(1000) {
				l.note(startSec+i/20, Request{From: numbered(sender)})
			}
		})
	}
	report(t, startSec, 1, &l)
	senders.Wait()
	if got := report(t, startSec+50, 1, &l); len(got.All.Addresses) != 4 {
		t.Errorf("the report is %+v", got)
	}
}

func BenchmarkRequestAtThePeak(b *testing.B) {
	var l Log
	for i := 0; b.Loop(); i++ {
		l.note(startSec+int64(i/20_000), Request{From: numbered(i), Member: model.MemberID(1 + i%400_000)})
	}
}

func TestAnAddressNamesTheSenderOfMostOfItsRequests(t *testing.T) {
	from := netip.MustParseAddr("192.0.2.1")
	for _, flooder := range []model.MemberID{0, 7} {
		nodes := []*Log{{}, {}}
		for i := range int64(400) {
			nodes[0].note(startSec+i/2, Request{From: from, Member: flooder})
		}
		for _, node := range nodes {
			node.note(startSec+200, Request{From: from, Member: 3})
		}
		if top := report(t, startSec+200, 10, nodes...).All.Addresses[0]; top.Member != flooder || top.Count != 402 || !top.Several {
			t.Errorf("a flood of member %d has the row %+v", flooder, top)
		}
	}
}
