package model

import (
	"net/netip"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// WitnessNameBytesMax bounds a witness's name, which each session keeps in replicated state.
const WitnessNameBytesMax = 128

const staySeparator = "\x00"

// NameOfStay returns the name under which the events of one stay are kept, if its witness has named it.
func NameOfStay(witness, stay string) string { return witness + staySeparator + stay }

// NamesAStay reports whether a name is a result of NameOfStay.
func NamesAStay(name string) bool { return strings.Contains(name, staySeparator) }

// WitnessEvent is a join, a report or a trial's report; exactly one of the three is set.
type WitnessEvent struct {
	// Host comes from the credential or, in a trace, from the joining address.
	// A witness's name is unique only within its machine.
	Host     HostID
	Witness  string
	InfoHash InfoHash
	Join     *WitnessJoin
	Report   *WitnessReport
	Trial    *TrialReport // since feature level 2
}

// Code implements codec.Value.
func (e *WitnessEvent) Code(c *codec.Coder) {
	codec.Uint(c, &e.Host)
	codec.String(c, &e.Witness)
	e.InfoHash.Code(c)
	codec.Optional(c, &e.Join)
	codec.Optional(c, &e.Report)
	if e.Join == nil && e.Report == nil {
		codec.Optional(c, &e.Trial)
	}
}

// WitnessJoin says that a witness entered a swarm, so its reports are expected.
// Each session has its own PeerID, which makes a repeated join recognizable. An assigned one may join once in each address family.
type WitnessJoin struct {
	PeerID     PeerID
	Addr       netip.AddrPort
	Assignment uint64 // zero when the session serves none
}

// Code implements codec.Value.
func (j *WitnessJoin) Code(c *codec.Coder) {
	j.PeerID.Code(c)
	codec.AddrPort(c, &j.Addr)
	codec.Uint(c, &j.Assignment)
}

// Anywhere returns the endpoint that stands, from feature level 3, for an audited member whose own does not single it out.
// A task that lists it asks for a port that only this member is told, and reports name the callers at that port by it.
func Anywhere(family netip.Addr) netip.AddrPort {
	if family.Is4() {
		return netip.AddrPortFrom(netip.IPv4Unspecified(), 0)
	}
	return netip.AddrPortFrom(netip.IPv6Unspecified(), 0)
}

// IsAnywhere reports whether an endpoint is a result of Anywhere.
func IsAnywhere(endpoint netip.AddrPort) bool { return endpoint == Anywhere(endpoint.Addr()) }

// WitnessReport is what a witness exchanged during one period of its session.
type WitnessReport struct {
	Seq uint64 // counts a stay's reports from 1; a retry repeats it
	Period
	Final bool
	// Hindered, from feature level 5, says that a fault of the witness or the cluster may have kept members from answering.
	Hindered bool
	// CutOff, from level 7, says that the witness's machine has had no connection with anybody since the stay began.
	CutOff bool
	Peers  []PeerObservation
}

// Code implements codec.Value.
func (r *WitnessReport) Code(c *codec.Coder) {
	codec.Uint(c, &r.Seq)
	r.Period.Code(c)
	codec.Flags(c, &r.Final, &r.Hindered, &r.CutOff)
	codec.Slice(c, &r.Peers)
}

// PeerObservation is one remote peer in a report.
type PeerObservation struct {
	PeerID PeerID
	Addr   netip.AddrPort // port 0 when the listening port is unknown
	// Received is all payload, verified or not.
	Received int64
	// Pieces passed their hash check, and mean something only when Checked is set.
	Pieces  []uint32
	Checked bool
	// Failed counts pieces that the peer said it had and that failed the check.
	Failed int64
	Sent   int64
	// WantedMs and UnchokedMs are -1 when the witness did not time them.
	WantedMs   int64
	UnchokedMs int64
}

// Code implements codec.Value.
func (s *PeerObservation) Code(c *codec.Coder) {
	s.PeerID.Code(c)
	codec.AddrPort(c, &s.Addr)
	codec.Int(c, &s.Received)
	codec.SliceOf(c, &s.Pieces, codec.Uint[uint32])
	codec.Bool(c, &s.Checked)
	codec.Int(c, &s.Failed)
	codec.Int(c, &s.Sent)
	codec.Int(c, &s.WantedMs)
	codec.Int(c, &s.UnchokedMs)
}
