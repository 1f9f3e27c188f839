package console

import (
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func (v *visit) ghosts() error {
	var request api.GhostListing
	if err := v.bind(&request); err != nil {
		return err
	}
	list, err := run(v, api.ListGhosts, &request)
	if err != nil {
		return err
	}
	return v.show("ghosts", struct {
		api.GhostList
		Next int
	}{list, nextPage(request.After, len(list.Ghosts), list.Count)})
}

func (v *visit) hiddenDownloads() error {
	var ref api.MemberRef
	if err := v.bind(&ref); err != nil {
		return err
	}
	list, err := run(v, api.HiddenDownloads, &ref)
	if err != nil {
		return err
	}
	return v.show("hidden", struct {
		api.HiddenDownloadList
		Member    model.MemberID
		Undecided bool
	}{list, ref.ID, slices.ContainsFunc(list.Downloads, func(k canary.Case) bool { return k.Undecided() })})
}

// decideHidden acts on exactly the torrents that are ticked.
func (v *visit) decideHidden() error {
	decision := api.HiddenDecision{Reason: strings.TrimSpace(v.r.PostFormValue("reason"))}
	if err := v.bind(&decision.MemberRef); err != nil {
		return err
	}
	decision.Torrents = make([]model.InfoHash, len(v.r.PostForm["torrent"]))
	for i, text := range v.r.PostForm["torrent"] {
		if decision.Torrents[i].UnmarshalText([]byte(text)) != nil {
			return fsm.Refuse(fsm.Invalid, "torrent: must be an info hash")
		}
	}
	switch action := v.r.PostFormValue("action"); {
	case len(decision.Torrents) == 0:
		return fsm.Refuse(fsm.Invalid, "Choose at least one torrent.")
	case action == "charge":
		_, err := run(v, api.ChargeHiddenDownloads, &decision)
		return v.finish("The charge is ordered. Each torrent's next window makes it, and the one after pays the seeders.", err)
	case action == "dismiss":
		_, err := run(v, api.DismissHiddenDownloads, &decision)
		return v.finish("Those downloads are dismissed, and will not be charged.", err)
	}
	return fsm.Refuse(fsm.Invalid, "Choose an action.")
}
