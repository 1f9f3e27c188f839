package proof_test

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const intervalMs, epochMs = 1800_000, 20_000 * model.DayMs

var policy = model.DefaultPolicy(intervalMs, intervalMs)

// peer holds its record encoded, as a shard does.
type peer struct {
	testing.TB
	stored  []byte
	counted int64
}

func announceOf(prefix string, event model.Event, uploaded int64) model.Announce {
	a := model.Announce{Member: 1, Key: 1, URL: 1, Event: event, Uploaded: uploaded, Addr: netip.MustParseAddrPort("198.50.0.1:6881")}
	copy(a.PeerID[:], prefix)
	return a
}

func (p *peer) observe(a *model.Announce, atMs int64) proof.Outcome {
	var r proof.Record
	if err := r.Decode(p.stored); err != nil {
		p.Fatal(err)
	}
	out := r.Observe(a, proof.Arrival{NowMs: epochMs + atMs, Policy: &policy})
	p.stored, p.counted = r.Append(nil), p.counted+out.Uploaded+out.Downloaded
	return out
}

func TestTwoRunsAreCountedByTrackerIDsOrByTickets(t *testing.T) {
	for _, prefix := range []string{"-qB4520-", "-TR3000-", "-lt0D80-", "A2-1-36-", "-XX1000-"} {
		for _, echoes := range []bool{true, false} {
			p := peer{TB: t}
			var echo model.Receipt
			for i, event := range []model.Event{model.EventStarted, model.EventNone, model.EventStopped, model.EventStarted, model.EventNone, model.EventStopped} {
				a := announceOf(prefix, event, []int64{0, 60, 100, 0, 20, 30}[i])
				a.Echo = echo
				out := p.observe(&a, int64(i)*intervalMs)
				if out.Ask && echoes {
					t.Errorf("%s echoes, and announce %d is redirected", prefix, i)
				}
				if a.Ticket = out.Receipt; out.Ask {
					out = p.observe(&a, int64(i)*intervalMs+50)
				}
				if out.Age != proof.Newest {
					t.Errorf("%s, echoes %t: announce %d has age %d", prefix, echoes, i, out.Age)
				}
				if echoes {
					echo = out.Receipt
				}
			}
			if p.counted != 130 {
				t.Errorf("%s, echoes %t: counted %d of 130", prefix, echoes, p.counted)
			}
		}
	}
}

// An idle seeder is the commonest peer, and a site may have 25 million.
func TestARecordStaysSmall(t *testing.T) {
	for name, c := range map[string]struct {
		prefix    string
		rise      int64
		echoes    bool
		bytesMost int
	}{
		"idle":              {"-qB4520-", 0, true, 60},
		"idle Transmission": {"-TR4060-", 0, true, 70},
		"busy":              {"-qB4520-", 50 << 20, true, 100},
		"busy and deaf":     {unmeasured, 50 << 20, false, 2212},
	} {
		p, a := peer{TB: t}, announceOf(c.prefix, model.EventStarted, 0)
		for i := range int64(1000) {
			if receipt := p.observe(&a, i*intervalMs).Receipt; c.echoes {
				a.Echo = receipt
			}
			a.Event, a.Uploaded = model.EventNone, a.Uploaded+c.rise
		}
		if t.Log(name, len(p.stored)); len(p.stored) > c.bytesMost {
			t.Errorf("%s: %d bytes", name, len(p.stored))
		}
	}
}
