// Package count turns a peer's cumulative counters into bytes counted exactly
// once, whatever is retried, replayed or reordered on the way.
//
// A run is the span over which a client's counters grow from zero. Within a run only
// a rise of the high-water marks counts, so repeats are harmless. The hard parts are
// to tell when a new run began, and whether one peer id hides two clients:
//
//   - With seq the announces are put back in order (numbered.go).
//   - From feature level 3 each reply has a tracker id, which most clients echo. It shows what an announce
//     follows, and holds the client's running totals (chain.go, line.go and, for Transmission, placement.go).
//   - For the rest, a history of the distinct announces tells a replay from a new
//     announce, exactly (history.go), and a counter follows the runs (counter.go).
//   - When one peer id speaks from two endpoints, the announces are read both as one
//     client's and as several, and the lower total counts (split.go).
//
// The last two rest on one assumption, that a request first arrives within a grace of being sent.
// Copies of it may come at any time. Counting too much invents guilt, so a history
// that can be read two ways counts the lower, unless the higher is what a stock client
// sends when nothing is lost or delayed.
//
// At rest a Record is a string of bytes (encoding.go). Package v1 is the counter of
// feature level 1.
//
// # With seq
//
// A number seen before is a duplicate. Announces are read in order of number, and again when a
// missing one arrives. Lower counters open a run if the announce has a starting event, or follows a
// stopped or a missing number. From feature level 3 the base is the lowest number, whenever it arrives.
//
// # Without seq or a tracker id
//
// A start is a started, paused or stopped with nothing uploaded, since clients resume with all
// three. A run opens in one of two ways:
//
//   - A start comes under a key that the peer has never used.
//   - A start is followed by an announce that was never seen and cannot belong to the old run: it
//     is lower, or that run has stopped.
//
// From feature level 3 a started with other counters than the stopped before it opens a run too.
// So do lower counters after a restore, since the shard may have missed the start.
//
// An announce that could be an overtaken request of the old run is held back for the grace, and the
// next one makes up for it. A start that the run has outgrown was probably a replay, so only
// lower counters confirm it. The same holds for a client that has resumed with its totals.
//
// Until an unknown client has reset its counters once, it may be one that keeps them. So if its first run has
// shown a loss or a delay, a possible straggler opens no run, and a download that adds up goes on.
//
// # Clients' habits
//
//   - A client with one key for each address or URL has one counter.
//   - Where downloaded is what is on the disk, as in WebTorrent and rqbit, a resume resets only
//     uploaded.
//   - A new peer id with the old key and totals, as in Transmission's recheck, carries the old
//     run's last bytes. Other clients must keep their address and port too. If several runs
//     are open, such a stopped counts the least that it can add to any (succession.go).
//   - Transmission counts for each tier of its URLs, and those can fall out of step (tiers.go).
//   - One peer id at several addresses is read as one client and as up to four. The lower total
//     counts, until two have overlapped for a grace and one client is impossible.
package count

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	v1 "github.com/lanternhold/lanternhold/internal/core/frozen/count/v1"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Record is what counting remembers of one peer.
type Record struct {
	counter counter // reads all announces as one client's
	history history
	corrupt int64 // the run's mark
	// rounds counts, up to roundsEstablished, the announces that came about an interval after another.
	rounds int64
	// midRun says that the first announce already had bytes.
	midRun bool
	seq    uint64 // the highest so far
	gaps   *sequence.Gaps
	split  *split
	// ports are those that repeated announces have displaced since the last rise, oldest first.
	ports []uint16
	// origin holds the hashed endpoints that the marks came from, if lower counters have displaced those.
	origin []uint32
	// covered bounds the stragglers whose bytes another peer's record may have counted.
	covered span

	// The rest is kept from feature level 3.
	// leftOver is how much more the peer has said that it lacks than its counter knows.
	leftOver int64
	repeats  int64 // see noteRepeat
	// heldBack says that the last entry of the history has counted nothing, though it was new.
	heldBack bool
	tiers    tiers
	chain    Chain
	fetching fetching
}

