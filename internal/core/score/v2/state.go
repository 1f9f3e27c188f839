package v2

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/downloads"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/lots"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/storm"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/witness"
)

// state is what one swarm's window hands to the next.
type state struct {
	open   period
	closed []period // oldest first
	// funds is the backing that was entered, with its slack, less what was paid from it. It is
	// below zero only by downloads that are foreseen.
	funds int64
	// reserve is the part of funds that is slack which fully paid periods did not need.
	reserve   int64
	history   balance.History
	downloads downloads.State
	witnesses witness.State
	// unclaimed is what witnesses received, and its senders have not reported yet.
	unclaimed []unclaimed
	// level3 is set once the swarm is scored by that level's rules, which the stock belongs to.
	level3 bool
	stock  stock

	// level4 is set once the rest is kept.
	level4      bool
	downloading downloading
	early       earlySeeders
	paidGaps    []paidGap
	// freeCopies is empty below level 6.
	freeCopies freeCopies
	// recorded is set once the swarm's record of free downloads has taken those over, at level 7.
	recorded bool
}

func (s *state) Code(c *codec.Coder) {
	level := model.Level2
	switch {
	case s.recorded:
		level = model.Level(model.ProofRecords)
	case s.level4:
		level = model.Level4
	case s.level3:
		level = model.Level3
	}
	version := codec.VersionUpTo(c, "a swarm's scorer state", uint8(level), uint8(model.ProofRecords))
	c.SetLevel(version)
	s.level3, s.level4, s.recorded = c.AtLevel(3), c.AtLevel(4), c.AtLevel(7)
	s.open.Code(c)
	codec.Slice(c, &s.closed)
	codec.Int(c, &s.funds)
	codec.Int(c, &s.reserve)
	codec.Slice(c, (*[]balance.Bucket)(&s.history))
	s.downloads.Code(c)
	s.witnesses.Code(c)
	codec.Slice(c, &s.unclaimed)
	if s.level3 {
		s.stock.Code(c)
	}
	if s.level4 {
		s.codeSections(c)
	}
}

func decodeState(in *evidence.Inputs) (*state, error) { return new(Scorer).decodeState(in) }

// decodeState returns one that lasts until the next call. Nothing that a window returns points into it.
func (k *Scorer) decodeState(in *evidence.Inputs) (*state, error) {
	k.pool.Reset()
	switch k.state = (state{}); {
	case len(in.ScorerState) == 0:
		return &k.state, nil
	case isOfVersion1(in.ScorerState):
		return stateFromV1(in)
	}
	k.coder = codec.Decoder(in.ScorerState)
	k.coder.UsePool(&k.pool)
	k.state.Code(&k.coder)
	return &k.state, k.coder.Finish()
}

type unclaimed struct {
	bymember.Key
	witness.Bytes
	atMs int64
}

func (u *unclaimed) Code(c *codec.Coder) {
	u.Member.Code(c)
	u.Bytes.Code(c)
	codec.Int(c, &u.atMs)
}

// period is an accounting period: the claims that arrived during some windows, and what backs them.
type period struct {
	model.Period
	accounts []account
	// received is the downloads that back these claims. The open period's starts below zero
	// when the one before borrowed from it.
	received int64
	// late is the downloads that were reported after a claim's reach was taken.
	late int64
	// timing and excuse are as in balance.Gap.
	timing, excuse int64
	// sources names, below level 3, the downloaders whose part in received is in doubt.
	sources []source
	// lots is, from that level, all of received. The open period's has only what it has paid from.
	lots lots.List
	// leechers lists, in rising order, those who were downloading during a closed period.
	leechers []model.MemberID
	// reachesMs is the earliest time at which its claims may have been sent.
	reachesMs int64
	// revisitAtMs is when a closed period is next scored.
	revisitAtMs int64
	// storm is set if the swarm had fixed neighbours.
	storm *storm.State
	// auditable is set from level 3 once witnesses could have asked its members for pieces. Their outage then releases nothing.
	auditable bool
	// dueMs is, from level 3, the shortest time for which one of its windows waited for downloads.
	dueMs int64
	// overdue is the late downloads that it has yet to pay out.
	overdue overdue
	// unheard is what leechers that have long been silent may have taken. It explains held bytes, and excuses no gap.
	unheard int64
	// rivalry and pieces are level 4's.
	rivalry rivalry
	// pieces is set for a storm that began at level 4.
	pieces *pieces
	// endedMs is, from level 5, the latest time at which its claims may have been sent, or zero.
	endedMs int64

	hasPardon bool       // as of this window
	arriving  []lots.Lot // the window's late downloads, until they are added to lots
	pooledSum float64    // caches pooled in a closed period, since every late download asks
}

