package console

import (
	"fmt"
	"slices"
	"strconv"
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

// decideHidden acts on exactly the torrents that are ticked, and on the amounts that their rows showed.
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
		shown, err := strconv.ParseInt(v.r.PostFormValue("up_to_"+text), 10, 64)
		if err != nil {
			return fsm.Refuse(fsm.Invalid, "The form lacks the amount that it showed. Load the page again.")
		}
		decision.UpTo = append(decision.UpTo, shown)
	}
	switch action := v.r.PostFormValue("action"); {
	case len(decision.Torrents) == 0:
		return fsm.Refuse(fsm.Invalid, "Choose at least one torrent.")
	case action == "charge":
		return v.charge(&decision)
	case action == "dismiss":
		list, err := run(v, api.DismissHiddenDownloads, &decision)
		dismissed := slices.DeleteFunc(list.Downloads, func(k canary.Case) bool { return !k.Dismissed || !slices.Contains(decision.Torrents, k.InfoHash) })
		notice := fmt.Sprintf("Dismissed %d of %d. What had been charged already stays charged.", len(dismissed), len(decision.Torrents))
		if list.Cancelled > 0 {
			notice += " This cancelled a charge of up to " + model.FormatBytes(list.Cancelled) + " that was ordered and not yet made. The member's page says who ordered it."
		}
		return v.finish(notice, err)
	}
	return fsm.Refuse(fsm.Invalid, "Choose an action.")
}

func (v *visit) charge(decision *api.HiddenDecision) error {
	const orderedAlready = "That charge is ordered already, and is made only once."
	list, err := run(v, api.HiddenDownloads, &decision.MemberRef)
	ordered := slices.DeleteFunc(list.Downloads, func(k canary.Case) bool { return !k.WhollyOrdered || !slices.Contains(decision.Torrents, k.InfoHash) })
	if err != nil || len(ordered) == len(decision.Torrents) && v.Who.Can(api.ScopeModerate) {
		return v.finish(orderedAlready, err)
	}
	if list, err = run(v, api.ChargeHiddenDownloads, decision); list.Ordered == 0 {
		return v.finish(orderedAlready, err)
	}
	return v.finish("The charge is ordered, for up to "+model.FormatBytes(list.Ordered)+" in all before multipliers, beyond any earlier order. "+
		"Each torrent's next window makes it, as far as its seeders still lack backing.", err)
}
