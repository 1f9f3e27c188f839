package count

import (
	"encoding/binary"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Chain is a client's running totals over all of its runs, from feature level 3.
//
// Each of its lines (line.go) knows a lower bound of those, so only a rise of their highest counts. That
// needs no grace and no memory of announces, and the tracker ids outlast a restore.
//
// The counter reads every announce as well. It decides for one that echoes no id of the chain, less what the
// lines have counted ahead of it. Where it finds more in an announce of a line that has fallen behind, the
// reply offers that. Nobody hears the reply to a copy or a straggler, so an offer that comes back counts.
type Chain struct {
	name uint32 // zero if there is none yet
	// mark is what has been counted, and byCounter is where the counter would have it.
	mark, byCounter amounts
	roseAtMs        int64 // of the mark, or of the stopped that has reached it
	// echoedAtMs is the time of the newest tracker id that has come back.
	echoedAtMs int64
	// stopped says that a stopped has reached the mark.
	stopped bool
	// final is then its counters.
	final amounts
	// renewed says that the client has shown that it takes more ids than its first.
	renewed bool
	// branched says that a line may have counters of its own: it has begun at a second endpoint, or is a further tier's.
	branched bool
	// heads has one for each of a Transmission's lines, newest first. For aria2 it has the totals of the last
	// announce with an id, for libtorrent one for each backup URL, and for rTorrent one for each start that
	// may have overtaken a stopped. It is never changed in place.
	heads []head
	lines
}

// Chain returns r's.
func (r *Record) Chain() Chain { return r.chain }

// Share gives r the chain that its client has under other peer ids.
func (r *Record) Share(chain Chain) { r.chain = chain }

// Or returns the one of two records' chains that the client which echoes t has come further with.
func (c Chain) Or(other Chain, t *model.TrackerID) Chain {
	switch {
	case c.name == other.name:
		if other.mark.over(c.mark) != (amounts{}) {
			return other
		}
	case c.name == 0 || other.knows(t):
		return other
	}
	return c
}

// Recover is for a chain that lies in several records, of which the newest may have left their swarm.
// Unless the shard has lost its past since, what t holds has been counted.
func (c *Chain) Recover(t *model.TrackerID) {
	if c.knows(t) && !t.Offered {
		c.mark = c.mark.higher(totalsOf(t))
	}
}

// Gains reports whether a, a Transmission's first announce under a peer id, passes the mark.
func (c *Chain) Gains(a *model.Announce, nowMs int64, policy *model.Policy) bool {
	p := passage{report: new(newReport(a, nowMs)), before: *c, url: a.URL, refused: a.CountOnly}
	p.graceMs, p.drawsIDs = policy.GraceMs(), drawsIDs(&a.PeerID)
	var totals amounts
	if c.knows(&a.TrackerID) {
		p.echoed = &a.TrackerID
		totals = totalsOf(new(extend(p.echoed, p.report, true)))
	}
	if p.echoes() {
		at := new(*c).place(&p, totals)
		c.placeAfterNewcomer(&p, &at, totals)
		totals = at.totals
	}
	return totals.over(c.mark) != amounts{}
}

func (c *Chain) knows(t *model.TrackerID) bool { return c.name != 0 && t.Chain == c.name }

// isLastHeard reports whether t, which x echoes, is from the last reply that its client has heard.
// It may not be if the client keeps its first id, or has come back to a URL that it left.
func (c *Chain) isLastHeard(t *model.TrackerID, x *report) bool {
	return c.knows(t) && t.AtMs >= c.echoedAtMs && (t.Renewed || x.knownToReset)
}

// nameOf draws a name. Totals of another origin must not fit it, also those from before a restore.
func nameOf(a *model.Announce, nowMs int64) uint32 {
	h := model.Mix(model.Mix(uint64(nowMs)+model.Mix(uint64(a.Member))) + binary.LittleEndian.Uint64(a.InfoHash[:]))
	return max(1, uint32(model.Mix(h+uint64(keyOf(0, &a.PeerID)))>>(64-keyBits)))
}

// takeCounted notes a rise that the counter has found, and returns where that would leave the mark.
func (c *Chain) takeCounted(rise amounts) amounts {
	c.byCounter = c.byCounter.plus(rise)
	return c.mark.plus(rise).lower(c.byCounter).higher(c.mark)
}

// reach moves the mark, and returns its rise.
func (c *Chain) reach(totals amounts, nowMs int64) (rise amounts) {
	if rise = totals.over(c.mark); rise != (amounts{}) {
		c.mark, c.roseAtMs, c.stopped = c.mark.higher(totals), nowMs, false
	}
	return rise
}

// Greet returns the tracker id for the announce with which r has begun.
func (r *Record) Greet(a *model.Announce, nowMs int64, policy *model.Policy) model.TrackerID {
	x := newReport(a, nowMs)
	x.graceMs = policy.GraceMs()
	r.chain.noteNewcomer(&x, a)
	return r.followChain(&x, a, &reading{age: Newest}, false, false)
}
