package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/query"
	"github.com/lanternhold/lanternhold/internal/trace"
)

const (
	floodPerSec  = 20_000
	floodSenders = 4
	// importFactor is how many times the community a disturbing import holds.
	importFactor = 10
)

// disturb does one of Options.Disturb until end, and says how it went.
func (b *bench) disturb(ctx context.Context, kind string, end time.Time) (string, error) {
	switch kind {
	case "announces", "scrapes":
		return b.flood(ctx, kind, end)
	case "import":
		larger, began := *b.options, time.Now()
		larger.Members, larger.Torrents = importFactor*larger.Members, importFactor*larger.Torrents
		err := b.importLines(ctx, (&population{options: &larger}).declarations)
		return fmt.Sprintf("imported %d lines in %.1f s", (larger.Members+larger.Torrents)/larger.Parts, time.Since(began).Seconds()), err
	}
	return "", nil
}

// flood sends from one more member, who claims nothing: announces for the hottest torrent
// under ever new peer ids, or the largest scrapes.
func (b *bench) flood(ctx context.Context, kind string, end time.Time) (string, error) {
	member := b.memberID(b.memberCount())
	line := trace.Line{Type: trace.TypeMember, Member: trace.Member{ID: member, Passkey: b.passkey(member)}}
	if err := b.api.pick().Import(ctx, trace.Append(nil, &line)); err != nil {
		return "", err
	}
	var from netip.Addr
	if b.workers[0].spread {
		from = netip.AddrFrom4([4]byte{127, 0, 0, 2})
	}
	var sent, refused atomic.Int64
	var senders errgroup.Group
	for range floodSenders {
		senders.Go(func() error {
			d, err := b.newDriver(connectionNew)
			if err != nil {
				return err
			}
			defer d.close()
			next := b.floodRequests(kind, member)
			answered := false // a short run on a busy machine may have ended during the import
			for due := time.Now(); (time.Now().Before(end) || !answered && time.Since(end) < replyTimeout) && ctx.Err() == nil; {
				for burst := 0; burst < burstMax && time.Since(due) > 0; burst++ {
					d.send(shot{node: rand.IntN(len(b.nodes)), scheduled: due}, from, next())
					due = due.Add(time.Second * floodSenders / floodPerSec)
					sent.Add(1)
				}
				d.collect(func(_ shot, result answer) {
					answered = answered || result != lost
					if result == triedAgain {
						refused.Add(1)
					}
				})
			}
			return nil
		})
	}
	err := senders.Wait()
	return fmt.Sprintf("one member sent %d %s, and %d were told to try again", sent.Load(), kind, refused.Load()), err
}

func (b *bench) floodRequests(kind string, member model.MemberID) (next func() []byte) {
	var request []byte
	if kind == "scrapes" {
		request = fmt.Appendf(nil, "GET /%s/scrape?", b.passkey(member))
		for torrent := range min(query.ScrapeHashesMax, b.options.Torrents) {
			request = appendHash(append(request, "&info_hash="...), b.infoHash(uint32(torrent)))
		}
		request = append(request, " HTTP/1.0\r\n\r\n"...)
		return func() []byte { return request }
	}
	flooder := &population{options: b.options, peers: []peer{{member: uint32(member)}}}
	return func() []byte {
		flooder.restarts = uint64(rand.Uint32())
		request = flooder.appendRequest(request[:0], &shot{})
		return request
	}
}
