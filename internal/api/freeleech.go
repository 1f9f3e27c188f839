package api

import (
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// FreeleechChangesMax limits the tokens of one change.
	FreeleechChangesMax   = 10_000
	freeleechBodyBytesMax = 4 << 20
	// freeleechPageRows is large, since each page takes a pass over all tokens.
	freeleechPageRows = 50_000
)

// FreeleechRef names one member's freeleech token for one torrent.
type FreeleechRef struct {
	MemberRef
	TorrentRef
}

// FreeleechGrant is a token and when it ends.
type FreeleechGrant struct {
	FreeleechRef
	ExpiresAt    int64 `json:"expires_at" help:"When the token ends, in Unix milliseconds. By default it lasts until removed."`
	EndsAtSnatch bool  `json:"ends_at_snatch" help:"Whether the token ends when the download is complete."`
}

// The operations on freeleech tokens.
var (
	GrantFreeleech = operation("members.grant_freeleech", "PUT /v1/members/{id}/freeleech/{info_hash}", ScopeManage,
		"Make one torrent's download free for one member.", func(c call, r *FreeleechGrant) (Done, error) {
			return done(do(c, directory.SetFreeleechToken, &directory.FreeleechToken{
				Member: r.ID, InfoHash: r.InfoHash, ExpiresAtMs: r.ExpiresAt, EndsAtSnatch: r.EndsAtSnatch,
			}))
		})
	RemoveFreeleech = operation("members.remove_freeleech", "DELETE /v1/members/{id}/freeleech/{info_hash}", ScopeManage,
		"End a member's freeleech token.", func(c call, r *FreeleechRef) (Done, error) {
			return done(do(c, directory.SetFreeleechToken, &directory.FreeleechToken{Member: r.ID, InfoHash: r.InfoHash, Remove: true}))
		})
)

// FreeleechListing asks for a page of tokens.
type FreeleechListing struct {
	After string `query:"after" help:"The previous page's next."`
}

// FreeleechList is a page of tokens. The list ends with an empty page.
type FreeleechList struct {
	Tokens []directory.FreeleechToken `json:"tokens"`
	Next   string                     `json:"next"`
}

// ListFreeleech lists tokens, for a site to compare with its own.
var ListFreeleech = operation("freeleech.list", "GET /v1/freeleech-tokens", ScopeRead, "Freeleech tokens by member and torrent, until an empty page.",
	func(c call, r *FreeleechListing) (FreeleechList, error) {
		var after directory.FreeleechToken
		if r.After != "" && decodeCursor(r.After, &after) != nil {
			return FreeleechList{}, invalid("after", "is not a cursor of this list")
		}
		list := FreeleechList{c.Directory.TokensAfter(&after, freeleechPageRows), r.After}
		if len(list.Tokens) > 0 {
			list.Next = encodeCursor(&list.Tokens[len(list.Tokens)-1])
		}
		return list, nil
	})

// FreeleechChanges is tokens to grant or remove, in order.
type FreeleechChanges struct {
	Tokens []directory.FreeleechToken `json:"tokens" required:""`
}

// FreeleechChanged says what became of them.
type FreeleechChanged struct {
	Skipped int `json:"skipped" help:"The tokens that had expired, named an unknown member or torrent, or had bought_at before feature level 6."`
}

// ChangeFreeleech grants and removes many tokens.
var ChangeFreeleech = operation("freeleech.change", "POST /v1/freeleech-tokens", ScopeManage, "Grant or remove up to 10,000 freeleech tokens.",
	func(c call, r *FreeleechChanges) (changed FreeleechChanged, _ error) {
		if len(r.Tokens) > FreeleechChangesMax {
			return changed, invalid("tokens", "has more than %d", FreeleechChangesMax)
		}
		for i := range r.Tokens {
			if c.Directory.CheckToken(&r.Tokens[i], c.NowMs()) != nil {
				changed.Skipped++
			}
		}
		c.act.Detail = fmt.Sprintf("%d tokens", len(r.Tokens))
		if !new(c.Directory.Policy()).Follows(model.DatedPurchases) { // a node of the last release could not decode them
			r.Tokens = slices.DeleteFunc(r.Tokens, func(t directory.FreeleechToken) bool { return t.BoughtAtMs != 0 })
		}
		return changed, do(c, directory.SetFreeleechTokens, (*directory.FreeleechTokens)(&r.Tokens))
	}, bodyUpTo(freeleechBodyBytesMax))
