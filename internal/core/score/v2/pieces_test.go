package v2

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// provedCrowd is a storm whose members have all sent a piece of some other torrent. Each of ten accounts without
// the data reports one copy down and two up, which is within the spread of the honest claims.
type provedCrowd struct {
	members int
	// servesAt is the window in which the honest members send a piece of this torrent, to host 7.
	servesAt int64
	revoked  bool
}

const datalessAccounts = 10

// play returns the copies that those accounts are paid, and the share of the honest bytes.
func (c provedCrowd) play(t *testing.T) (dataless, honest float64) {
	const size = 1 << 30
	h, record := &history{size: size, claims: crowd(c.members, 0, 1).Claims}, &evidence.Storm{StartMs: firstMs, Toured: true}
	for i := range h.claims {
		h.reports = append(h.reports, evidence.Observation{
			Session: 1, Host: 7, Member: h.claims[i].Member, Period: during(c.servesAt, c.servesAt), Received: 1 << 14, Verified: 1 << 14, TakeBytes: size, Tour: true,
		})
	}
	for n := range model.MemberID(datalessAccounts) {
		claim := h.claims[0]
		claim.Member, claim.Uploaded = model.MemberID(c.members)+1+n, 2*size
		h.claims = append(h.claims, claim)
	}
	for i := range h.claims {
		record.Members = append(record.Members, h.claims[i].Member)
	}
	var result evidence.Result
	for n := range int64(closedAgeMax) {
		in := h.inputs(n, result.ScorerState)
		if in.Audited = true; n == 0 {
			in.Storm = record
		} else if c.revoked {
			in.Policy.RevokedHosts = []model.HostID{7}
		}
		for _, member := range Members(in) {
			in.Priors = append(in.Priors, evidence.Prior{Member: member, EverVerified: true})
		}
		result = mustScore(t, in)
		for i := range result.Findings {
			if f := &result.Findings[i]; f.Member > model.MemberID(c.members) {
				dataless += float64(f.Backed+f.Released) / size
			} else {
				honest += float64(f.Backed+f.Released) / float64(c.members*size)
			}
		}
	}
	return dataless, honest
}

func TestOneEarlierPieceLetsADatalessAccountGainInAStorm(t *testing.T) {
	for _, c := range []struct {
		provedCrowd
		honestMin, honestMax float64
	}{
		{provedCrowd{members: 200, servesAt: closedAgeMax}, 0.4, 0.6},
		{provedCrowd{members: 200}, 0.98, 1},
		{provedCrowd{members: 400}, 0.98, 1},
		{provedCrowd{members: 200, servesAt: 40}, 0.98, 1},
		{provedCrowd{members: 200, servesAt: 40, revoked: true}, 0.4, 0.6},
	} {
		if dataless, honest := c.play(t); dataless > datalessAccounts+0.001 || honest < c.honestMin || honest > c.honestMax+1e-9 {
			t.Errorf("%+v: they are paid %.1f copies for %d, and the others %.1f%%", c, dataless, datalessAccounts, 100*honest)
		}
	}
}
