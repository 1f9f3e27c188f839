package model

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// A trial's request is TrialBytesMin times 1, 2, 4 and so on, drawn uniformly from
// TrialSizes sizes. The largest is one block, which is the most that clients serve.
const (
	TrialBytesMin = 32
	TrialSizes    = 10
	TrialBytesMax = TrialBytesMin << (TrialSizes - 1)
)

const (
	// TrialHoldMs is how long after its request a witness resets the connection.
	TrialHoldMs = 5000
	// TrialClockSlackMs is how far a witness's reading of the cluster's clock may be off.
	TrialClockSlackMs = 2000
	// TrialPortsMax bounds the endpoints of a one-time port: one for each address family.
	TrialPortsMax = 2
)

// TrialIntervalMs is the interval by which a trial's deadlines are reckoned. The floor
// leaves time to dial, to hold the connection and to report, however short the site's is.
func (p *Policy) TrialIntervalMs() int64 { return max(p.LongestIntervalMs(), 3*TrialHoldMs) }

// TrialConnectMs is how long after the reply that names a one-time port a connection to it counts.
func (p *Policy) TrialConnectMs() int64 { return min(60_000, p.TrialIntervalMs()/3) }

// PasskeyTag tells one of a member's passkeys from another, and is too short to give either away.
type PasskeyTag uint32

// Tag returns the passkey's tag.
func (p *Passkey) Tag() PasskeyTag {
	sum := sha256.Sum256(p[:])
	return PasskeyTag(binary.BigEndian.Uint32(sum[:]))
}

// TrialReport is what a witness says of a trial. It sends one with Ports if its dial
// failed, once that port is open, and in every case one that is Final.
type TrialReport struct {
	Assignment uint64 `json:"assignment"`
	// Ports is where the one-time port listens.
	Ports []netip.AddrPort `json:"ports,omitempty"`

	Final bool `json:"final,omitempty"`
	// Requested is set if any part of the request may have been sent.
	Requested bool `json:"requested,omitempty"`
	// Dialled is set if the request went over a connection that the witness opened.
	Dialled bool `json:"dialled,omitempty"`
	// Concealed is set if the member's socket could not show the request's length to the other users of its machine.
	// That holds for uTP, and not for TCP. It is logged from feature level 4 on.
	Concealed bool `json:"concealed,omitempty"`
	// Connections counts the handshakes for this torrent at the one-time port, and
	// ConnectedAtMs is when the first came, by the cluster's clock.
	Connections   int64 `json:"connections,omitempty"`
	ConnectedAtMs int64 `json:"connected_at,omitempty"`
}

// Code implements codec.Value.
func (r *TrialReport) Code(c *codec.Coder) {
	codec.Uint(c, &r.Assignment)
	codec.SliceOf(c, &r.Ports, codec.AddrPort)
	codec.Flags(c, &r.Final, &r.Requested, &r.Dialled, &r.Concealed)
	codec.Int(c, &r.Connections)
	codec.Int(c, &r.ConnectedAtMs)
}

// HasEnded reports whether the task is a trial that only awaits its report, and may send no request.
func (e *Task) HasEnded() bool { return e.Kind == AuditTrial && e.TakeBytes == 0 }