// Summary is where a peer's counters stand.
type Summary struct {
	marks             amounts
	left, changedAtMs int64
	repeating         bool
	fetching          fetching
}

// Summary returns where r's counters stand.
func (r *Record) Summary() Summary {
	return Summary{r.counter.marks, r.left(), r.counter.changedAtMs, r.counter.is(repeating), r.fetching}
}

// Marks returns the highest counters of the current run.
func (s Summary) Marks() (uploaded, downloaded int64) { return s.marks.up, s.marks.down }

// Downloaded returns the second of the Marks.
func (s Summary) Downloaded() int64 { return s.marks.down }

// ChangedAtMs returns when the counters last rose, stopped or restarted.
func (s Summary) ChangedAtMs() int64 { return s.changedAtMs }

// Repeating reports whether the peer's last current announce was a repeat, and so perhaps a copy.
func (s Summary) Repeating() bool { return s.repeating }

// Left returns what the peer last said that it lacks.
func (s Summary) Left() int64 { return s.left }

// Stopped reports whether the current run has sent its stopped.
func (r *Record) Stopped() bool { return r.counter.is(stopped) }

// WithoutEndpoints returns an encoded Record less what it knows of where announces came from,
// and leaves bytes as they are. Of several clients the highest counters go on, so none counts again.
func WithoutEndpoints(bytes []byte) []byte {
	var r Record
	r.Decode(bytes)
	if r.split == nil && len(r.ports)+len(r.origin) == 0 {
		return bytes
	}
	for i := 0; r.split != nil && i < len(r.split.clients); i++ {
		r.counter.marks = r.counter.marks.higher(r.split.clients[i].marks)
	}
	r.split, r.ports, r.origin, r.history.bytes = nil, nil, nil, slices.Clone(r.history.bytes)
	return r.Encode()
}

// Forked reports whether r reads its peer's announces as several clients' too.
func (r *Record) Forked() bool { return r.split != nil }

// Age says where an announce stands among those of its peer.
type Age uint8

// The ages.
const (
	// Stale announces were overtaken, and say nothing of the peer's present.
	Stale Age = iota
	// Ambiguous ones may be replays, or the start of a run not yet confirmed.
	Ambiguous
	// Repeated ones match the marks: an idle peer, or a copy of the newest.
	Repeated
	// Newest ones were never seen before, and follow all that were.
	Newest
)

// Outcome is what one announce adds.
type Outcome struct {
	Uploaded   int64
	Downloaded int64
	Corrupt    int64
	Age        Age
	// AfterReset marks the first rise of a run whose beginning was inferred.
	AfterReset bool
	// Finished says, from feature level 3, that the peer lacks nothing any more, and has fetched some of it.
	Finished bool
	// TrackerID is for the reply.
	TrackerID model.TrackerID
	// AnsweredAtMs is the time of the last reply that the client has heard, or zero if that is not known.
	AnsweredAtMs int64
}

// Arrival is what the shard knows of an announce besides its content.
type Arrival struct {
	NowMs int64
	// SinceMs is the time since the peer's previous announce.
	SinceMs int64
	// HorizonAtMs is the time before which announces may be forgotten.
	HorizonAtMs int64
	// Endpoints are where the peer was last heard, one for each address family.
	Endpoints []netip.AddrPort
	Policy    *model.Policy
	// Rivals is set for a stopped that may end any of several peers' runs.
	Rivals *Rivals
	// OwnID says that the announce has the record's peer id.
	OwnID bool
	// Outage says that the shard has had one since the peer's previous announce, and Restored that it went on from a backup.
	Outage, Restored bool
}

// amounts is a pair of counters, or of their rises.
type amounts struct{ up, down int64 }

func (a amounts) volume() int64 { return model.Add(a.up, a.down) }

