package swarm

import (
	"context"
	"net/netip"

	"github.com/anacrolix/torrent"
	"golang.org/x/time/rate"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/stock"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// stockEngine moves bytes with anacrolix/torrent.
type stockEngine struct{ client *stock.Client }

func newStockEngine(addr netip.AddrPort, uplink *rate.Limiter) (stockEngine, error) {
	client, err := stock.Start(stock.Config(addr, uplink))
	return stockEngine{client}, err
}

func (e stockEngine) close() { e.client.Close() }

func (e stockEngine) join(alive context.Context, visit Visit) (transfer, error) {
	t, err := e.client.Join(visit.Content.Info(), visit.Content, visit.Seeding)
	if err != nil {
		return nil, err
	}
	t.DisallowDataUpload()
	self := wire.Identity{Torrent: visit.Content.Torrent(), PeerID: model.PeerID(e.client.PeerID()), Listen: e.client.Addr}
	return &stockTransfer{alive: alive, torrent: t, self: self}, nil
}

type stockTransfer struct {
	alive   context.Context
	torrent *torrent.Torrent
	self    wire.Identity
}

func (t *stockTransfer) identity() wire.Identity { return t.self }

func (t *stockTransfer) completed() <-chan struct{} { return t.torrent.Complete().On() }

// counters takes the same figures as the library's own announces do.
func (t *stockTransfer) counters() counters {
	stats := t.torrent.Stats()
	return counters{sent: stats.BytesWrittenData.Int64(), received: stats.BytesReadUsefulData.Int64(), left: t.torrent.BytesMissing()}
}

func (t *stockTransfer) meet(addrs []netip.AddrPort) {
	if t.alive.Err() == nil {
		t.torrent.AllowDataUpload()
		stock.Meet(t.torrent, addrs...)
	}
}

func (t *stockTransfer) drain() { t.torrent.SetMaxEstablishedConns(0) }
