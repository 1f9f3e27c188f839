package model

import (
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// AuditKind says what a witness is sent to do.
type AuditKind string

// The kinds of assignment.
const (
	// AuditWatch joins a swarm as an ordinary leecher that everyone is shown.
	AuditWatch AuditKind = "watch"
	// AuditTrial is a closed audit: one request, of a secret length, to one member.
	AuditTrial AuditKind = "trial"
	// AuditIsolation sends no witness. Its Seed draws, for each interval, whether a seeder is shown the leechers.
	AuditIsolation AuditKind = "enclosure"
	// AuditProbe is a serving audit that measures how fast the member can send.
	AuditProbe AuditKind = "probe"
	// AuditClosed is the closed audit of feature level 1, which takes whole pieces.
	AuditClosed AuditKind = "closed"
	// AuditServing asks one member of a busy swarm for random pieces.
	AuditServing AuditKind = "serving"
	// AuditPossession asks a supposed downloader for a piece of those that it says it has. Without a
	// member it is a tour, which asks each of those that its task lists for one piece.
	AuditPossession AuditKind = "possession"
	// AuditStorage asks a seeder for the one piece that its Seed picks. Its Number names the draw in the member's shard.
	AuditStorage AuditKind = "storage"
)

// ProbesMax is how often one member of a storm can be probed. Chosen: it bounds the turns that a blocklist takes from others.
const ProbesMax = 3

// ProbeBytes returns the most that a probe takes of a torrent, before that is rounded up to pieces. Measured:
// with 32 MiB, stock seeders show 89 to 97% of lines up to 300 Mbit/s. The limit for small torrents is chosen.
func ProbeBytes(size int64) int64 { return min(32<<20, size/16) }

// AssignmentIDMax is the largest id that JSON readers hold exactly.
const AssignmentIDMax = 1<<53 - 1

// Assignment sends one witness into one swarm. It is a recorded input.
type Assignment struct {
	ID       uint64    `json:"id"`
	Kind     AuditKind `json:"kind"`
	InfoHash InfoHash  `json:"info_hash"`
	Member   MemberID  `json:"member,omitempty"` // who is audited; zero for a watch or a tour
	Host     HostID    `json:"machine"`
	Witness  string    `json:"witness"`
	// Addr is where the witness listens, and what peer lists show.
	Addr netip.AddrPort `json:"addr"`
	// Period is the longest that the witness stays.
	Period

	// Isolated hides the audited member from leechers that come later, and them from
	// it, whatever the draw. That closes a swarm around a seeder while others still leech.
	Isolated bool `json:"enclosed,omitempty"`

	// Shown is the recorded draw of a closed audit, which came up true with
	// probability ShownPercent. When it is false no witness goes or is listed,
	// and the member's claims are the control. Other kinds are always shown.
	Shown        bool  `json:"shown"`
	ShownPercent uint8 `json:"shown_percent"`
	// TakeBytes is the most that the witness requests. In a closed audit it is
	// TakeStepBytes times a uniform draw from 1 to TakeLevels.
	TakeBytes     int64 `json:"take_bytes"`
	TakeStepBytes int64 `json:"take_step_bytes,omitempty"`
	TakeLevels    uint8 `json:"take_levels,omitempty"`
	// Seed picks the pieces.
	Seed uint64 `json:"seed"`

	// The rest belongs to an AuditTrial, whose TakeBytes is the drawn length of its request.
	// Number counts the member's trials for life, and Passkey is the one that it had then.
	Number  uint64     `json:"number,omitempty"`
	Passkey PasskeyTag `json:"passkey_tag,omitempty"`
	// Follows is the number of its latest trial in this swarm, as the planner read it before numbering this one.
	Follows uint64 `json:"follows,omitempty"`
	// Routine is set if nothing speaks against the member, so that a pass need not be remembered.
	Routine bool `json:"routine,omitempty"`

	// Partial is how far earlier tries have come with an AuditStorage's piece. Only witnesses read it.
	Partial string `json:"partial,omitempty"`
}

// IsTour reports whether it is a possession audit of many members.
func (a *Assignment) IsTour() bool { return a.Kind == AuditPossession && a.Member == 0 }

// Code implements codec.Value.
func (a *Assignment) Code(c *codec.Coder) {
	codec.Uint(c, &a.ID)
	codec.String(c, &a.Kind)
	a.InfoHash.Code(c)
	a.Member.Code(c)
	codec.Uint(c, &a.Host)
	codec.String(c, &a.Witness)
	codec.AddrPort(c, &a.Addr)
	a.Period.Code(c)
	codec.Bool(c, &a.Isolated)
	codec.Bool(c, &a.Shown)
	codec.Uint(c, &a.ShownPercent)
	codec.Int(c, &a.TakeBytes)
	codec.Int(c, &a.TakeStepBytes)
	codec.Uint(c, &a.TakeLevels)
	codec.Uint(c, &a.Seed)
	if a.Kind == AuditTrial || a.Kind == AuditStorage {
		codec.Uint(c, &a.Number)
	}
	if a.Kind == AuditStorage {
		codec.String(c, &a.Partial)
	}
	if a.Kind == AuditTrial {
		codec.Uint(c, &a.Passkey)
		codec.Uint(c, &a.Follows)
		codec.Bool(c, &a.Routine)
	}
}

// Task is an Assignment as its witness host fetches it.
type Task struct {
	Assignment
	// Dial lists the audited members' endpoints or, for a watch, a peer list.
	Dial []netip.AddrPort `json:"dial"`
	// Left has, for each of those endpoints, the fewest bytes that a peer of its member says that it lacks. It is
	// empty in a trial and below feature level 4. It is no part of the task's own encoding.
	Left []int64 `json:"left,omitempty"`
	// Others lists, for a storage audit, other seeders that may finish its piece. It is encoded like Left.
	Others []netip.AddrPort `json:"others,omitempty"`
	// ConnectMs is a trial's Policy.TrialConnectMs.
	ConnectMs int64 `json:"connect_ms,omitempty"`
}

// Code implements codec.Value.
func (e *Task) Code(c *codec.Coder) {
	e.Assignment.Code(c)
	codec.SliceOf(c, &e.Dial, codec.AddrPort)
	if e.Kind == AuditTrial {
		codec.Int(c, &e.ConnectMs)
	}
}

// Offer is what a witness host says of itself each time it asks for tasks.
type Offer struct {
	Witnesses []Endpoint `json:"witnesses"`
	// BytesPerSec is the machine's bandwidth budget.
	BytesPerSec int64 `json:"bytes_per_sec"`
}

// Code implements codec.Value.
func (o *Offer) Code(c *codec.Coder) {
	codec.Slice(c, &o.Witnesses)
	codec.Int(c, &o.BytesPerSec)
}

// Endpoint is one witness and the endpoint where it listens.
type Endpoint struct {
	Name string         `json:"name"`
	Addr netip.AddrPort `json:"addr"`
}

// Code implements codec.Value.
func (p *Endpoint) Code(c *codec.Coder) {
	codec.String(c, &p.Name)
	codec.AddrPort(c, &p.Addr)
}