func (a amounts) plus(b amounts) amounts {
	return amounts{model.Add(a.up, b.up), model.Add(a.down, b.down)}
}

// over returns by how much each of a's amounts exceeds b's, if it does.
func (a amounts) over(b amounts) amounts { return amounts{max(0, a.up-b.up), max(0, a.down-b.down)} }

// covers reports whether a is at least b, in both.
func (a amounts) covers(b amounts) bool { return a.up >= b.up && a.down >= b.down }

func (a amounts) higher(b amounts) amounts { return amounts{max(a.up, b.up), max(a.down, b.down)} }

func (a amounts) lower(b amounts) amounts { return amounts{min(a.up, b.up), min(a.down, b.down)} }

// below reports whether a cannot follow marks in one run.
func (a amounts) below(marks amounts) bool { return sequence.Fell(a.up, a.down, marks.up, marks.down) }

// report is an announce as a counter reads it.
type report struct {
	amounts
	left  int64
	event model.Event
	key   uint32
	check uint32 // of a note (turns.go)
	// moved says that it comes from another address or port than the peer's last.
	moved bool
	// elsewhere is moved, or from a further address family.
	elsewhere bool
	// knownOnDisk says that its client is one whose downloaded is what it has on the disk.
	knownOnDisk bool
	// knownToReset says that its client is one that resumes from zero.
	knownToReset bool
	// addsUp says that its client is rTorrent, whose downloaded is just what left has fallen by in the run.
	addsUp bool
	// young says that the peer may have begun within the last grace.
	young bool
	// crossing says that a run has begun lately, so that requests of the one before may still come.
	crossing bool
	// level3 selects the rules of feature level 3.
	level3 bool
	recollection
	nowMs, graceMs int64
}

func newReport(a *model.Announce, nowMs int64) report {
	return report{
		amounts: amounts{a.Uploaded, a.Downloaded}, left: a.Left, event: a.Event,
		key: keyOf(v1.ShortKey(a.Key), &a.PeerID), nowMs: nowMs, knownOnDisk: reportsDisk(&a.PeerID), knownToReset: resets(&a.PeerID),
		addsUp: string(a.PeerID[:3]) == "-lt",
	}
}

// reportsDisk knows WebTorrent, WebTorrent Desktop and rqbit. Others show it by their starts.
func reportsDisk(id *model.PeerID) bool {
	client := string(id[:3])
	return client == "-WW" || client == "-WD" || client == "-rQ"
}

// resets knows libtorrent with qBittorrent and Deluge, Transmission, rTorrent and aria2.
func resets(id *model.PeerID) bool {
	switch string(id[:3]) {
	case "-LT", "-qB", "-DE", "-TR", "-lt", "A2-":
		return true
	}
	return false
}

// wanted is what the client lacked when its run began, if downloaded counts from
// there. It stays the same throughout a run, but for wasted bytes.
func (x *report) wanted() int64 { return model.Add(x.left, x.down) }

// keyBits leaves the top bit of a key's last byte clear, so that a varint can follow it and be read from the end.
const keyBits = 31

// keyOf names one life of a client. The peer id is part of it, since a record can
// outlive one.
func keyOf(key uint32, id *model.PeerID) uint32 {
	h := model.Mix(uint64(key)<<32 | uint64(binary.LittleEndian.Uint32(id[:])))
	h = model.Mix(h + binary.LittleEndian.Uint64(id[4:]))
	return uint32(model.Mix(h+binary.LittleEndian.Uint64(id[12:])) >> (64 - keyBits))
}

