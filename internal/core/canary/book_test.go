package canary

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const size, minuteMs = 1 << 30, 60_000

// download is one member's, whose client has shown its canaries half of the torrent in the tenth minute.
type download struct {
	Book
	at       Moment
	announce model.Announce
}

func halfDownload() *download {
	d := &download{at: Moment{NowMs: 1, Policy: new(model.DefaultPolicy(30*minuteMs, 30*minuteMs))}}
	d.announce = model.Announce{Member: 1, PeerID: model.PeerID{1}, Addr: netip.MustParseAddrPort("10.0.0.1:1"), Left: size}
	d.announce.Terms.Size = size
	var fleet Fleet
	for host := range byte(2) {
		endpoint := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, 0, host}), 1)
		fleet.Offer(&model.CanaryPorts{Host: model.HostID(host + 1), Endpoints: []netip.AddrPort{endpoint}}, 1)
	}
	d.Place(&fleet, &d.announce, d.at, func(netip.Addr) bool { return true })
	d.at.NowMs = 10 * minuteMs
	for _, p := range d.find(1).posts {
		d.Sight(model.Sighting{Host: p.host, Endpoint: p.endpoint, Caller: d.announce.Addr.Addr(), Period: model.Period{FromMs: 1, ToMs: d.at.NowMs}, LastBytes: size / 2}, d.at)
	}
	d.at.NowMs = 60 * minuteMs
	return d
}

func TestOnlyALaterAnnounceOfTheSameClientDenies(t *testing.T) {
	for _, row := range []struct {
		name   string
		client byte
		event  model.Event
		heard  Heard
		want   Pattern
	}{
		{"an announce that is proven later", 1, model.EventNone, Heard{MadeAfterMs: 30 * minuteMs}, Denied},
		{"a copy", 1, model.EventNone, Heard{Repeated: true, MadeAfterMs: 1}, Interrupted},
		{"a late request", 1, model.EventNone, Heard{MadeAfterMs: 1}, Interrupted},
		{"a stop that may precede the pieces", 1, model.EventStopped, Heard{MadeAfterMs: 1}, Interrupted},
		{"a second machine that idles", 2, model.EventNone, Heard{MadeAfterMs: 30 * minuteMs}, Interrupted},
		{"a second machine that stops", 2, model.EventStopped, Heard{MadeAfterMs: 30 * minuteMs}, Interrupted},
	} {
		d := halfDownload()
		d.announce.PeerID[0], d.announce.Event = row.client, row.event
		d.Hear(&d.announce, row.heard, d.at)
		if got := d.find(1).pattern(size, d.at.Policy); got != row.want {
			t.Errorf("after %s the case is %s, want %s", row.name, got, row.want)
		}
	}
}

// clockAt is a clock without outages.
type clockAt int64

func (now clockAt) Ago(ms int64) int64 { return int64(now) - ms }

func TestADismissalAfterTheSealStopsTheCharge(t *testing.T) {
	for dismissed, want := range map[bool]int64{false: size / 2, true: 0} {
		d := halfDownload()
		d.at.NowMs, d.at.Clock = 300*minuteMs, clockAt(300*minuteMs)
		var charged int64
		score := func(told []evidence.Unreported) {
			match := evidence.Match{Member: 1, Charged: told[0].Chargeable, Gap: size/2 - told[0].Chargeable}
			d.Settle([]evidence.Match{match}, d.at.Policy, func(c Charge) { charged += c.Bytes })
		}
		score(d.Tell(d.at))
		ticket := fsm.Ticket(0).Next(d.at.NowMs)
		d.Decide(1, Decision{Ticket: ticket, Charge: true, UpTo: size}, d.at)
		sealed := d.Tell(d.at)
		if dismissed {
			d.Decide(1, Decision{Ticket: ticket + 1}, d.at)
		}
		if score(sealed); charged != want {
			t.Errorf("%d bytes are charged, want %d", charged, want)
		}
	}
}

func TestPaddingIsNoHiddenDownload(t *testing.T) {
	const padding = size / 8
	for reported, want := range map[int64]int64{size/2 - padding: 0, size / 2: 0, 0: size/2 - padding} {
		d := halfDownload()
		d.announce.Left = size / 2
		d.NotePadding(padding)
		d.Hear(&d.announce, Heard{Downloaded: reported}, d.at)
		d.at.NowMs, d.at.Clock = 300*minuteMs, clockAt(300*minuteMs)
		var restored Book
		err := codec.Decode(codec.Encode(&d.Book), &restored)
		var seen int64
		for _, told := range restored.Tell(d.at) {
			seen += told.Seen
		}
		if err != nil || seen != want {
			t.Errorf("with %d bytes reported, %d are hidden and not %d, %v", reported, seen, want, err)
		}
	}
}
