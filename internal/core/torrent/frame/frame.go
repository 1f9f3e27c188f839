package frame

import (
	"cmp"
	"maps"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// Moment returns the present, for package canary.
func (f *Frame) Moment() canary.Moment {
	return canary.Moment{NowMs: f.Clock.NowMs, Policy: &f.Policy, Clock: &f.Clock}
}

// Subject is a member, a torrent, or a member on a torrent.
type Subject struct {
	Member model.MemberID
	Hash   model.InfoHash
}

// CodeSubject codes it. A type that embeds a Subject keeps the name Code for itself.
func (k *Subject) CodeSubject(c *codec.Coder) {
	k.Member.Code(c)
	k.Hash.Code(c)
}

// Compare orders by member, and then by torrent.
func (k Subject) Compare(other Subject) int {
	return cmp.Or(cmp.Compare(k.Member, other.Member), k.Hash.Compare(other.Hash))
}

// StaleBeforeMs returns the time before which a change of the directory is known to every announce
// that can still be logged. One is logged within a grace of its arrival, and a copy of the directory
// lags by seconds. The margin is chosen, far above that and above any skew of the clocks.
func (f *Frame) StaleBeforeMs() int64 {
	const marginMs = 10 * 60 * 1000
	return f.Clock.NowMs - f.Policy.GraceMs() - marginMs
}

// BeforeRestore reports whether a time is in the backup of the latest restore.
func (f *Frame) BeforeRestore(atMs int64) bool {
	lost := f.Clock.Restores(0)
	return len(lost) > 0 && atMs <= lost[len(lost)-1].FromMs
}

// Frame says which shard a command is applied to, when, and under which rules. Only a command's stamp,
// SetPolicy and a split change it. Its methods are the rules that need no more than that and their arguments.
type Frame struct {
	Group  fsm.Group
	Layout fsm.Layout // as of the last split that divided or made the shard
	Policy model.Policy
	Clock  window.Clock
	// Importing is set while peers are being imported, from feature level 3.
	Importing bool
}

// KeptKeys returns a copy of a map with some of its keys.
func KeptKeys[M ~map[K]V, K comparable, V any](all M, keep func(K) bool) M {
	kept := maps.Clone(all)
	maps.DeleteFunc(kept, func(key K, _ V) bool { return !keep(key) })
	return kept
}
