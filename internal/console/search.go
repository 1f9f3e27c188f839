package console

import (
	"fmt"
	"net/http"
	"net/netip"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// find goes straight to the only match, and otherwise lists them all. A number can be
// both a member's id and a torrent's on the site.
func (v *visit) find() error {
	found, err := ask(v, api.Search)
	_, isRange := model.ParseRange(withoutPort(v.Searched()))
	switch {
	case err != nil:
		return err
	case isRange && v.Who.Can(api.ScopePeers) && v.HasStaffTools() && len(found.Members)+len(found.Torrents) == 0:
		return v.findPeers()
	case len(found.Members)+len(found.Torrents) != 1 || isRange:
		return v.show("search", found)
	case len(found.Members) == 1:
		http.Redirect(v.w, v.r, fmt.Sprintf("/console/members/%d", found.Members[0].Member), http.StatusSeeOther)
	default:
		http.Redirect(v.w, v.r, "/console/torrents/"+found.Torrents[0].InfoHash.String(), http.StatusSeeOther)
	}
	return nil
}

// withoutPort turns an endpoint, as lists of peers print it, into its address. It leaves other text as it is.
func withoutPort(text string) string {
	if endpoint, err := netip.ParseAddrPort(strings.TrimSpace(text)); err == nil {
		return endpoint.Addr().String()
	}
	return text
}
