package api

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// withSiteIDs gives each transfer the id that its torrent had when the bytes were announced.
// A verdict on the window in which the id changed is divided between the ids.
func (c call) withSiteIDs(transfers []ledger.Transfer) (named []Transfer, _ error) {
	windowMs, read := c.Directory.Policy().WindowMs, map[windowKey]map[model.MemberID][]idClaims{}
	for _, t := range transfers {
		ids := c.Directory.SiteIDs(t.InfoHash)
		if t.WindowStartMs == 0 {
			named = append(named, Transfer{t, cmp.Or(t.AnnouncedUnder, ids.At(t.AtMs))})
			continue
		}
		key := windowKey{t.InfoHash, t.WindowStartMs}
		if read[key] == nil && ids.ChangedIn(model.Period{FromMs: key.startMs, ToMs: key.startMs + windowMs}) {
			claims, err := c.claimsByID(key, ids)
			if err != nil {
				return nil, err
			}
			read[key] = claims
		}
		if claims := read[key][t.Member]; len(claims) > 0 {
			named = append(named, divide(t, claims)...)
		} else {
			named = append(named, Transfer{t, ids.At(t.WindowStartMs)})
		}
	}
	return named, nil
}

type windowKey struct {
	hash    model.InfoHash
	startMs int64
}

// idClaims is the upload that a member announced under one id in one window. weighted has its multipliers.
type idClaims struct {
	siteID            uint64
	claimed, weighted int64
}

// claimsByID reads a window's recorded inputs.
func (c call) claimsByID(key windowKey, ids directory.SiteIDs) (map[model.MemberID][]idClaims, error) {
	byMember := map[model.MemberID][]idClaims{}
	for replayed, err := range c.replayRecorded(torrent.RecordedRequest{InfoHash: &key.hash, FromMs: key.startMs, Limit: 1}) {
		if err != nil || replayed.Inputs.Window.FromMs != key.startMs {
			return byMember, err
		}
		for _, claim := range replayed.Inputs.Claims {
			if claim.Uploaded == 0 {
				continue
			}
			id, claims := ids.At(claim.ToMs), byMember[claim.Member]
			i := slices.IndexFunc(claims, func(c idClaims) bool { return c.siteID == id })
			if i < 0 {
				i, claims = len(claims), append(claims, idClaims{siteID: id})
			}
			claims[i] = idClaims{id, model.Add(claims[i].claimed, claim.Uploaded), model.Add(claims[i].weighted, claim.UpPercent.Of(claim.Uploaded))}
			byMember[claim.Member] = claims
		}
		break
	}
	return byMember, nil
}

// divide shares a verdict's transfer in proportion to the claims. The first part keeps what is left, so they add up.
func divide(rest ledger.Transfer, claims []idClaims) []Transfer {
	var all idClaims
	for _, c := range claims {
		all.claimed, all.weighted = model.Add(all.claimed, c.claimed), model.Add(all.weighted, c.weighted)
	}
	parts := make([]Transfer, len(claims))
	for i := len(claims) - 1; i > 0; i-- {
		part, c := rest, claims[i]
		part.Credited, part.JudgedHeld = model.Scale(rest.Credited, c.claimed, all.claimed), model.Scale(max(0, rest.JudgedHeld), c.claimed, all.claimed)
		part.Awarded = model.Scale(rest.Awarded, c.weighted, all.weighted)
		parts[i] = Transfer{part, c.siteID}
		rest.Credited, rest.JudgedHeld, rest.Awarded = rest.Credited-part.Credited, rest.JudgedHeld-part.JudgedHeld, rest.Awarded-part.Awarded
		rest.MemberTotals.Credited, rest.MemberTotals.Awarded = rest.MemberTotals.Credited-part.Credited, rest.MemberTotals.Awarded-part.Awarded
		all.claimed, all.weighted = max(claims[i-1].claimed, all.claimed-c.claimed), max(claims[i-1].weighted, all.weighted-c.weighted) // the sums saturate
	}
	parts[0] = Transfer{rest, claims[0].siteID}
	return parts
}
