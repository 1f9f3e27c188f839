package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/trace"
)

const importLinesMax = 100_000

// clients holds one client that prefers each node, so that calls spread evenly.
type clients []*client.Client

func newClients(urls []string, token string) (clients, error) {
	var all clients
	for first := range urls {
		c, err := client.New(slices.Concat(urls[first:], urls[:first]), token)
		if err != nil {
			return nil, err
		}
		all = append(all, c)
	}
	return all, nil
}

func (all clients) pick() *client.Client { return all[rand.IntN(len(all))] }

func (all clients) close() {
	for _, c := range all {
		c.Close()
	}
}

// importAll registers this part's members and its share of the torrents.
func (b *bench) importAll(ctx context.Context) error {
	// An import would give real members guessable passkeys, and old counters would
	// spoil the totals.
	err := b.api.pick().Member(ctx, b.memberID(0), nil)
	if client.StatusOf(err) != http.StatusNotFound {
		return cmp.Or(err, errors.New("the cluster already has members; a benchmark needs a new one"))
	}
	return b.importLines(ctx, b.declarations)
}

// otherImportsWaitMax is chosen, well above the time that the largest site's import takes.
const otherImportsWaitMax = 10 * time.Minute

// awaitOtherParts waits for their last torrents. Announces that are refused and repeated would slow those imports.
func (b *bench) awaitOtherParts(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, otherImportsWaitMax)
	defer cancel()
	last := int(b.stormTorrent())
	for torrent := max(0, last-b.options.Parts+1); torrent <= last && b.options.Parts > 1; {
		err := b.api.pick().JSON(ctx, http.MethodGet, "/v1/torrents/"+b.infoHash(uint32(torrent)).String(), nil, nil)
		if err == nil {
			torrent++
		} else if !sleep.For(ctx, time.Second) {
			return fmt.Errorf("waiting for part %d to import its torrents: %w", torrent%b.options.Parts, err)
		}
	}
	return nil
}

func (b *bench) importLines(ctx context.Context, all iter.Seq[*trace.Line]) error {
	var body []byte
	lines := 0
	for line := range all {
		if lines == importLinesMax {
			if err := b.api.pick().Import(ctx, body); err != nil {
				return err
			}
			body, lines = nil, 0
		}
		body, lines = trace.Append(body, line), lines+1
	}
	return b.api.pick().Import(ctx, body)
}

// declarations yields the lines to import.
func (p *population) declarations(yield func(*trace.Line) bool) {
	line := trace.Line{Type: trace.TypeTorrent}
	for torrent := p.options.Part; torrent <= int(p.stormTorrent()); torrent += p.options.Parts {
		line.Torrent = trace.Torrent{InfoHash: p.infoHash(uint32(torrent)), Size: torrentBytes, PieceLength: pieceBytes}
		if !yield(&line) {
			return
		}
	}
	line = trace.Line{Type: trace.TypeMember}
	for index := range p.memberCount() {
		line.Member = trace.Member{ID: p.memberID(index), Passkey: p.passkey(p.memberID(index))}
		if !yield(&line) {
			return
		}
	}
}
