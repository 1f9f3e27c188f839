package evidence

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The bounds of a Presence. Both are chosen.
const (
	// UnheardMax is enough, since a claim waits while any one other member is unheard.
	UnheardMax = 8
	// EarlySeedersMax is far more than a new torrent has.
	EarlySeedersMax = 64
)

// Presence says who else was in a swarm, which the claims do not show of a peer that is idle or late.
// It is empty for most windows, and below feature level 4.
type Presence struct {
	// Unheard lists the members with a listed peer that has not announced since the window's end, the longest silent first.
	Unheard []Unheard
	// EarlySeeders lists, in the window of a swarm's first leecher, the members that came before it, in rising order.
	// It is empty if ManyEarlySeeders is set.
	EarlySeeders     []model.MemberID
	ManyEarlySeeders bool
}

func (p *Presence) empty() bool {
	return len(p.Unheard)+len(p.EarlySeeders) == 0 && !p.ManyEarlySeeders
}

// Code implements codec.Value.
func (p *Presence) Code(c *codec.Coder) {
	codec.Slice(c, &p.Unheard)
	codec.Slice(c, &p.EarlySeeders)
	codec.Bool(c, &p.ManyEarlySeeders)
}

// Unheard is a member that may have sent bytes since HeardAtMs, and has yet to say so.
type Unheard struct {
	Member    model.MemberID
	HeardAtMs int64
}

// Code implements codec.Value.
func (u *Unheard) Code(c *codec.Coder) {
	u.Member.Code(c)
	codec.Int(c, &u.HeardAtMs)
}

// Ends reports whether a claim came with an event. Some clients send their counters only then.
func (cl *Claim) Ends() bool { return cl.Stopped || cl.LeftBefore > 0 && cl.LeftAfter == 0 }

// codeRun codes RunFromSec as the run's age at the claim's start, which is a small number.
func (cl *Claim) codeRun(c *codec.Coder) {
	sec := int64(cl.RunFromSec)
	if codec.Near(c, &sec, cl.FromMs/1000); c.Decoding() {
		cl.RunFromSec = uint32(sec)
	}
}

// mayCoverRun reports whether the scorer reads a claim's RunFromSec.
func (cl *Claim) mayCoverRun() bool { return cl.Uploaded > 0 && cl.Ends() }

func (in *Inputs) codeRuns(c *codec.Coder) {
	for i := range in.Claims {
		if claim := &in.Claims[i]; claim.mayCoverRun() {
			claim.codeRun(c)
		}
	}
}
