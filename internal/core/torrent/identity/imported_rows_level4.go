package identity

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// importedAs reports whether p may be the Transmission that sends a under its next peer id. Sites do not
// store the key that would tell, so the endpoint has to, unless the site hid it. It is feature level 4's findRow.
func importedAs(sw *swarms.Swarm, p *swarms.Peer, a *model.Announce) bool {
	there := sw.ListensAt(p, a.Addr) || sw.EndpointsOf(p) == swarms.Endpoints{}
	return p.OnlyImported() && there && (!p.ImportedInactive() || MayEndLastLaunch(sw, p, a))
}
