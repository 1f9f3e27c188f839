package model

import (
	"hash/fnv"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// Event is an announce's event. BEP 21's "paused" counts as none, but marks a
// peer that wants nothing.
type Event uint8

// The events.
const (
	EventNone Event = iota
	EventStarted
	EventCompleted
	EventStopped
	EventPaused
)

// ParseEvent reads an event's name. An unknown one is EventNone.
func ParseEvent(name []byte) Event {
	for event, known := range eventNames {
		if string(name) == known {
			return Event(event)
		}
	}
	return EventNone
}

var eventNames = [...]string{"", "started", "completed", "stopped", "paused"}

func (e Event) String() string {
	if int(e) >= len(eventNames) {
		return ""
	}
	return eventNames[e]
}

// HashKey reduces a client's key parameter to Announce.Key.
func HashKey(key []byte) uint64 {
	if len(key) == 0 {
		return 0
	}
	h := fnv.New64a()
	_, _ = h.Write(key) // a hash never fails
	return h.Sum64() | 1
}

// Terms is what the directory said about one member on one torrent when an
// announce arrived. It travels in the announce, because shards never read the
// directory.
type Terms struct {
	Size        int64 // zero when unknown
	PieceLength int64
	// Padding is the part of Size that pad files take. It is sent under KnownPadding, by Announce.Code.
	Padding int64
	// UpPercent and DownPercent are the multipliers: 100 is plain, a DownPercent
	// of 0 is freeleech, and both at 0 is neutral.
	UpPercent   Percent
	DownPercent Percent
	// Revision names those multipliers. It is sent under PriceRevisions, by Announce.Code.
	Revision PriceRevision
}

// Code implements codec.Value.
func (t *Terms) Code(c *codec.Coder) {
	codec.Int(c, &t.Size)
	if codec.Int(c, &t.PieceLength); c.Decoding() {
		t.Padding, t.Revision = 0, 0
	}
	codec.Uint(c, &t.UpPercent)
	codec.Uint(c, &t.DownPercent)
}

// NumWantMax bounds the peers in one reply.
const NumWantMax = 200

// Announce is one authenticated announce. Its counters are never negative.
type Announce struct {
	Member     MemberID
	InfoHash   InfoHash
	PeerID     PeerID
	Key        uint64 // from HashKey; zero when the client sent none
	Addr       netip.AddrPort
	Event      Event
	Uploaded   int64
	Downloaded int64
	Left       int64
	Corrupt    int64
	Seq        uint64 // zero when the client sent none
	Terms      Terms

	// CountOnly marks, from feature level 2, an announce that its client will see refused.
	// It counts if its peer is known, and lists nobody. OldPasskey adds that it came with
	// a passkey that has been replaced.
	CountOnly, OldPasskey bool

	// UserAgent is sent from feature level 2.
	UserAgent     UserAgent
	Authorization Authorization

	// TrackerID and URL are sent from feature level 3. URL is a hash of the host and path
	// that the client asked, or zero if those are not known.
	TrackerID TrackerID
	URL       uint32

	// Returned is sent under CountByProof. TrackerID then holds only an id from an earlier level.
	Returned

	// Admission is sent under MemoryBudget.
	Admission Admission

	// NumWant and WantPeerIDs shape the reply and never the state.
	NumWant     uint16
	WantPeerIDs bool
}

// Code implements codec.Value.
func (a *Announce) Code(c *codec.Coder) {
	a.Member.Code(c)
	a.InfoHash.Code(c)
	a.PeerID.Code(c)
	codec.Uint(c, &a.Key)
	codec.AddrPort(c, &a.Addr)
	codec.Uint(c, &a.Event)
	codec.Int(c, &a.Uploaded)
	codec.Int(c, &a.Downloaded)
	codec.Int(c, &a.Left)
	codec.Int(c, &a.Corrupt)
	codec.Uint(c, &a.Seq)
	a.Terms.Code(c)
	codec.Uint(c, &a.NumWant)
	named, authorized := !a.UserAgent.Empty(), a.Authorization != Authorization{}
	echoes, addressed := a.TrackerID.Chain != 0, a.URL != 0
	returns, narrowed, padded := !a.empty(), a.Admission != AdmitEveryone, a.Terms.Padding != 0
	revised := a.Terms.Revision != 0
	codec.Flags(c, &a.WantPeerIDs, &a.CountOnly, &a.OldPasskey, &named, &authorized, &echoes, &addressed, &returns, &narrowed, &padded, &revised)
	if named {
		a.UserAgent.Code(c)
	}
	if authorized {
		a.Authorization.Code(c)
	}
	if echoes {
		a.TrackerID.Code(c)
	}
	if addressed {
		codec.Uint(c, &a.URL)
	}
	if returns {
		a.Returned.Code(c)
	}
	if narrowed {
		codec.Uint(c, &a.Admission)
	}
	if padded {
		codec.Int(c, &a.Terms.Padding)
	}
	a.Terms.Revision.CodeIf(c, revised)
}

// Counts is a swarm's size as a scrape shows it.
type Counts struct {
	Seeders  int64 `json:"seeders"`
	Leechers int64 `json:"leechers"`
	// PartialSeeds are those of the leechers that want nothing more (BEP 21).
	PartialSeeds int64 `json:"partial_seeds"`
	Snatches     int64 `json:"snatches"`
}

// Code implements codec.Value.
func (s *Counts) Code(c *codec.Coder) {
	codec.Int(c, &s.Seeders)
	codec.Int(c, &s.Leechers)
	codec.Int(c, &s.PartialSeeds)
	codec.Int(c, &s.Snatches)
}

// AnnounceReply acknowledges an announce. A decoded one points into its input.
type AnnounceReply struct {
	Counts
	IntervalSec int64     // already jittered
	Peers4      []byte    // compact, 6 bytes each
	Peers6      []byte    // compact, 18 bytes each
	PeerIDs     []byte    // 20 bytes for each of Peers4 then Peers6, if wanted
	TrackerID   TrackerID // before CountByProof
	// Receipt is the tracker id under CountByProof.
	Receipt Receipt
	// Ticket, unless it is none, asks for a redirect that carries it. The rest of the reply is whole all
	// the same, for a client that does not follow. A refused announce's reply may have a ticket too.
	Ticket Receipt
	// Counted is given under CountByProof.
	Counted Counted
}

// Counted is the upload that one announce has added to its member's claims, and why.
type Counted struct {
	Uploaded int64
	Cause    Cause
}

// Code implements codec.Value.
func (r *AnnounceReply) Code(c *codec.Coder) {
	r.Counts.Code(c)
	codec.Int(c, &r.IntervalSec)
	codec.Borrowed(c, &r.Peers4)
	codec.Borrowed(c, &r.Peers6)
	codec.Borrowed(c, &r.PeerIDs)
	if c.Decoding() {
		r.TrackerID, r.Receipt, r.Ticket, r.Counted = TrackerID{}, Receipt{}, Receipt{}, Counted{}
	}
	explained := r.Counted.Cause != 0
	hasReceipts := !r.Receipt.Empty() || !r.Ticket.Empty()
	if codec.Tail(c, r.TrackerID.Chain != 0 || hasReceipts || explained) {
		r.TrackerID.Code(c)
	}
	if codec.Tail(c, hasReceipts || explained) {
		r.Receipt.Code(c)
		r.Ticket.Code(c)
	}
	if codec.Tail(c, explained) {
		codec.Int(c, &r.Counted.Uploaded)
		codec.Uint(c, &r.Counted.Cause)
	}
}
