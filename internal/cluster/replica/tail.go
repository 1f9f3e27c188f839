package replica

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// These bound a node's tail, for all its groups together.
const (
	// idleTailBytesMax lets a backup that begins, or comes from another node, find its place.
	idleTailBytesMax = 16 << 20
	// followedTailBytesMax applies for tailAgeMax after a backup has asked.
	followedTailBytesMax = 128 << 20
	// tailAgeMax is that of the log itself, since entries hold addresses.
	tailAgeMax = snapshotAgeMax
)

// tail keeps a node's latest committed entries in memory, for a continuous backup.
//
// A reader holds nothing back. The oldest entries go when the tail is full, whoever has read them.
// Each group's entries are consecutive, and follow its base.
type tail struct {
	groups map[fsm.Group]*groupTail
	// arrivals has one item for each entry, oldest first. It may also have those of entries that a snapshot has replaced.
	arrivals      []tailArrival
	bytes         int // of the arrivals
	followedUntil time.Duration
}

type groupTail struct {
	base    fsm.Stamp
	entries []Entry
}

type tailArrival struct {
	group *groupTail
	at    time.Duration
}

// Entry is a committed entry. Those that Raft makes for itself have no commands, and the times of the one before.
type Entry struct {
	fsm.Stamp
	Causal   CausalTime
	commands packed
}

// NewEntry returns an entry with copies of the commands.
func NewEntry(at fsm.Stamp, causal CausalTime, commands ...[]byte) Entry {
	entry := Entry{Stamp: at, Causal: causal}
	for _, command := range commands {
		entry.commands = entry.commands.add(command)
	}
	return entry
}

// Commands yields them in the order in which they are applied.
func (e *Entry) Commands() iter.Seq[[]byte] { return e.commands.items() }

// Bytes is about what the entry takes in memory.
func (e *Entry) Bytes() int { return len(e.commands) + 64 }

// add takes the entry that follows previous.
func (t *tail) add(group fsm.Group, previous fsm.Stamp, entry Entry, now time.Duration) {
	if t.groups == nil {
		t.groups = map[fsm.Group]*groupTail{}
	}
	g := t.groups[group]
	if g == nil || g.last() != previous {
		g = &groupTail{base: previous}
		t.groups[group] = g
	}
	g.entries, t.arrivals, t.bytes = append(g.entries, entry), append(t.arrivals, tailArrival{g, now}), t.bytes+entry.Bytes()
	bytesMax := idleTailBytesMax
	if now < t.followedUntil {
		bytesMax = followedTailBytesMax
	}
	for len(t.arrivals) > 0 && (t.bytes > bytesMax || now-t.arrivals[0].at > tailAgeMax) {
		oldest := t.arrivals[0].group
		t.bytes -= oldest.entries[0].Bytes()
		oldest.base, oldest.entries[0] = oldest.entries[0].Stamp, Entry{}
		oldest.entries, t.arrivals = oldest.entries[1:], t.arrivals[1:]
	}
}

func (g *groupTail) last() fsm.Stamp { return g.stampAfter(len(g.entries)) }

// stampAfter returns the group's stamp after so many of the entries.
func (g *groupTail) stampAfter(entries int) fsm.Stamp {
	if entries == 0 {
		return g.base
	}
	return g.entries[entries-1].Stamp
}

// Finding says what a node has of a group's log.
type Finding uint8

// The findings. Of the last three, each says more than the one before.
const (
	// NotHeld means that no replica was there to ask.
	NotHeld Finding = iota
	// Continued means that the excerpt has all that the replica has committed since.
	Continued
	// Dropped means that the next entry has left the tail.
	Dropped
	// Behind means that the replica has not reached the reader's entry.
	Behind
	// Forked means that the replica has another entry in that place, as after a vouch for a restored disk.
	Forked
)

// Excerpt is a group's committed entries after a given one.
type Excerpt struct {
	Group   fsm.Group
	Finding Finding
	// Confirmed is true if the replica had everything that was acknowledged before the request.
	Confirmed bool
	// After is the entry that Entries follow. Unless Continued, it is the replica's last.
	After   fsm.Stamp
	Entries []Entry
	// Reached is the time of the replica's last entry.
	Reached CausalTime
}

// Last returns the stamp at which the excerpt ends.
func (x *Excerpt) Last() fsm.Stamp { return (&groupTail{x.After, x.Entries}).last() }

// Code implements codec.Value. Continuous backups store this form. Decoded commands point into the source.
func (x *Excerpt) Code(c *codec.Coder) {
	codec.Version(c, "excerpt", 1)
	codec.Uint(c, &x.Group)
	codec.Uint(c, &x.Finding)
	codec.Bool(c, &x.Confirmed)
	codec.Uint(c, &x.After.Index)
	codec.Int(c, &x.After.AtMs)
	x.Reached.Code(c)
	previous, causal := x.After, x.Reached
	codec.SliceOf(c, &x.Entries, func(c *codec.Coder, e *Entry) {
		laterMs, step := e.AtMs-previous.AtMs, e.Causal-causal
		codec.Int(c, &laterMs)
		step.Code(c)
		causal += step
		codec.Borrowed(c, (*[]byte)(&e.commands))
		if previous = (fsm.Stamp{AtMs: previous.AtMs + laterMs, Index: previous.Index + 1}); c.Decoding() {
			e.Stamp, e.Causal = previous, causal
		}
	})
}

// KeepTail says that a backup follows the cluster, and returns the time with which this node would stamp an entry.
func (h *Host) KeepTail() (nowMs int64) {
	h.tail.followedUntil = h.awake + tailAgeMax
	nowMs, _ = h.trustedClock()
	return nowMs
}

// ReadTail returns what this node's replica has committed after an entry. A caller that has passed a Barrier sets Confirmed.
func (h *Host) ReadTail(group fsm.Group, after fsm.Stamp) Excerpt {
	g := h.groupByName[group]
	if g == nil || g.replica == nil || g.replica.trust() < BelowFloor {
		return Excerpt{Group: group}
	}
	if h.layout.SplitOf(group) > 0 {
		after = cmp.Or(after, ChildStart()) // the reader has not heard of it yet
	}
	last, kept := g.replica.handedStamp(), h.keptOf(g.replica)
	skipped := int(after.Index - kept.base.Index)
	x := Excerpt{Group: group, After: last, Reached: g.replica.handed.Causal}
	switch {
	case after.Index < kept.base.Index:
		x.Finding = Dropped
	case after.Index > last.Index:
		x.Finding = Behind
	case kept.stampAfter(skipped) != after && after != ChildStart():
		x.Finding = Forked
	default:
		x.Finding, x.After, x.Entries = Continued, after, slices.Clone(kept.entries[skipped:])
	}
	return x
}

func (r *replica) handedStamp() fsm.Stamp {
	return fsm.Stamp{AtMs: r.handed.AtMs, Index: r.handed.Index}
}
