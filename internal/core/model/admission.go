package model

import (
	"fmt"
	"slices"
)

// Admission says whose announces a torrent shard takes. A higher one is stricter. It narrows as a node
// nears its memory budget, and travels in each announce, so that all replicas refuse the same ones.
type Admission uint8

const (
	// AdmitEveryone is the usual one.
	AdmitEveryone Admission = iota
	// AdmitKnownMembers takes the members that have a record in the swarm, under any peer id.
	AdmitKnownMembers
	// AdmitKnownPeers takes the clients that have a record, or restart in the place of one. Under
	// BoundedClaims it puts off their routine claims where finalization is far behind.
	AdmitKnownPeers
)

var admissionNames = []string{"everyone", "known_members", "known_peers"}

func (a Admission) String() string { return admissionNames[min(a, AdmitKnownPeers)] }

// MarshalText implements encoding.TextMarshaler.
func (a Admission) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Admission) UnmarshalText(text []byte) error {
	i := slices.Index(admissionNames, string(text))
	if i < 0 {
		return fmt.Errorf("%q is not one of %v", text, admissionNames)
	}
	*a = Admission(i)
	return nil
}
