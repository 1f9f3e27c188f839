package api

import (
	"cmp"
	"slices"
	"sync"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// withSiteIDs gives each transfer the id that its torrent had when the bytes were announced.
// A verdict on the window in which the id changed is divided between the ids.
func (c call) withSiteIDs(transfers []ledger.Transfer) (named []Transfer, _ error) {
	windowMs, read := c.Directory.Policy().WindowMs, map[windowKey]memberClaims{}
	for _, t := range transfers {
		ids := c.Directory.SiteIDs(t.InfoHash)
		if t.WindowStartMs == 0 {
			named = append(named, Transfer{Transfer: t, SiteID: cmp.Or(t.AnnouncedUnder, ids.At(t.AtMs))})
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
			named = append(named, Transfer{Transfer: t, SiteID: ids.At(t.WindowStartMs)})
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

type memberClaims map[model.MemberID][]idClaims

// claimsByID reads a window's recorded inputs, unless this node has lately done so. Expired ones give no claims.
func (c call) claimsByID(key windowKey, ids directory.SiteIDs) (memberClaims, error) {
	if claims := c.divided.find(key, ids); claims != nil {
		return claims, nil
	}
	all, err := c.recordedClaims(key)
	claims := sumByID(all, ids)
	if len(all) > 0 {
		c.divided.add(dividedWindow{key, ids, claims})
	}
	return claims, err
}

// recordedClaims returns those of a window, unless its inputs have expired.
func (c call) recordedClaims(key windowKey) ([]evidence.Claim, error) {
	request := torrent.RecordedRequest{InfoHash: &key.hash, FromMs: key.startMs, Limit: 1}
	for shards := c.Layout.Lineage(key.hash); len(shards) > 0; {
		page, err := c.recordedPage(shards[0], &request)
		if err != nil {
			return nil, err
		}
		for i := range page.Records {
			switch inputs := &page.Records[i].Inputs; {
			case inputs.Window.FromMs > key.startMs:
				return nil, nil
			case inputs.Window.FromMs == key.startMs:
				return inputs.Claims, nil
			}
		}
		if request.After = page.Next; len(page.Next) == 0 {
			shards = shards[1:]
		}
	}
	return nil, nil
}

func sumByID(all []evidence.Claim, ids directory.SiteIDs) memberClaims {
	byMember := memberClaims{}
	for _, claim := range all {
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
	return byMember
}

// dividedWindowsMax bounds dividedWindows. A storm's window takes about 5 MB there.
const dividedWindowsMax = 8

// dividedWindows has the latest results of claimsByID, since a storm's verdicts fill many pages.
type dividedWindows struct {
	mu     sync.Mutex
	latest []dividedWindow
}

type dividedWindow struct {
	key    windowKey
	ids    directory.SiteIDs
	claims memberClaims
}

func (d *dividedWindows) find(key windowKey, ids directory.SiteIDs) memberClaims {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, w := range d.latest {
		if w.key == key && w.ids.Current == ids.Current && slices.Equal(w.ids.Former, ids.Former) {
			return w.claims
		}
	}
	return nil
}

func (d *dividedWindows) add(w dividedWindow) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.latest = append(d.latest[max(0, len(d.latest)+1-dividedWindowsMax):], w)
}

// divide shares the transfer of a verdict or a release in proportion to the claims. The first part keeps what is left, so they add up.
func divide(rest ledger.Transfer, claims []idClaims) []Transfer {
	var all idClaims
	for _, c := range claims {
		all.claimed, all.weighted = model.Add(all.claimed, c.claimed), model.Add(all.weighted, c.weighted)
	}
	parts := make([]Transfer, len(claims))
	for i := len(claims) - 1; i > 0; i-- {
		part, c := rest, claims[i]
		share := func(bytes int64) int64 { return model.Scale(max(0, bytes), c.claimed, all.claimed) }
		part.Credited, part.JudgedHeld = share(rest.Credited), share(rest.JudgedHeld)-share(-rest.JudgedHeld)
		part.Awarded = model.Scale(rest.Awarded, c.weighted, all.weighted)
		parts[i] = Transfer{Transfer: part, SiteID: c.siteID}
		rest.Credited, rest.JudgedHeld, rest.Awarded = rest.Credited-part.Credited, rest.JudgedHeld-part.JudgedHeld, rest.Awarded-part.Awarded
		rest.MemberTotals.Credited, rest.MemberTotals.Awarded = rest.MemberTotals.Credited-part.Credited, rest.MemberTotals.Awarded-part.Awarded
		all.claimed, all.weighted = max(claims[i-1].claimed, all.claimed-c.claimed), max(claims[i-1].weighted, all.weighted-c.weighted) // the sums saturate
	}
	parts[0] = Transfer{Transfer: rest, SiteID: claims[0].siteID}
	return parts
}
