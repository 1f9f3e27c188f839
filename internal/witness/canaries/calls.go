package canaries

import (
	"context"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

const (
	callsMax, callsPerHostMax = 8192, 512
	unsentMax, batchMax       = 65_536, 500
	leastPatience             = 10 * time.Minute
)

// Audit is a host in a torrent, as wire.HostOf spells it.
type Audit struct {
	InfoHash model.InfoHash
	Host     netip.Addr
}

// callID is the same for all sightings of one connection.
type callID struct {
	Audit
	endpoint netip.AddrPort
	fromMs   int64
}

func idOf(s *model.Sighting) callID {
	return callID{Audit{s.InfoHash, wire.HostOf(s.Caller)}, s.Endpoint, s.FromMs}
}

// MakeWay hangs up on the hosts that this machine is auditing, until it is called without them. Many clients
// take only one connection from an address.
func (p *Pool) MakeWay(audited map[Audit]bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.audited = audited
	for conn, caller := range p.calls {
		if audited[caller] {
			conn.Close()
		}
	}
}

// answer follows one call until its caller is complete.
func (p *Pool) answer(ctx context.Context, conn *wire.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	torrent := conn.Self.Torrent
	sighting := model.Sighting{InfoHash: torrent.InfoHash, Endpoint: conn.Self.Listen, Caller: conn.Remote().Addr()}
	sighting.FromMs = p.machine.NowMs()
	if !p.admit(conn, idOf(&sighting).Audit) {
		return
	}
	defer p.release(conn)
	conn.Observe(max(2*p.machine.Interval(), leastPatience), func(firstBytes, bytes int64) bool {
		sighting.FirstBytes, sighting.LastBytes, sighting.ToMs = firstBytes, bytes, max(sighting.FromMs, p.machine.NowMs())
		return p.note(&sighting) && bytes < torrent.Size
	})
}

func (p *Pool) admit(conn *wire.Conn, caller Audit) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.calls) >= callsMax || p.byHost[caller.Host] >= callsPerHostMax {
		return false
	}
	p.calls[conn] = caller
	p.byHost[caller.Host]++
	return true
}

func (p *Pool) release(conn *wire.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	host := p.calls[conn].Host
	delete(p.calls, conn)
	if p.byHost[host]--; p.byHost[host] == 0 {
		delete(p.byHost, host)
	}
}

// note keeps a sighting for the next report, and says whether its call may go on.
func (p *Pool) note(s *model.Sighting) (goOn bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	id := idOf(s)
	if _, waits := p.unsent[id]; waits || len(p.unsent) < unsentMax {
		p.unsent[id] = *s
	}
	return !p.audited[id.Audit]
}

// Report sends what is new. What the cluster does not take is sent again the next time.
func (p *Pool) Report(ctx context.Context) error {
	p.mu.Lock()
	sightings := slices.Collect(maps.Values(p.unsent))
	p.mu.Unlock()
	for batch := range slices.Chunk(sightings, batchMax) {
		var reply struct {
			Again []model.InfoHash `json:"again"`
		}
		if err := p.machine.Ask(ctx, http.MethodPost, "/v1/witness/sightings", map[string]any{"sightings": batch}, &reply); err != nil {
			return err
		}
		p.mu.Lock()
		for _, sent := range batch {
			if id := idOf(&sent); p.unsent[id] == sent && !slices.Contains(reply.Again, sent.InfoHash) {
				delete(p.unsent, id)
			}
		}
		p.mu.Unlock()
	}
	return nil
}