// Code hides the Period's, which would leave the rest out.
func (p *period) Code(c *codec.Coder) {
	p.Period.Code(c)
	codec.Slice(c, &p.accounts)
	for _, bytes := range []*int64{&p.received, &p.late, &p.timing, &p.excuse} {
		codec.Int(c, bytes)
	}
	codec.Slice(c, &p.sources)
	codec.Near(c, &p.reachesMs, p.FromMs)
	codec.Near(c, &p.revisitAtMs, p.ToMs)
	codec.Optional(c, &p.storm)
	if c.AtLevel(3) {
		p.lots.Code(c)
		codec.Slice(c, &p.leechers)
		codec.Bool(c, &p.auditable)
		codec.Int(c, &p.dueMs)
		p.overdue.Code(c)
		codec.Int(c, &p.unheard)
	}
	if c.AtLevel(4) {
		p.codeSections(c)
	}
}

// dueWithin returns how long after its end a download can have come unforeseen, given how long windows wait today.
func (p *period) dueWithin(todayMs int64) int64 { return min(cmp.Or(p.dueMs, todayMs), todayMs) }

// drawn sums what downloads have backed.
func (p *period) drawn() (sum int64) {
	for i := range p.accounts {
		sum = model.Add(sum, p.accounts[i].drawn)
	}
	return sum
}

// pooled sums the claims that downloads must back.
func (p *period) pooled() (sum float64) {
	for i := range p.accounts {
		sum += float64(p.accounts[i].pooled())
	}
	return sum
}

// reached is pooled, as far as downloads reach each claim.
func (p *period) reached() (sum float64) {
	for i := range p.accounts {
		sum += p.accounts[i].reached(p)
	}
	return sum
}

// short returns what a closed period lacks.
func (p *period) short() float64 {
	if p.pooledSum == 0 {
		p.pooledSum = p.pooled()
	}
	return max(0, p.pooledSum-float64(p.received))
}

func (p *period) holds() bool {
	return slices.ContainsFunc(p.accounts, func(a account) bool { return a.paid < a.claimed })
}

// holdsUnlikely reports whether it holds bytes that are not even believed.
func (p *period) holdsUnlikely() bool {
	return slices.ContainsFunc(p.accounts, func(a account) bool { return a.excused < a.claimed-a.paid })
}

// absorb merges the period after p into it.
func (p *period) absorb(next *period) {
	p.sources, p.lots = mergeSources(p, next), lots.Sum(p.lots, next.lots)
	p.leechers, p.auditable = bymember.Sorted(append(p.leechers, next.leechers...)), p.auditable || next.auditable
	p.ToMs, p.revisitAtMs, p.timing = next.ToMs, min(p.revisitAtMs, next.revisitAtMs), max(p.timing, next.timing)
	p.received, p.late, p.excuse = model.Add(p.received, next.received), model.Add(p.late, next.late), model.Add(p.excuse, next.excuse)
	p.dueMs, p.pooledSum = p.dueWithin(cmp.Or(next.dueMs, p.dueMs)), 0
	p.overdue.add(next.overdue)
	p.endedMs = max(p.endedMs, next.endedMs)
	p.unheard = model.Add(p.unheard, next.unheard)
	p.rivalry.absorb(next.rivalry)
	p.accounts = bymember.Insert(p.accounts, next.members(nil))
	for i := range next.accounts {
		a, later := bymember.Find(p.accounts, next.accounts[i].Member), &next.accounts[i]
		// A pardon that covers the later claims must be noted again unless both accounts have.
		if a.claimed == 0 || a.forgivenMs >= next.FromMs {
			a.forgivenMs = later.forgivenMs
		}
		a.absorb(later)
	}
}

// members appends those with an account.
func (p *period) members(dst []model.MemberID) []model.MemberID {
	for i := range p.accounts {
		dst = append(dst, p.accounts[i].Member)
	}
	return dst
}

