package api

import (
	"slices"
	"strconv"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const searchResultsMax = 50

// SearchRequest is what to look for.
type SearchRequest struct {
	Text string `query:"q" arg:"" help:"Part of a name, a member's id, a torrent's id on the site, or the first 6 or more digits of an info hash."`
}

// NamedMember is a member and what the site calls it.
type NamedMember struct {
	Member model.MemberID `json:"member"`
	Name   string         `json:"name"`
}

// SearchResults lists exact matches first.
type SearchResults struct {
	Members  []NamedMember `json:"members"`
	Torrents []Torrent     `json:"torrents"`
	More     bool          `json:"more" help:"Whether further matches are left out."`
}

// Search finds members and torrents.
var Search = operation("search", "GET /v1/search", ScopeRead, "Find up to 50 members and 50 torrents by name, id or the start of an info hash.",
	func(c call, r *SearchRequest) (results SearchResults, _ error) {
		text := strings.TrimSpace(r.Text)
		if err := directory.CheckText("q", text, 1, directory.SiteNameBytesMax); err != nil {
			return results, err
		}
		members, torrents := c.Directory.Search(text, searchResultsMax+1)
		if id, labelled := c.labelled(text); labelled && !slices.Contains(members, id) {
			members = slices.Insert(members, 0, id)
		}
		results.More = max(len(members), len(torrents)) > searchResultsMax
		members, torrents = members[:min(len(members), searchResultsMax)], torrents[:min(len(torrents), searchResultsMax)]
		for _, id := range members {
			results.Members = append(results.Members, NamedMember{id, c.Directory.MemberName(id)})
		}
		for _, hash := range torrents {
			t, _ := c.torrent(hash) // rows are never dropped
			results.Torrents = append(results.Torrents, t)
		}
		return results, nil
	})

// labelled finds the member of a name and a number, as in "ada #17".
func (s *Service) labelled(text string) (model.MemberID, bool) {
	end := strings.LastIndex(text, " #")
	if end < 0 {
		return 0, false
	}
	id, err := strconv.ParseUint(text[end+len(" #"):], 10, 64)
	return model.MemberID(id), err == nil && strings.EqualFold(strings.TrimSpace(s.Directory.MemberName(model.MemberID(id))), strings.TrimSpace(text[:end]))
}

// checkName refuses a name, if one is given, that could not be set.
func (s *Service) checkName(name *string) error {
	if name == nil {
		return nil
	}
	return directory.CheckText("name", *name, 0, directory.SiteNameBytesMax)
}

// changeNamed makes a change to a member or torrent, and gives it a name if there is one.
func changeNamed[T any, P codec.Pointer[T]](c call, action directory.Carrier[T, P], change *T, named directory.Name, name *string) error {
	if err := c.checkName(name); err != nil {
		return err
	}
	var riders directory.Riders
	if name != nil {
		named.Text = *name
		riders.Names = directory.Names{named}
	}
	return doWith(c, action, change, &riders)
}
