package console

import (
	"fmt"
	"net/http"

	"github.com/lanternhold/lanternhold/internal/api"
)

// find goes straight to the only match, and otherwise lists them all. A number can be
// both a member's id and a torrent's on the site.
func (v *visit) find() error {
	found, err := ask(v, api.Search)
	switch {
	case err != nil:
		return err
	case len(found.Members)+len(found.Torrents) != 1:
		return v.show("search", found)
	case len(found.Members) == 1:
		http.Redirect(v.w, v.r, fmt.Sprintf("/console/members/%d", found.Members[0].Member), http.StatusSeeOther)
	default:
		http.Redirect(v.w, v.r, "/console/torrents/"+found.Torrents[0].InfoHash.String(), http.StatusSeeOther)
	}
	return nil
}
