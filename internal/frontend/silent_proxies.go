package frontend

import (
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
)

// proxyDistrusted is the fault of a request whose address its client may have written itself.
const proxyDistrusted port.ProxyFault = "a trusted proxy names no client for half of the members or more, so it is not believed when it names one"

const (
	// A proxy is judged by so many of the latest members that came through it, in the last sampleLifetime.
	sampleMembers  = 32
	sampleLifetime = 10 * time.Minute
	samplesMax     = 4096
	// reportsMax is two, so that a member's report of itself cannot displace the one that counts against it.
	reportsMax = 2

	// A node tells the others of nameless requests at this rate at most.
	tellingsPerSec, tellingsBurst = 1, 8
)

// silentProxies finds the listed proxies that pass requests on without naming the client. Behind one, an address
// is the client's own word. Members are counted, and not requests, so that one member cannot outvote two.
type silentProxies struct {
	// any spares the lock while every proxy is set up rightly.
	any     atomic.Bool
	mu      sync.Mutex
	samples map[port.Proxy]*proxySample // only of proxies with a silent passage in the last sampleLifetime
	sweptAt time.Time

	tell     func(note []byte) // or nil
	tellings *rate.Limiter
}

type proxySample struct {
	// passages are this node's, and reports the silent ones that others have told of. Both are oldest first.
	passages, reports []passage
	silentAt          time.Time
}

// passage is a member's latest request through a proxy.
type passage struct {
	member model.MemberID
	silent bool
	at     time.Time
}

// silentNote is what one node tells the others.
type silentNote struct {
	proxy  port.Proxy
	member model.MemberID
}

func (n *silentNote) Code(c *codec.Coder) {
	codec.Addr(c, &n.proxy.Addr)
	codec.String(c, &n.proxy.FrontEnd)
	n.member.Code(c)
}

// memberOrStranger returns zero for a passkey that may not be used.
func (r *request) memberOrStranger() model.MemberID {
	member, _ := r.server.directory.MemberOf(r.target.Passkey)
	return member
}

// distrustsProxy notes a request, and reports whether it came through a proxy that is not to be believed.
func (r *request) distrustsProxy() bool {
	s, x := r.server, r.exchange
	silent := x.ProxyFault == port.ProxySilent
	if !x.Via.Addr.IsValid() || !silent && !s.proxies.any.Load() {
		return false
	}
	return s.proxies.distrusts(x.Via, passage{r.memberOrStranger(), silent, x.Arrived})
}

// refuseNameless first tells the other nodes, since a balancer spreads members over them, and one that
// has seen no honest member would believe a forger.
func (r *request) refuseNameless() {
	refuse := func() {
		r.shown = errNoAddress
		r.fail(outcomeMalformed, http.StatusBadRequest, errNoAddress.Error())
	}
	p, note := &r.server.proxies, silentNote{r.exchange.Via, r.memberOrStranger()}
	if p.tell == nil || note.member == 0 || !p.tellings.Allow() {
		refuse()
		return
	}
	go func() {
		p.tell(codec.Encode(&note))
		refuse()
	}()
}

// HearOfSilentProxy takes a note from any node's Config.TellNodes.
func (s *Server) HearOfSilentProxy(encoded []byte) error {
	var note silentNote
	err := codec.Decode(encoded, &note)
	if err == nil {
		s.proxies.hear(note.proxy, passage{note.member, true, time.Now()})
	}
	return err
}

func (p *silentProxies) hear(proxy port.Proxy, report passage) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if sample := p.sampleOf(proxy, report); sample != nil {
		sample.reports = withLatest(sample.reports, report, reportsMax)
	}
}

// distrusts adds a passage, and reports whether at least half of the proxy's sample is silent. The other nodes' reports
// weigh as one member in all, since their settings, or their proxy at that address, may differ from this node's.
func (p *silentProxies) distrusts(proxy port.Proxy, latest passage) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	sample := p.sampleOf(proxy, latest)
	if sample == nil {
		return false
	}
	sample.passages = withLatest(sample.passages, latest, sampleMembers)
	silent, named := 0, 0
	for _, each := range sample.passages {
		if each.silent {
			silent++
		} else {
			named++
		}
	}
	if slices.ContainsFunc(sample.reports, func(report passage) bool { return report.member != latest.member }) {
		silent = max(silent, 1)
	}
	return silent >= max(1, named)
}

// sampleOf returns nil for a proxy against which nothing speaks, with the latest passage.
func (p *silentProxies) sampleOf(proxy port.Proxy, latest passage) *proxySample {
	lapsed := func(_ port.Proxy, sample *proxySample) bool { return latest.at.Sub(sample.silentAt) > sampleLifetime }
	if sample := p.samples[proxy]; sample != nil && lapsed(proxy, sample) || latest.at.Sub(p.sweptAt) > sampleLifetime {
		maps.DeleteFunc(p.samples, lapsed)
		p.sweptAt = latest.at
	}
	sample, accuses := p.samples[proxy], latest.silent && latest.member != 0
	if sample == nil && accuses && len(p.samples) < samplesMax {
		if sample = new(proxySample); p.samples == nil {
			p.samples = map[port.Proxy]*proxySample{}
		}
		p.samples[proxy] = sample
	}
	if sample != nil && accuses {
		sample.silentAt = latest.at
	}
	p.any.Store(len(p.samples) > 0)
	return sample
}

// withLatest returns up to so many current passages, one for each member. A stranger's is left out.
func withLatest(passages []passage, latest passage, most int) []passage {
	passages = slices.DeleteFunc(passages, func(old passage) bool { return old.member == latest.member || latest.at.Sub(old.at) > sampleLifetime })
	if latest.member == 0 {
		return passages
	}
	return append(slices.Delete(passages, 0, max(0, len(passages)+1-most)), latest)
}
