package report

import (
	"cmp"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	furthestMax = 20
	// Two totals agree if they are within agreeingPercent or agreeingBytes. Those are chosen: the site and the tracker
	// are read moments apart, and upload that waits for its verdict has no multiplier yet.
	agreeingPercent = 1
	agreeingBytes   = 1 << 20
)

// Amounts is a rise of the totals that a site shows, with multipliers. The site's can be negative.
type Amounts struct {
	Uploaded   int64 `json:"uploaded"`
	Downloaded int64 `json:"downloaded"`
}

// Account is a member's totals as the feed has them.
type Account struct {
	Member            model.MemberID `json:"member"`
	Awarded           int64          `json:"awarded"`
	Held              int64          `json:"held"`
	Forfeited         int64          `json:"forfeited"`
	Compensated       int64          `json:"compensated"`
	Charged           int64          `json:"charged"`
	OpeningUploaded   int64          `json:"opening_uploaded"`
	OpeningDownloaded int64          `json:"opening_downloaded"`
}

// Unenforced returns what a tracker that holds nothing would have added. Upload that is not paid has no price yet, and counts once.
func (a *Account) Unenforced() Amounts {
	return Amounts{sum(a.Awarded, a.Held+a.Forfeited-a.Compensated), a.Charged}
}

// Comparison sets the tracker's totals beside the site's.
type Comparison struct {
	Reading
	Members  int          `json:"members" help:"Those whose totals have moved on either side."`
	Agreeing int          `json:"agreeing" help:"Those of them whose upload and download both agree to 1% or 1 MiB."`
	Furthest []Difference `json:"furthest" help:"The members that differ most."`
	Timeline []Reading    `json:"timeline"`
}

// Reading is the sums of all members at one time.
type Reading struct {
	AtMs int64   `json:"at"`
	Ours Amounts `json:"ours"`
	Site Amounts `json:"site"`
}

// Difference is a member whose totals do not agree.
type Difference struct {
	Member model.MemberID `json:"member"`
	Name   string         `json:"name,omitempty"`
	Ours   Amounts        `json:"ours"`
	Site   Amounts        `json:"site"`
}

func (d *Difference) size() float64 {
	return math.Abs(float64(d.Ours.Uploaded)-float64(d.Site.Uploaded)) + math.Abs(float64(d.Ours.Downloaded)-float64(d.Site.Downloaded))
}

// Compare takes each side's amounts by member. A member that one side lacks has nothing there.
func Compare(ours, site map[model.MemberID]Amounts) *Comparison {
	c := new(Comparison)
	for member := range ours {
		c.add(Difference{Member: member, Ours: ours[member], Site: site[member]})
	}
	for member := range site {
		if _, added := ours[member]; !added {
			c.add(Difference{Member: member, Site: site[member]})
		}
	}
	return c
}

func (c *Comparison) add(d Difference) {
	if d.Ours == (Amounts{}) && d.Site == (Amounts{}) {
		return
	}
	c.Members, c.Ours, c.Site = c.Members+1, c.Ours.plus(d.Ours), c.Site.plus(d.Site)
	if agree(d.Ours.Uploaded, d.Site.Uploaded) && agree(d.Ours.Downloaded, d.Site.Downloaded) {
		c.Agreeing++
		return
	}
	c.Furthest = keepFirst(c.Furthest, d, furthestMax, func(a, b Difference) int {
		return cmp.Or(cmp.Compare(b.size(), a.size()), cmp.Compare(a.Member, b.Member))
	})
}

func (a Amounts) plus(more Amounts) Amounts {
	return Amounts{sum(a.Uploaded, more.Uploaded), sum(a.Downloaded, more.Downloaded)}
}

func agree(ours, site int64) bool {
	return math.Abs(float64(ours)-float64(site)) <= max(agreeingBytes, float64(ours)*agreeingPercent/100)
}

// Follow dates a comparison, and continues the timeline of the one before it, which may be nil.
func (c *Comparison) Follow(earlier *Comparison, atMs int64) {
	if c.AtMs = atMs; earlier != nil {
		c.Timeline = earlier.Timeline
	}
	c.Timeline = thinned(append(c.Timeline, c.Reading), func(r Reading) int64 { return r.AtMs })
}
