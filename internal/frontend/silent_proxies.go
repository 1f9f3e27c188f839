package frontend

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
)

// proxyDistrusted is the fault of a request whose address its client may have written itself.
const proxyDistrusted port.ProxyFault = "a trusted proxy names no client for most members, so it is not believed when it names one"

const (
	// A proxy is judged by so many of the latest members that came through it, in the last sampleLifetime.
	sampleMembers  = 32
	sampleLifetime = 10 * time.Minute
	samplesMax     = 4096
)

// silentProxies finds the listed proxies that pass requests on without naming the client. Behind one, an address
// is the client's own word. Members are counted, and not requests, so that one member cannot turn the result.
type silentProxies struct {
	// any spares the lock while every proxy is set up rightly.
	any     atomic.Bool
	mu      sync.Mutex
	samples map[port.Proxy][]passage // oldest first; only of proxies with a silent passage
	sweptAt time.Time
}

// passage is a member's latest request through a proxy.
type passage struct {
	member model.MemberID
	silent bool
	at     time.Time
}

// distrustsProxy notes a request, and reports whether it came through a proxy that is not to be believed.
func (r *request) distrustsProxy() bool {
	s, x := r.server, r.exchange
	silent := x.ProxyFault == port.ProxySilent
	if !x.Via.Addr.IsValid() || !silent && !s.proxies.any.Load() {
		return false
	}
	member, err := s.directory.MemberOf(r.target.Passkey)
	if err != nil {
		member = 0
	}
	return s.proxies.distrusts(x.Via, passage{member, silent, x.Arrived})
}

// distrusts adds a passage, unless it is a stranger's, and reports whether most in the proxy's sample are silent.
func (p *silentProxies) distrusts(proxy port.Proxy, latest passage) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	expired := func(old passage) bool { return latest.at.Sub(old.at) > sampleLifetime }
	if expired(passage{at: p.sweptAt}) {
		maps.DeleteFunc(p.samples, func(_ port.Proxy, sample []passage) bool { return expired(sample[len(sample)-1]) })
		p.sweptAt = latest.at
	}
	sample := slices.DeleteFunc(p.samples[proxy], func(old passage) bool { return old.member == latest.member || expired(old) })
	if latest.member != 0 {
		sample = append(slices.Delete(sample, 0, max(0, len(sample)+1-sampleMembers)), latest)
	}
	silent := 0
	for _, each := range sample {
		if each.silent {
			silent++
		}
	}
	if delete(p.samples, proxy); silent > 0 && len(p.samples) < samplesMax {
		if p.samples == nil {
			p.samples = map[port.Proxy][]passage{}
		}
		p.samples[proxy] = sample
	}
	p.any.Store(len(p.samples) > 0)
	return 2*silent > len(sample)
}
