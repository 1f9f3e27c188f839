package proof_test

import (
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

var forgedHistories = flag.Int("forged-histories", 3000, "how many histories with made-up receipts to check")

// forger makes up receipts that bear the name of its own record.
type forger struct {
	*rand.Rand
	receipts []model.Receipt
}

func (f *forger) number() int64 {
	edges := []int64{0, 0, 1, f.Int64N(1000), 1 << 55, 1 << 59, 1 << 62, math.MaxInt64, epochMs, epochMs + f.Int64N(intervalMs)}
	return edges[f.IntN(len(edges))]
}

// receipt returns an earlier one, with some of its numbers replaced.
func (f *forger) receipt() model.Receipt {
	const nameBytes = 4
	genuine := f.receipts[f.IntN(len(f.receipts))].Bytes()
	forged := append([]byte(nil), genuine[:nameBytes]...)
	for rest := genuine[nameBytes:]; len(rest) > 0; {
		_, n := binary.Uvarint(rest)
		if f.IntN(10) == 0 {
			forged = binary.AppendVarint(forged, f.number()*int64(1-2*f.IntN(2)))
		} else {
			forged = append(forged, rest[:n]...)
		}
		rest = rest[n:]
	}
	return model.ReceiptOf(forged)
}

func (f *forger) trackerIDOfLevel3() model.TrackerID {
	return model.TrackerID{
		Chain: binary.LittleEndian.Uint32(f.receipts[0].Bytes()), AtMs: f.number(), Uploaded: f.number(), Downloaded: f.number(), Left: f.number(),
		TotalUp: f.number(), TotalDown: f.number(), Stopped: f.IntN(2) == 0, Offered: f.IntN(2) == 0, Renewed: f.IntN(2) == 0,
	}
}

func (f *forger) announce(prefix string) model.Announce {
	events := []model.Event{model.EventNone, model.EventNone, model.EventStarted, model.EventStopped, model.EventCompleted}
	a := announceOf(prefix, events[f.IntN(len(events))], f.Int64N(4))
	a.Addr, a.URL, a.PeerID[19] = netip.AddrPortFrom(a.Addr.Addr(), uint16(f.IntN(4)/3)), f.Uint32N(3), byte(f.IntN(2))
	if f.IntN(6) == 0 {
		a.Uploaded, a.Downloaded, a.Left = f.number(), f.number(), f.number()
	}
	switch kind := f.IntN(8); {
	case len(f.receipts) == 0:
	case kind < 4:
		a.Echo = f.receipt()
	case kind == 4:
		a.Ticket = f.receipt()
	case kind == 5:
		a.TrackerID = f.trackerIDOfLevel3()
	case kind == 6:
		a.Seq = uint64(f.number())
	}
	return a
}

// Receipts are not signed, and a record that does not decode stops every replica of its shard.
func TestMadeUpReceiptsLeaveARecordThatDecodes(t *testing.T) {
	prefixes := []string{"-qB4520-", "-TR3000-", "-TR4050-", "A2-1-36-", "-XX1000-"}
	for seed := range *forgedHistories {
		f, p, atMs := forger{Rand: rand.New(rand.NewPCG(uint64(seed), 0))}, peer{TB: t}, int64(0)
		for range 30 {
			atMs += []int64{0, 1000, 200_000, intervalMs}[f.IntN(4)]
			a := f.announce(prefixes[seed%len(prefixes)])
			out := p.observe(&a, atMs)
			if out.Uploaded|out.Downloaded|out.Pending.Up|out.Pending.Down < 0 || out.ReadAfterMs > epochMs+atMs {
				t.Fatalf("history %d: impossible outcome %+v", seed, out)
			}
			if !out.Receipt.Empty() {
				f.receipts = append(f.receipts, out.Receipt)
			}
		}
	}
}
