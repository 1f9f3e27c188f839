package proof

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Chain is the short path of a Record. It counts the usual announce straight from the record's bytes, and gives the very
// bytes and receipt that Decode, Observe and Append would. TestAChainEqualsItsRecord checks that.
//
// The usual announce has no event, and echoes the last reply. All the record's facts are links of one chain of
// tracker ids, from one endpoint, URL and peer id, and each implies those before it. By the axiom Echo the announce
// then follows them all, and its total is its own counter on top of the earlier runs.
// So its Outcome is Newest, has the counter's rise, and has nothing pending.
//
// Only a measured client with one counter may have earlier runs here.
//
// A Chain is working memory, and serves one announce after another.
type Chain struct {
	// Before and After are the record's Latest.
	Before, After Reading
	// ReadAfterMs is the Outcome's.
	ReadAfterMs int64

	name          [nameBytes]byte
	line          int64
	home, url     uint16
	id            uint32 // only Transmission's facts have one
	echoedMs      int64
	stampMs       int64
	nowMs, waitMs int64
	// zero is the total at which the present run began, and runUp the record's.
	zero  Pair
	runUp int64
	runs  chainRuns
	// links are the facts, newest first. The first is left free for the announce's.
	links [1 + factsMax]link
	count int
	// Of the bytes in stored, the name and the flags before headAt never change, and nor does the hearing. The facts do only with the reading.
	headAt, endsAt, hearingAt, runsAt, end uint
	stored, work                           codec.Page
}

// link is the fields in which a Chain's facts differ.
type link struct {
	atMs, echoMs   int64
	counter, total Pair
	left           int64
	flags          byte
}

func (l *link) zero() Pair { return Pair{l.total.Up - l.counter.Up, l.total.Down - l.counter.Down} }

// chainedMax keeps every number and every distance within a codec.Page.
const chainedMax = codec.PageIntMax >> (mintedBits + 1)

// Admits reports whether a is the usual announce of the encoded record. If so, c has counted it.
func (c *Chain) Admits(record []byte, a *model.Announce, nowMs int64, policy *model.Policy) bool {
	routine := a.Event == model.EventNone && a.Seq == 0 && a.Ticket.Empty() && a.TrackerID.Chain == 0 && !a.CountOnly && !a.OldPasskey && !a.Unread
	habit, waitMs := habitOf(&a.PeerID)
	if !routine || a.Echo.Empty() || uint64(a.Uploaded|a.Downloaded|a.Left|(nowMs-1)) >= chainedMax {
		return false
	}
	flags := byte(flagEchoed)
	if c.id = 0; habit == tiered {
		if c.id = hashID(&a.PeerID); drawsIDs(&a.PeerID) && a.Uploaded|a.Downloaded == 0 {
			flags |= flagUnstopped
		}
	}
	if habit == tiered && a.Corrupt > 0 || !c.read(record, habit) {
		return false
	}
	echoMs := c.readEcho(&a.Echo)
	followsAll := echoMs > c.echoedMs && echoMs >= max(c.Before.ChangedAtMs, c.links[1].atMs) && echoMs <= max(nowMs, c.stampMs)
	rose := a.Uploaded >= c.Before.Uploaded && a.Downloaded >= c.Before.Downloaded
	if !followsAll || !rose || HashEndpoint(a.Addr) != c.home || hashURL(a.URL) != c.url {
		return false
	}
	c.nowMs, c.waitMs, c.echoedMs, c.stampMs = nowMs, waitMs, echoMs, max(nowMs, c.stampMs+1, echoMs+1)
	c.links[0] = link{c.stampMs, echoMs, Pair{a.Uploaded, a.Downloaded}, Pair{c.zero.Up + a.Uploaded, c.zero.Down + a.Downloaded}, a.Left, flags}
	c.ReadAfterMs, c.After = min(echoMs, nowMs), Reading{Uploaded: a.Uploaded, Downloaded: a.Downloaded, Left: a.Left, ChangedAtMs: c.Before.ChangedAtMs}
	if c.After != c.Before {
		c.After.ChangedAtMs = nowMs
	}
	if !c.Rise().none() {
		c.runUp = c.zero.Up
	}
	return c.runs.follow(c, a, habit, policy)
}

// Rise returns the bytes that the announce adds.
func (c *Chain) Rise() Pair {
	return Pair{c.After.Uploaded - c.Before.Uploaded, c.After.Downloaded - c.Before.Downloaded}
}

// kept is Record.accept and Record.forget. Each link implies all older ones.
func (c *Chain) kept() []link {
	if c.Rise().none() {
		return c.links[1 : 1+c.count]
	}
	links := c.links[:1+c.count]
	for i := range links {
		if links[i].atMs <= c.nowMs-c.waitMs {
			links = links[:i+1]
			break
		}
	}
	if len(links) > factsMax {
		links[1] = links[0]
		return links[1:]
	}
	return links
}
