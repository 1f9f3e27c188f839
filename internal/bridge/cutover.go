package bridge

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// clientBytes of a peer id name its client, as in -UM.
	clientBytes = 3
	// namedClientsMax keeps a warning short.
	namedClientsMax = 20
)

// cutover counts what a move would do to the peers that the site serves now.
type cutover struct {
	served   served
	settings Settings

	unserved, twoFamilies int
	shutOut               map[string]int
}

func (c *cutover) add(p *LivePeer) {
	matches := func(prefix string) bool { return strings.HasPrefix(string(p.PeerID[:]), prefix) }
	switch allowed := c.settings.Clients; {
	case p.Event == Inactive:
	case !c.served.members[p.Member] || !c.served.torrents[p.InfoHash]:
		c.unserved++
	case len(allowed) > 0 && !slices.ContainsFunc(allowed, matches) || slices.ContainsFunc(c.settings.DeniedClients, matches):
		c.shutOut[string(p.PeerID[:clientBytes])]++
	case p.TwoFamilies:
		c.twoFamilies++
	}
}

func (c *cutover) warnings() (warnings []string) {
	if c.unserved > 0 {
		warnings = append(warnings, fmt.Sprintf("Live peers that would be refused, since their member may not announce or their torrent is not served: %d.", c.unserved))
	}
	clients := slices.SortedFunc(maps.Keys(c.shutOut), func(a, b string) int { return cmp.Or(c.shutOut[b]-c.shutOut[a], cmp.Compare(a, b)) })
	var named []string
	for _, client := range clients[:min(len(clients), namedClientsMax)] {
		named = append(named, fmt.Sprintf("%d of %q", c.shutOut[client], client))
	}
	if len(named) > 0 {
		warnings = append(warnings, "Live peers whose client would be refused, by the start of the peer id: "+strings.Join(named, ", ")+
			". To keep them, give the site's client list a rule with that start.")
	}
	if c.twoFamilies > 0 {
		warnings = append(warnings, fmt.Sprintf("Live peers that are listed with both an IPv4 and an IPv6 address: %d. The tracker ignores the parameters ipv4 and ipv6, "+
			"and lists only the addresses that a peer announces from. Give the tracker's name both an A and an AAAA record, so that clients announce over both.", c.twoFamilies))
	}
	return warnings
}

// reviewPeers returns the warnings of a dry run about the site's live peers.
func (b *Bridge) reviewPeers(ctx context.Context) (_ []string, err error) {
	c := cutover{served: served{map[uint64]bool{}, map[model.InfoHash]bool{}}, shutOut: map[string]int{}}
	if c.settings, err = b.site.Settings(ctx); err != nil {
		return nil, err
	}
	c.settings.Clients, c.settings.DeniedClients = b.UsablePrefixes(c.settings.Clients), b.UsablePrefixes(c.settings.DeniedClients)
	members, err := b.site.Members(ctx, 0)
	if err != nil {
		return nil, err
	}
	for i := range members {
		c.served.members[members[i].ID] = !members[i].Disabled && members[i].hasPasskey()
	}
	torrents, err := b.site.Torrents(ctx, 0)
	if err != nil {
		return nil, err
	}
	for i := range slices.Backward(torrents) {
		c.served.torrents[torrents[i].InfoHash] = torrents[i].Status == Approved
	}
	err = b.site.LivePeers(ctx, func(p *LivePeer) error {
		c.add(p)
		return nil
	})
	return c.warnings(), err
}
