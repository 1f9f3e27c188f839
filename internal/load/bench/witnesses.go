package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/trace"
)

const (
	witnessesPerMachine = 16
	reportEvery         = 10 * time.Second
	sightingsMax        = 20
)

// witness is a made-up one. It sits in one swarm, and each of its reports has a
// piece from one of the peers that it sees.
type witness struct {
	api     clients
	torrent uint32
	event   model.WitnessEvent
	sees    []int // peers

	mu        sync.Mutex
	seq       uint64
	coveredMs int64
}

// seatWitnesses puts witnesses into swarms by their size. A storm draws three in four.
func (b *bench) seatWitnesses(ctx context.Context) error {
	o := b.options
	random := rand.New(rand.NewPCG(o.Seed, ^uint64(o.Part)))
	swarms := map[uint32][]int{}
	for i := range o.Witnesses / o.Parts {
		w := &witness{torrent: b.peers[random.IntN(b.stormFrom)].torrent}
		if o.StormPeers > 0 && i%4 != 0 {
			w.torrent = b.stormTorrent()
		}
		w.event = model.WitnessEvent{Witness: fmt.Sprint("w", i), InfoHash: b.infoHash(w.torrent)}
		b.witnesses, swarms[w.torrent] = append(b.witnesses, w), nil
	}
	for index := range b.peers {
		if swarm, watched := swarms[b.peers[index].torrent]; watched {
			swarms[b.peers[index].torrent] = append(swarm, index)
		}
	}
	for _, w := range b.witnesses {
		swarm := swarms[w.torrent]
		from := random.IntN(max(1, len(swarm)-sightingsMax))
		w.sees = swarm[from:min(from+sightingsMax, len(swarm))]
	}
	var machines errgroup.Group
	for first := 0; first < len(b.witnesses); first += witnessesPerMachine {
		machines.Go(func() error { return b.join(ctx, first) })
	}
	return machines.Wait()
}

// join registers the machine whose witnesses start at first, and lets them in.
func (b *bench) join(ctx context.Context, first int) error {
	number := first/witnessesPerMachine*b.options.Parts + b.options.Part
	token, err := b.api.pick().AddWitnessMachine(ctx, fmt.Sprint("bench-", number))
	if err != nil {
		return err
	}
	api, err := newClients(b.target.APIURLs, token)
	if err != nil {
		return err
	}
	for i, w := range b.witnesses[first:min(first+witnessesPerMachine, len(b.witnesses))] {
		w.api, w.coveredMs = api, time.Now().UnixMilli()
		addr := netip.AddrFrom4([4]byte{127, 255, byte(number >> 8), byte(number)})
		event := w.event
		event.Join = &model.WitnessJoin{PeerID: b.name(3, uint64(number*witnessesPerMachine+i)), Addr: netip.AddrPortFrom(addr, uint16(7000+i))}
		if err := w.post(ctx, event); err != nil {
			return err
		}
	}
	return nil
}

// reportNext sends the report of the witness whose turn it is.
func (b *bench) reportNext(ctx context.Context) error {
	w := b.witnesses[int(b.reports.Add(1))%len(b.witnesses)]
	w.mu.Lock()
	defer w.mu.Unlock()
	toMs := time.Now().Add(-b.options.ReportDelay).UnixMilli()
	if toMs <= w.coveredMs {
		return nil
	}
	report := &model.WitnessReport{Seq: w.seq + 1, Period: model.Period{FromMs: w.coveredMs, ToMs: toMs}}
	for i, index := range w.sees {
		seen := model.Sighting{PeerID: b.peerID(index), Addr: b.loopbackEndpoint(index), WantedMs: report.LengthMs()}
		if i == int(w.seq)%len(w.sees) {
			seen.Received, seen.UnchokedMs = pieceBytes, seen.WantedMs
			b.owed[w.torrent].Add(pieceBytes)
		}
		report.Peers = append(report.Peers, seen)
	}
	w.seq, w.coveredMs = report.Seq, toMs
	event := w.event
	event.Report = report
	return w.post(ctx, event)
}

func (w *witness) post(ctx context.Context, event model.WitnessEvent) error {
	body := trace.Append(nil, trace.WitnessLine(0, event))
	_, err := w.api.pick().Do(ctx, http.MethodPost, "/v1/witness/events", client.TypeLines, body)
	return err
}
