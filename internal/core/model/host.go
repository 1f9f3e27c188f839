package model

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// NeedsLevel returns the feature level that a witness process must have to run tasks
// of this kind. One of Level1 would take an unknown kind for a serving audit.
func (k AuditKind) NeedsLevel() Level {
	if slices.Contains([]AuditKind{AuditWatch, AuditClosed, AuditServing, AuditPossession}, k) {
		return Level1
	}
	if k == AuditStorage {
		return Level(StorageAudits)
	}
	return Level2
}

// TokenSpoolSeparator ends the secret part of a rotated token. The SpoolName of the
// host's first token follows, so that its process finds the reports it has not sent.
const TokenSpoolSeparator = "."

// SpoolName returns the name of a host's spool, given the hash of its first token.
func SpoolName(firstToken [sha256.Size]byte) string { return hex.EncodeToString(firstToken[:8]) }

// Shape is how a torrent is cut into pieces.
type Shape struct {
	Size        int64 `json:"size"`
	PieceLength int64 `json:"piece_length"`
}

// HostStatus is what a witness process says of itself besides its Offer. It is
// for the lease and for operators, and is never evidence about a member.
type HostStatus struct {
	// Process is drawn anew at each start. Replaces is the process that had the same
	// spool before, which must have ended, since only one can open a spool.
	Process  string `json:"process"`
	Replaces string `json:"replaces,omitempty"`
	Version  string `json:"version"`
	Level    Level  `json:"feature_level"`
	// Addrs are those that members see, at most one of each family.
	Addrs []netip.Addr `json:"addresses"`
	// MonthBytes is the payload of this calendar month, and MonthBytesMax its cap or zero.
	MonthBytes    int64 `json:"month_bytes"`
	MonthBytesMax int64 `json:"month_bytes_max"`
	// Work counts from the start of the process.
	Work     Work     `json:"work"`
	Failures Failures `json:"failures"`
}

// Code implements codec.Value.
func (s *HostStatus) Code(c *codec.Coder) {
	codec.String(c, &s.Process)
	codec.String(c, &s.Replaces)
	codec.String(c, &s.Version)
	codec.Uint(c, &s.Level)
	codec.SliceOf(c, &s.Addrs, codec.Addr)
	codec.Int(c, &s.MonthBytes)
	codec.Int(c, &s.MonthBytesMax)
	s.Work.Code(c)
	s.Failures.Code(c)
}

// Capped reports whether the host has used up its month's traffic.
func (s *HostStatus) Capped() bool { return s.MonthBytesMax > 0 && s.MonthBytes >= s.MonthBytesMax }

// LowerCap returns the stricter of two caps, where zero is none.
func LowerCap(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// failedTasksMax is derived: if half of all tasks meet nobody, chance gives such a run once in a million.
const failedTasksMax = 20

// ReachesNobody reports whether the machine's recent tasks have made no connection.
func (s *HostStatus) ReachesNobody() bool { return s.Failures.Tasks >= failedTasksMax }

// Failures counts what has gone wrong since the last success of the same sort.
type Failures struct {
	// Tasks counts those that had somebody to meet and made no connection.
	Tasks int64 `json:"tasks"`
	// DialsV4 and DialsV6 count the different addresses that did not answer a dial.
	DialsV4 int64 `json:"dials_v4"`
	DialsV6 int64 `json:"dials_v6"`
	// Calls counts the different addresses that were offered a port and did not call.
	Calls int64 `json:"calls"`
}

// Code implements codec.Value.
func (f *Failures) Code(c *codec.Coder) {
	for _, n := range []*int64{&f.Tasks, &f.DialsV4, &f.DialsV6, &f.Calls} {
		codec.Int(c, n)
	}
}

// KindWork sums up the tasks of one kind.
type KindWork struct {
	Kind    AuditKind `json:"kind"`
	Tasks   int64     `json:"tasks"`
	Reached int64     `json:"reached" help:"Tasks in which a connection was made."`
	Bytes   int64     `json:"bytes" help:"Payload taken."`
}

// Code implements codec.Value.
func (k *KindWork) Code(c *codec.Coder) {
	codec.String(c, &k.Kind)
	codec.Int(c, &k.Tasks)
	codec.Int(c, &k.Reached)
	codec.Int(c, &k.Bytes)
}

// Work has one entry for each kind, in order. Its methods return copies, so it can be shared.
type Work []KindWork

// Code implements codec.Value.
func (w *Work) Code(c *codec.Coder) { codec.Slice(c, (*[]KindWork)(w)) }

// Plus returns the sum.
func (w Work) Plus(more ...KindWork) Work {
	sum := slices.Clone(w)
	for _, k := range more {
		i, found := slices.BinarySearchFunc(sum, k.Kind, func(e KindWork, kind AuditKind) int { return cmp.Compare(e.Kind, kind) })
		if !found {
			sum = slices.Insert(sum, i, KindWork{Kind: k.Kind})
		}
		e := &sum[i]
		e.Tasks, e.Reached, e.Bytes = Add(e.Tasks, k.Tasks), Add(e.Reached, k.Reached), Add(e.Bytes, k.Bytes)
	}
	return sum
}

// Since returns what was added after an earlier reading of the same counters.
func (w Work) Since(earlier Work) Work {
	added := slices.Clone(w)
	for _, old := range earlier {
		if i := slices.IndexFunc(added, func(k KindWork) bool { return k.Kind == old.Kind }); i >= 0 {
			k := &added[i]
			k.Tasks, k.Reached, k.Bytes = max(0, k.Tasks-old.Tasks), max(0, k.Reached-old.Reached), max(0, k.Bytes-old.Bytes)
		}
	}
	return added
}

// UnknownShape stands in a torrent's line, which needs a size, until its real one is known.
var UnknownShape = Shape{Size: 1, PieceLength: 1 << 20}
