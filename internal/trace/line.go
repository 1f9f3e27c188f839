// Package trace reads and writes the JSON Lines that record what a tracker saw.
// The same lines carry imports and witness events to the API.
package trace

import (
	"fmt"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Type is a line's "type" field.
type Type string

// The line types.
const (
	TypeMember        Type = "member"
	TypeTorrent       Type = "torrent"
	TypeAnnounce      Type = "announce"
	TypeWitnessJoin   Type = "witness_join"
	TypeWitnessReport Type = "witness_report"
	// TypeTrialReport is what a witness says of a closed audit.
	TypeTrialReport Type = "trial_report"
	// TypeCanaryPorts is a witness machine's offer of canaries, and TypeSighting what a caller has shown one.
	TypeCanaryPorts Type = "canary_ports"
	TypeSighting    Type = "sighting"
	// TypeAssignment records an audit and its draws.
	TypeAssignment Type = "assignment"
	// TypeOutage says that the tracker served nobody from Outage.FromMs until AtMs.
	TypeOutage Type = "outage"
	// TypeNeighbours, before the first announce, says that Lanternhold wrote the peer lists,
	// so that the members of a storm knew only their neighbours.
	TypeNeighbours Type = "neighbours"
	// TypeLeftOut counts announces that the tracker could not have used, and the trace lacks.
	TypeLeftOut Type = "left_out"
	// TypeAddress is the site's word that an address is a member's own.
	TypeAddress Type = "address"
	// TypeBalance is a member's opening balance, for moving in.
	TypeBalance Type = "balance"
	// TypePeer is a live peer with its counters, for moving in. It fills Announce.
	TypePeer Type = "peer"
)

// Line is one line. Only the field that belongs to its Type is set.
type Line struct {
	Type Type
	// Number counts from 1 and includes blank lines.
	Number int
	// AtMs is the arrival time. When it is zero the line has none, unless AtZero
	// says that it is a made-up trace's very first instant.
	AtMs   int64
	AtZero bool

	// Name is what the site calls the member or torrent, if the line says so.
	Name    string
	Member  Member
	Torrent Torrent
	// Announce has no Terms, since those follow from the torrent's line.
	Announce model.Announce
	// Witness has a Machine only where the line names one.
	Witness     model.WitnessEvent
	Assignment  *model.Assignment
	CanaryPorts *model.CanaryPorts
	Sighting    *model.Sighting
	Outage      model.Period
	Balance     Balance
	Address     Address
	LeftOut     LeftOut
}

// LeftOut is how many announces would have been refused for one cause.
type LeftOut struct {
	Cause model.Cause
	Count int64
}

// Address is one of a member's own addresses.
type Address struct {
	Member model.MemberID
	IP     netip.Addr
}

// Member declares an account.
type Member struct {
	ID      model.MemberID
	Passkey model.Passkey
	Rules   directory.MemberRules
}

// Torrent registers a torrent.
type Torrent struct {
	InfoHash    model.InfoHash
	Size        int64
	PieceLength int64
	Freeleech   bool
	// SiteID is the site's own number for the torrent, or zero.
	SiteID int64
	// Snatches is how many completed downloads the previous tracker counted.
	Snatches int64
	// V2Hash is a hybrid torrent's second hash, cut to the 20 bytes that clients announce, or zero.
	V2Hash model.InfoHash
	Rules  directory.TorrentRules
}

// AddTo appends a member or torrent line to an import.
func (l *Line) AddTo(rows *directory.Rows) {
	if l.Type == TypeMember {
		rows.Members = append(rows.Members, directory.MemberRow{Line: l.Number, ID: l.Member.ID, Passkey: l.Member.Passkey, Rules: l.Member.Rules})
		return
	}
	t := &l.Torrent
	rows.Torrents = append(rows.Torrents, directory.TorrentRow{
		Line: l.Number, InfoHash: t.InfoHash, SiteID: uint64(t.SiteID), Size: t.Size, PieceLength: t.PieceLength, Freeleech: t.Freeleech, Rules: t.Rules,
	})
}

// Balance is what a member had earned and taken before the move.
type Balance struct {
	Member     model.MemberID
	Uploaded   int64
	Downloaded int64
}

// Error says what is wrong with a line. It is safe to show to whoever sent it.
type Error struct {
	Line    int
	Field   string // empty when the line is not a JSON object at all
	Problem string
}

func (e *Error) Error() string {
	if e.Field == "" {
		return fmt.Sprintf("line %d: %s", e.Line, e.Problem)
	}
	return fmt.Sprintf("line %d: %s: %s", e.Line, e.Field, e.Problem)
}

// Errorf returns the *Error that blames a field of this line.
func (l *Line) Errorf(field, format string, args ...any) error {
	return &Error{Line: l.Number, Field: field, Problem: fmt.Sprintf(format, args...)}
}
