package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/trace"
)

const (
	witnessesPerHost    = 16
	reportEvery         = 10 * time.Second
	peerObservationsMax = 20
)

// witness is a made-up one. It sits in one swarm, and each of its reports has a
// piece from one of the peers that it sees, which that peer then claims.
type witness struct {
	api     clients
	torrent uint32
	event   model.WitnessEvent
	sees    []int // peers

	mu        sync.Mutex
	seq       uint64
	coveredMs int64
	unsent    []*model.WitnessReport // oldest first
	// ended is the tracker's refusal of the stay. A piece that the witness took after it would be claimed and never reported.
	ended error
}

// newWitnesses puts witnesses into swarms by their size. A storm draws three in four.
func (p *population) newWitnesses() (witnesses []*witness) {
	o := p.options
	random := rand.New(rand.NewPCG(o.Seed, ^uint64(o.Part)))
	swarms := map[uint32][]int{}
	for i := range o.Witnesses / o.Parts {
		w := &witness{torrent: p.peers[random.IntN(p.stormFrom)].torrent}
		if o.StormPeers > 0 && i%4 != 0 {
			w.torrent = p.stormTorrent()
		}
		w.event = model.WitnessEvent{Witness: fmt.Sprint("w", i), InfoHash: p.infoHash(w.torrent)}
		witnesses, swarms[w.torrent] = append(witnesses, w), nil
	}
	for index := range p.peers {
		if swarm, watched := swarms[p.peers[index].torrent]; watched {
			swarms[p.peers[index].torrent] = append(swarm, index)
		}
	}
	for _, w := range witnesses {
		swarm := swarms[w.torrent]
		from := random.IntN(max(1, len(swarm)-peerObservationsMax))
		w.sees = swarm[from:min(from+peerObservationsMax, len(swarm))]
	}
	return witnesses
}

// placeWatchedPeers comes before the first announce. The tracker matches a report by address, so a witness must name
// the one from which its peer announces.
func (b *bench) placeWatchedPeers() error {
	for _, w := range b.newWitnesses() {
		for _, index := range w.sees {
			b.peers[index].watched = true
		}
	}
	if b.workers[0].spread || b.options.AsProxy || b.options.Connection == connectionProxied {
		return nil
	}
	route, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(b.nodes[0])) // it sends nothing
	if err != nil {
		return fmt.Errorf("finding this machine's address: %w", err)
	}
	local, _ := route.LocalAddr().(*net.UDPAddr)
	b.sharedAddr = local.AddrPort().Addr().Unmap()
	return route.Close()
}

func (b *bench) seatWitnesses(ctx context.Context) error {
	b.witnesses = b.newWitnesses()
	var hosts errgroup.Group
	for first := 0; first < len(b.witnesses); first += witnessesPerHost {
		hosts.Go(func() error { return b.join(ctx, first) })
	}
	err := hosts.Wait()
	b.witnessHosts += (len(b.witnesses) + witnessesPerHost - 1) / witnessesPerHost
	return err
}

// join registers the machine whose witnesses start at first, and lets them in.
func (b *bench) join(ctx context.Context, first int) error {
	number := (b.witnessHosts+first/witnessesPerHost)*b.options.Parts + b.options.Part
	token, err := b.api.pick().AddWitnessHost(ctx, fmt.Sprint("bench-", number))
	if err != nil {
		return err
	}
	api, err := newClients(b.target.APIURLs, token)
	if err != nil {
		return err
	}
	for i, w := range b.witnesses[first:min(first+witnessesPerHost, len(b.witnesses))] {
		w.api, w.coveredMs = api, time.Now().UnixMilli()
		addr := netip.AddrFrom4([4]byte{127, 255, byte(number >> 8), byte(number)})
		event := w.event
		event.Join = &model.WitnessJoin{PeerID: b.name(3, uint64(number*witnessesPerHost+i)), Addr: netip.AddrPortFrom(addr, uint16(7000+i))}
		if err := w.post(ctx, event); err != nil {
			return err
		}
	}
	return nil
}

// reportNext gives the next witness its turn: it writes a report, and sends those
// that are late enough.
func (b *bench) reportNext(ctx context.Context) error {
	w := b.witnesses[int(b.reports.Add(1))%len(b.witnesses)]
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ended != nil {
		return w.ended
	}
	now := time.Now()
	if now.UnixMilli() > w.coveredMs {
		w.unsent = append(w.unsent, b.observe(w, now.UnixMilli()))
	}
	// Turns are not exactly reportEvery apart, so a report goes at the nearest.
	for sendMs := now.Add(reportEvery/2 - b.options.ReportDelay).UnixMilli(); len(w.unsent) > 0 && w.unsent[0].ToMs <= sendMs; {
		event := w.event
		event.Report, w.unsent = w.unsent[0], w.unsent[1:]
		if err := w.post(ctx, event); err != nil {
			if client.StatusOf(err) == http.StatusConflict {
				w.ended = err
			}
			return err
		}
	}
	return nil
}

// observe returns a witness's report on the time since its last.
func (p *population) observe(w *witness, nowMs int64) *model.WitnessReport {
	report := &model.WitnessReport{Seq: w.seq + 1, Period: model.Period{FromMs: w.coveredMs, ToMs: nowMs}}
	for i, index := range w.sees {
		seen := model.PeerObservation{PeerID: p.peerID(index), Addr: p.endpoint(index), WantedMs: report.LengthMs()}
		if i == int(w.seq)%len(w.sees) {
			seen.Received, seen.UnchokedMs = pieceBytes, seen.WantedMs
			atomic.AddInt32(&p.peers[index].served, 1)
		}
		report.Peers = append(report.Peers, seen)
	}
	w.seq, w.coveredMs = report.Seq, nowMs
	return report
}

func (w *witness) post(ctx context.Context, event model.WitnessEvent) error {
	body := trace.Append(nil, trace.WitnessLine(0, event))
	_, err := w.api.pick().Do(ctx, http.MethodPost, "/v1/witness/events", client.TypeLines, body)
	return err
}
