package frontend

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
	"github.com/lanternhold/lanternhold/internal/frontend/query"
)

// proxyRenames is the fault of a proxy through which such redirects lead nowhere.
const proxyRenames port.ProxyFault = "no redirect comes back through this proxy, which may be renaming the path's last segment"

const (
	// deadEndMembers are chosen. Nearly every redirect is followed, so as many members' in a row are not lost by chance.
	deadEndMembers = 8
	// deadEndRetry is how often one redirect is sent all the same, in case the proxy has been mended.
	deadEndRetry = 10 * time.Minute
)

// deadEnds finds the proxies that rename the last segment of the path. A Location must spell that out for some
// clients, and then sends them to a path that the proxy does not serve. They are better left to their tracker ids.
type deadEnds struct {
	// any spares the lock while no proxy has been found out.
	any     atomic.Bool
	mu      sync.Mutex
	byProxy map[port.Proxy]*redirects
}

// redirects are those that have spelled the segment out to one proxy.
type redirects struct {
	followed bool
	members  []model.MemberID // until one is followed
	lastAt   time.Time
}

// viaRenamingProxy notes the ticket of a request, and reports whether a redirect of it would lead nowhere.
func (r *request) viaRenamingProxy() bool {
	if !r.spellsSegmentToProxy() {
		return false
	}
	d, x := &r.server.deadEnds, r.exchange
	if !r.announce.Ticket.Empty() {
		d.change(x.Via, func(sent *redirects) { *sent = redirects{followed: true} })
		return false
	}
	return d.any.Load() && d.leadsNowhere(x.Via, x.Arrived)
}

// noteRedirect follows the decision to redirect r.
func (r *request) noteRedirect() {
	if x := r.exchange; r.spellsSegmentToProxy() && r.server.deadEnds.noteSent(x.Via, r.announce.Member, x.Arrived) {
		r.server.reportProxyFault(proxyRenames, x.Via.Addr)
	}
}

func (r *request) spellsSegmentToProxy() bool {
	return r.exchange.Via.Addr.IsValid() && query.DropsLastSegment(&r.announce.PeerID)
}

func (d *deadEnds) noteSent(proxy port.Proxy, member model.MemberID, now time.Time) (dead bool) {
	d.change(proxy, func(sent *redirects) {
		if !sent.followed && len(sent.members) < deadEndMembers && !slices.Contains(sent.members, member) {
			sent.members = append(sent.members, member)
		}
		if sent.lastAt, dead = now, len(sent.members) == deadEndMembers; dead {
			d.any.Store(true)
		}
	})
	return dead
}

func (d *deadEnds) leadsNowhere(proxy port.Proxy, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	sent := d.byProxy[proxy]
	return sent != nil && len(sent.members) == deadEndMembers && now.Sub(sent.lastAt) < deadEndRetry
}

// change edits what is known of a proxy. Past samplesMax proxies, it begins afresh.
func (d *deadEnds) change(proxy port.Proxy, edit func(*redirects)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byProxy[proxy] == nil {
		if d.byProxy == nil || len(d.byProxy) >= samplesMax {
			d.byProxy = map[port.Proxy]*redirects{}
		}
		d.byProxy[proxy] = new(redirects)
	}
	edit(d.byProxy[proxy])
}
