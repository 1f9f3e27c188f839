package v2

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/downloads"
)

// Every piece of a new torrent came from its first seeder, so that member's claim is weighed kindly. It must
// be the only uploader among those who came before the first leecher, and the shard says who they were.

// earlySeeders is the evidence.Presence of the swarm's first window, kept for as long as it can matter.
type earlySeeders struct {
	members []model.MemberID
	many    bool
}

func (e *earlySeeders) empty() bool { return len(e.members) == 0 && !e.many }

func (e *earlySeeders) Code(c *codec.Coder) {
	codec.Slice(c, &e.members)
	codec.Bool(c, &e.many)
}

func (e *earlySeeders) has(member model.MemberID) bool {
	_, found := slices.BinarySearch(e.members, member)
	return found
}

// followFirstSeeder marks the first seeder while the swarm is fresh, and takes the mark back if another early seeder reports late.
func (s *scorer) followFirstSeeder(fresh bool) {
	if p := &s.in.Presence; len(p.EarlySeeders) > 0 || p.ManyEarlySeeders {
		s.early = earlySeeders{p.EarlySeeders, p.ManyEarlySeeders}
	}
	if fresh {
		if a := bymember.Find(s.open.accounts, s.onlyEarlyUploader()); a != nil && len(s.downloads.Active) >= crowdMin {
			a.firstSeeder = true
		}
	}
	marked := s.confirmFirstSeeder(&s.open)
	for i := range s.closed {
		marked = s.confirmFirstSeeder(&s.closed[i]) || marked
	}
	if !fresh && !marked {
		s.early = earlySeeders{}
	}
}

// onlyEarlyUploader returns zero unless there is just one.
func (s *scorer) onlyEarlyUploader() (only model.MemberID) {
	if s.early.many {
		return 0
	}
	firstLeecherMs := int64(math.MaxInt64)
	for i := range s.downloads.Active {
		if d := &s.downloads.Active[i]; d.FromMs != 0 {
			firstLeecherMs = min(firstLeecherMs, d.FromMs)
		}
	}
	for c := range s.seedersClaims {
		if early := c.FromMs <= firstLeecherMs || s.early.has(c.Member) && c.FromMs < s.open.ToMs; !early || c.Member == only {
			continue
		}
		if only != 0 {
			return 0
		}
		only = c.Member
	}
	return only
}

// confirmFirstSeeder reports whether a period still has one.
func (s *scorer) confirmFirstSeeder(p *period) bool {
	if len(s.early.members) == 0 {
		return false
	}
	at := slices.IndexFunc(p.accounts, func(a account) bool { return a.firstSeeder })
	if at < 0 {
		return false
	}
	first := &p.accounts[at]
	for c := range s.seedersClaims {
		if c.Member != first.Member && c.FromMs < p.ToMs && s.early.has(c.Member) {
			first.firstSeeder = false
		}
	}
	return first.firstSeeder
}

// seedersClaims yields the uploads of peers that lacked nothing, in the window and after it.
func (s *scorer) seedersClaims(yield func(*evidence.Claim) bool) {
	for _, claims := range [][]evidence.Claim{s.in.Claims, s.in.Later} {
		for i := range claims {
			if c := &claims[i]; c.Uploaded > 0 && !downloads.Concerns(c) && !yield(c) {
				return
			}
		}
	}
}