// Begin makes r the record of a peer whose first announce is a. That announce
// counts nothing, since its counters may be lifetime totals.
func (r *Record) Begin(a *model.Announce, nowMs int64, policy *model.Policy) {
	x, scratch := newReport(a, nowMs), r.history.bytes[:0]
	*r = Record{counter: newCounter(&x), corrupt: a.Corrupt, seq: a.Seq}
	r.midRun = x.volume() > 0 && a.Event != model.EventStarted && a.Event != model.EventStopped
	r.history.begin(&x)
	r.history.bytes = scratch
	if !policy.Follows(model.TrackerIDs) {
		return
	}
	if a.Seq > 1 {
		r.gaps = sequence.BeginAt(exactStep(&x, a))
	}
	if IsTransmission(&a.PeerID) && (a.Event == model.EventStopped || a.Event == model.EventCompleted) {
		r.tiers.moreStarts = -1
	} else if IsTransmission(&a.PeerID) {
		r.tiers.startURL = a.URL
	}
}

// Observe counts a later announce of r's peer.
func (r *Record) Observe(a *model.Announce, at *Arrival) Outcome {
	x := newReport(a, at.NowMs)
	x.graceMs, x.level3 = at.Policy.GraceMs(), at.Policy.Follows(model.TrackerIDs)
	x.young = r.Young() && at.SinceMs <= x.graceMs
	r.counter.forget(&x, at.HorizonAtMs)
	x.crossing = at.NowMs <= max(r.counter.ended.untilMs, r.counter.cutOff.untilMs)
	if at.NowMs > r.covered.untilMs {
		r.covered = span{}
	}
	if x.level3 && r.chain.name == 0 && IsTransmission(&a.PeerID) {
		r.inheritRun()
	}
	var read reading
	var repeated bool
	before := r.Summary()
	forked, newest := r.split != nil, a.Seq == 0 && r.provesNewest(a, at)
	if a.Seq != 0 {
		read = r.observeNumbered(&x, a)
	} else {
		r.gaps = nil // the marks are about to move without them
		r.history.expire(at.HorizonAtMs)
		x.recollection = r.history.recall(&x, a, r.asksAboutKey(&x))
		repeated = x.seen
		x.moved, x.elsewhere = moved(a.Addr, at.Endpoints)
		if x.level3 {
			read = r.observePresent(&x, a, at)
		} else {
			read = r.observeUnnumbered(&x, a, at)
		}
		r.notePorts(&x, &read, at.Endpoints)
		r.noteOrigin(&x, &read, at.Endpoints)
		if read.novel || x.fading {
			r.history.add(&x)
		}
	}
	if r.rounds < roundsEstablished && at.SinceMs >= at.Policy.IntervalMs/2 {
		r.rounds++
	}
	var trackerID model.TrackerID
	heardLast := r.chain.isLastHeard(&a.TrackerID, &x)
	if x.level3 {
		trackerID = r.followChain(&x, a, &read, repeated, forked || r.split != nil)
	}
	if newest && read.age < Repeated {
		read.age, r.leftOver = Newest, x.left-r.counter.left
	}
	out := Outcome{Uploaded: read.rise.up, Downloaded: read.rise.down, Age: read.age, AfterReset: read.afterReset, TrackerID: trackerID}
	if heardLast && trackerID.Chain != 0 { // a client that is given no ids keeps an old one
		out.AnsweredAtMs = a.TrackerID.AtMs
	}
	out.Finished = x.level3 && r.noteFetching(before, out.Downloaded)
	if read.opened {
		r.corrupt = 0
	}
	if out.Age == Newest && a.Corrupt > r.corrupt {
		out.Corrupt, r.corrupt = a.Corrupt-r.corrupt, a.Corrupt
	}
	return out
}

func (r *Record) observeUnnumbered(x *report, a *model.Announce, at *Arrival) reading {
	if x.level3 && IsTransmission(&a.PeerID) {
		if read, taken := r.observeTiers(x, a, at); taken {
			return read
		}
	}
	switch {
	case r.covers(x):
		return reading{age: Ambiguous, novel: true}
	case at.Rivals != nil:
		return reading{rise: x.over(at.Rivals.marks), age: Ambiguous, novel: true}
	}
	return r.observeEitherWay(x, a.Addr, at)
}
