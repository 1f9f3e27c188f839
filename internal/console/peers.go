package console

import (
	"fmt"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const peersShown = 500

// HasStaffTools reports whether the cluster keeps announces, and has the search and the bans of addresses.
func (v *visit) HasStaffTools() bool { return v.Rules.Follows(model.AnnounceHistory) }

func (v *visit) announces() error { return showAnswer(v, "announces", api.MemberAnnounces) }

// bans takes the parameter target, which fills in the form.
func (v *visit) bans() error {
	list, err := run(v, api.ListNetworkBans, &api.None{})
	if err != nil {
		return err
	}
	return v.show("bans", struct {
		api.NetworkBanList
		Target string
	}{list, v.field("target")})
}

func (v *visit) trace() error {
	change := api.TraceChange{Traced: v.r.PostFormValue("traced") == "true"}
	if err := v.bind(&change.MemberRef); err != nil {
		return err
	}
	_, err := run(v, api.TraceMember, &change)
	if change.Traced {
		return v.finish("The member's latest 1,000 announces are kept from now on.", err)
	}
	return v.finish("The trace has ended.", err)
}

// addBan names no address in its notice, since that travels in a URL.
func (v *visit) addBan() error {
	ban, err := run(v, api.AddNetworkBan, &api.NewNetworkBan{Target: v.r.PostFormValue("target"), Reason: strings.TrimSpace(v.r.PostFormValue("reason"))})
	notice := fmt.Sprintf("Ban %d is in force. Each of its peers leaves the lists at its next announce.", ban.ID)
	if ports := v.Ports(ban.Target); ports != "" {
		notice += " It is of " + ports + ", whoever uses that. A member is banned on its own page."
	}
	return v.finish(notice, err)
}

// Ports spells out the target of a ban, since a bare number could be a member's id. It returns nothing for addresses.
func (*visit) Ports(target string) string {
	switch {
	case strings.Contains(target, "/"):
		return ""
	case strings.Contains(target, "-"):
		return "ports " + target
	}
	return "port " + target
}

func (v *visit) liftBan() error {
	var lifting api.NetworkBanLifting
	if err := v.bind(&lifting); err != nil {
		return err
	}
	lifting.Reason = strings.TrimSpace(v.r.PostFormValue("reason"))
	_, err := run(v, api.LiftNetworkBan, &lifting)
	return v.finish(fmt.Sprintf("Ban %d is lifted.", lifting.ID), err)
}

// peersPage is the peers of a member, of a torrent or of a search.
type peersPage struct {
	api.FoundPeers
	Title string
	// Count is how many peers there are, unless they were searched for.
	Count, Next int
}

type peerPaging struct {
	After uint32 `query:"after"`
}

func (v *visit) showPeers(title string, all []torrent.Peer, after uint32) error {
	rest := all[min(len(all), int(after)):]
	shown := rest[:min(len(rest), peersShown)]
	return v.show("peers", peersPage{api.FoundPeers{Peers: shown}, title, len(all), nextPage(after, len(shown), len(all))})
}

func (v *visit) memberPeers() error {
	var request struct {
		api.MemberRef
		peerPaging
	}
	if err := v.bind(&request); err != nil {
		return err
	}
	list, err := run(v, api.MemberPeers, &api.MemberPeerListing{MemberRef: request.MemberRef})
	if err != nil {
		return err
	}
	return v.showPeers("Peers of "+v.memberLabel(request.ID), newEndpointsFirst(list.Peers), request.After)
}

// newEndpointsFirst keeps a thief's one peer from being lost among a seedbox's thousands.
func newEndpointsFirst(peers []torrent.Peer) []torrent.Peer {
	var firsts, rest []torrent.Peer
	seen := map[string]bool{}
	for _, p := range peers {
		if endpoints := fmt.Sprint(p.Addrs); seen[endpoints] {
			rest = append(rest, p)
		} else {
			firsts, seen[endpoints] = append(firsts, p), true
		}
	}
	return append(firsts, rest...)
}

func (v *visit) torrentPeers() error {
	var request struct {
		api.TorrentRef
		peerPaging
	}
	if err := v.bind(&request); err != nil {
		return err
	}
	list, err := run(v, api.TorrentPeers, &request.TorrentRef)
	if err != nil {
		return err
	}
	return v.showPeers("Peers of "+v.torrentLabel(request.InfoHash), list.Peers, request.After)
}

func (v *visit) findPeers() error {
	found, err := run(v, api.SearchPeers, &api.PeerSearch{Text: withoutPort(v.Searched())})
	if err != nil {
		return err
	}
	return v.show("peers", peersPage{FoundPeers: found, Title: "Peers that match " + v.Searched()})
}

// Searched returns what the page's search was for.
func (v *visit) Searched() string { return v.r.URL.Query().Get("q") }
