package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Promotions is the settings of model.Promotions. The zero value changes no price. Each gains only agreement with a site
// that prices so, and is off because others do not. That site's bridge turns it on. See journal/nexusphp-bridge.md.
type Promotions struct {
	// SiteReplaces has the site's multipliers take the place of each torrent's, unless both are 100%.
	SiteReplaces bool `json:"-"`
	// OwnerUpPercent is the least that the site and a torrent together give its owner for upload.
	OwnerUpPercent uint16 `json:"owner_up_percent,omitempty" help:"The least that the site's and a torrent's multipliers together give its owner for upload."`
}

// codeWithFlag shares the byte of an older flag, which stays as it was while there are no promotions.
func (p *Promotions) codeWithFlag(c *codec.Coder, flag *bool) {
	forOwners := p.OwnerUpPercent != 0
	if codec.Flags(c, flag, &p.SiteReplaces, &forOwners); forOwners {
		codec.Uint(c, &p.OwnerUpPercent)
	} else if c.Decoding() {
		p.OwnerUpPercent = 0
	}
}

// PromotionsChange sets the fields that are not nil.
type PromotionsChange struct {
	SiteReplaces   *bool
	OwnerUpPercent *uint16
}

// Code implements codec.Value.
func (p *PromotionsChange) Code(c *codec.Coder) {
	codeChange(c, &p.SiteReplaces, codec.Bool)
	codeChange(c, &p.OwnerUpPercent, codec.Uint[uint16])
}

// multipliers combines the site's, the member's and the torrent's.
func (s *state) multipliers(member *Member, torrent *Torrent) (up, down model.Percent) {
	site, own := &s.settings, torrent.Multipliers
	if site.SiteReplaces && site.Multipliers != plain() {
		own = plain()
	}
	siteUp := site.UpPercent
	if torrent.Owner == member.ID && torrent.Owner != 0 && site.outbidsForOwner(own.UpPercent) {
		siteUp, own.UpPercent = site.OwnerUpPercent, plainPercent
	}
	if site.BestMultiplier {
		return model.Percent(max(siteUp, member.UpPercent, own.UpPercent)), model.Percent(min(site.DownPercent, member.DownPercent, own.DownPercent))
	}
	return s.product(siteUp, member.UpPercent, own.UpPercent), s.product(site.DownPercent, member.DownPercent, own.DownPercent)
}

// outbidsForOwner reports whether the owner's multiplier is above what the site's and a torrent's give together.
func (s *Settings) outbidsForOwner(torrentUp uint16) bool {
	if s.BestMultiplier {
		return s.OwnerUpPercent > max(s.UpPercent, torrentUp)
	}
	return int(s.OwnerUpPercent)*plainPercent > int(s.UpPercent)*int(torrentUp)
}

// owners is a column beside the packed torrents. It ends with the last row that has had an owner, so a site without any pays nothing.
type owners struct{ table[model.MemberID] }

func (o *owners) of(row uint32) model.MemberID {
	if int(row) >= o.rows {
		return 0
	}
	return o.get(row)
}

func (o *owners) set(row uint32, owner model.MemberID) {
	if o.of(row) == owner {
		return
	}
	for o.rows <= int(row) {
		o.add(0)
	}
	*o.at(row) = owner
}