// account is one member's claims in one period.
type account struct {
	bymember.Key
	claimed, weighted, activeMs int64
	// witnessed is the part of claimed that witnesses account for, and reach how much of
	// the rest the others can have received at the time.
	witnessed witness.Bytes
	reach     int64
	// paid is all that was backed, and drawn the part of it that downloads back.
	paid, drawn int64
	// heldSinceMs is the start of the first window whose claims may still be unpaid.
	heldSinceMs int64
	// prepaid is what a pardon has paid, which must not be released again.
	prepaid int64
	// forgivenMs is the Prior.ForgivenMs of the last pardon that prepaid accounts for, or zero.
	forgivenMs int64
	// excused, explained and sent are what the member's record has had from this account.
	excused, explained int64
	sent               evidence.Likelihoods
	// observed is empty once the period has closed.
	observed witness.Sums
	// overbooked is set when the member also booked downloads that it cannot have made.
	overbooked bool
	// linked is set once its partners were sent.
	linked bool
	// repeat is set when an earlier period had a gap with this member in it.
	repeat bool
	// joined is set in the period in which a downloader first uploads.
	joined bool
	// firstSeeder is set for the only member who had the data when the swarm began.
	firstSeeder bool

	// The rest is level 3's.

	// firstMs is the start of the window of its first claim.
	firstMs int64
	// held adds up to claimed, less paid and prepaid.
	held []heldClaim
	// exchanged is the part of drawn that was taken from its own lots: see exchange.
	exchanged int64
	// unrecorded is set if a claim spans a time whose downloads the shard may never have been told.
	unrecorded bool
	// unserved is set if no tracker served then, so that no new leecher was given peers.
	unserved bool
	// besideRefusal is set, from level 5, if a claim spans a time in which only one other member's peers were refused.
	besideRefusal bool
	// pieceless is what it claims to have sent while it announced that it had no piece.
	pieceless int64
	// lateFromMs is the start of its earliest claim that took longer than a window waits, or zero.
	lateFromMs int64
	// faker is set if its member's record was a faker's at its last claim.
	faker bool

	// escrow is, from level 4, the part of drawn that is not paid until its rivals have been heard.
	escrow int64
	// toItself is, from level 6, what only another client of its own member can have received.
	toItself int64
	// excusedParts is, from that level, what the member's record has had of them.
	excusedParts evidence.ExcusedParts
	// lacked is the most that the other leechers lacked while it claimed more than they were seen to take.
	lacked int64
}

func (a *account) Code(c *codec.Coder) {
	a.Member.Code(c)
	codec.Int(c, &a.claimed)
	for _, bytes := range []*int64{&a.weighted, &a.reach, &a.paid} {
		codec.Near(c, bytes, a.claimed)
	}
	codec.Near(c, &a.drawn, a.paid)
	for _, amount := range []*int64{&a.activeMs, &a.prepaid, &a.forgivenMs, &a.excused, &a.explained} {
		codec.Int(c, amount)
	}
	if !a.allPaid() {
		codec.Int(c, &a.heldSinceMs)
	}
	a.witnessed.Code(c)
	a.sent.Code(c)
	codec.Slice(c, (*[]witness.Sum)(&a.observed))
	codec.Flags(c, &a.overbooked, &a.linked, &a.repeat, &a.joined, &a.firstSeeder)
	if c.AtLevel(3) {
		codec.Int(c, &a.firstMs)
		codec.Slice(c, &a.held)
		codec.Int(c, &a.exchanged)
		codec.Flags(c, &a.unrecorded, &a.faker, &a.unserved, &a.besideRefusal)
		codec.Int(c, &a.pieceless)
		codec.Int(c, &a.lateFromMs)
	}
	if c.AtLevel(4) {
		codec.Int(c, &a.escrow)
	}
}

// pardoned reports whether the member's record was reset, so that this account sends no more evidence.
func (a *account) pardoned() bool { return a.forgivenMs != 0 }

// pooled returns the part of the claim that downloads must back. A session that nobody assigned
// accounts only for what no download reaches, or its word could pass a member's backing to another. So does a take that
// was never reported, or it would hold bytes that a download backs.
func (a *account) pooled() int64 {
	rest := max(0, a.claimed-model.Add(a.witnessed.Verified, a.witnessed.Unverified))
	return max(min(rest, a.reach), max(0, rest-a.toItself)-a.witnessed.Explaining())
}

func (a *account) reached(p *period) float64 {
	return min(float64(a.pooled()), float64(a.reach)+float64(p.late))
}

func (a *account) amounts() [15]*int64 {
	return [...]*int64{
		&a.claimed, &a.weighted, &a.activeMs, &a.reach, &a.paid, &a.drawn, &a.prepaid, &a.excused, &a.explained, &a.exchanged, &a.escrow,
		&a.toItself, &a.excusedParts.Sure, &a.excusedParts.Unreceived, &a.lacked,
	}
}

// allPaid reports whether the member's record holds nothing of this account.
func (a *account) allPaid() bool { return a.claimed-a.paid <= a.prepaid }

func (a *account) absorb(next *account) {
	if a.allPaid() {
		a.heldSinceMs = next.heldSinceMs
	}
	if a.claimed == 0 {
		a.firstMs = next.firstMs
	}
	a.hold(next.held...)
	a.faker = next.faker
	a.repeat = next.repeat && (a.repeat || a.claimed == 0)
	for i, amount := range a.amounts() {
		*amount = model.Add(*amount, *next.amounts()[i])
	}
	a.witnessed.Take(&next.witnessed, next.claimed)
	a.sent, a.pieceless = a.sent.Plus(next.sent), model.Add(a.pieceless, next.pieceless)
	a.overbooked, a.linked = a.overbooked || next.overbooked, a.linked || next.linked
	a.firstSeeder, a.unrecorded = a.firstSeeder || next.firstSeeder, a.unrecorded || next.unrecorded
	a.unserved, a.besideRefusal = a.unserved || next.unserved, a.besideRefusal || next.besideRefusal
}
