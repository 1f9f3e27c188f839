package fsm

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// ShardsMax bounds the shards of each kind.
const ShardsMax = 256

// ErrMoved ends a request that names a torrent of another shard. It has changed nothing.
var ErrMoved = fmt.Errorf("%w: the torrent is in another shard", ErrUnavailable)

// AfterSplits returns the version of the map that has so many splits. Version zero is the founding one.
func (l Layout) AfterSplits(splits int) Layout {
	l.TorrentShards, l.Splits = l.TorrentShards-l.Splits+splits, splits
	return l
}

// Largest returns the last version that the map can reach.
func (l Layout) Largest() Layout { return l.Including(NewGroup(KindTorrent, ShardsMax-1)) }

// Including returns the first version from l on that has a group.
func (l Layout) Including(group Group) Layout {
	if group.Kind() != KindTorrent {
		return l
	}
	return l.AfterSplits(max(l.Splits, l.SplitOf(group)))
}

// Modulus returns the largest of the torrent shards' moduli. It is their number once a doubling is complete.
func (l Layout) Modulus() int {
	modulus := max(1, l.TorrentShards-l.Splits)
	for modulus < l.TorrentShards {
		modulus *= 2
	}
	return modulus
}

// Holder returns the shard of the hashes that leave a residue under Modulus.
func (l Layout) Holder(residue int) Group {
	if residue >= l.TorrentShards {
		residue -= l.Modulus() / 2
	}
	return NewGroup(KindTorrent, residue)
}

// SplitOf returns the number of the split that makes a group, or zero for a founding one.
func (l Layout) SplitOf(group Group) int {
	if group.Kind() != KindTorrent {
		return 0
	}
	return max(0, group.Index()+1-(l.TorrentShards-l.Splits))
}

// Sides returns the shard that a split divides, and the one that it makes. Splits are numbered from 1.
func (l Layout) Sides(split int) (parent, child Group) {
	after := l.AfterSplits(split)
	index := after.TorrentShards - 1
	return NewGroup(KindTorrent, index-after.Modulus()/2), NewGroup(KindTorrent, index)
}

// NextSplit returns the number of the first split after l that divides one of its torrent shards.
func (l Layout) NextSplit(shard Group) int {
	modulus := l.Modulus()
	if half := modulus / 2; shard.Index() < half && shard.Index()+half >= l.TorrentShards {
		modulus = half
	}
	return l.SplitOf(NewGroup(KindTorrent, shard.Index()+modulus))
}

// Lineage lists the shards that have held a shard's torrents, oldest first. Each keeps the windows that it finalized.
func (l Layout) Lineage(shard Group) []Group {
	lineage := []Group{shard}
	for l.SplitOf(lineage[0]) > 0 {
		parent, _ := l.Sides(l.SplitOf(lineage[0]))
		lineage = slices.Insert(lineage, 0, parent)
	}
	return lineage
}

// Split asks a shard to divide. The reply is the snapshot of the new shard, which its host may keep.
// A split that is not the shard's next is refused, so a repeat makes nothing.
type Split struct {
	Number int
	// Note is the host's own, and the machine ignores it.
	Note []byte
}

// SplitCode is the command's code. No machine may use it for another, since hosts look for it.
const SplitCode = 250

// Code implements codec.Value.
func (s *Split) Code(c *codec.Coder) {
	codec.Int(c, &s.Number)
	codec.Bytes(c, &s.Note)
}

// Encode returns the command.
func (s *Split) Encode() []byte { return codec.Append([]byte{SplitCode}, s) }

// IsSplit reports whether a command is a Split. Its host wants the reply even if no caller does.
func IsSplit(command []byte) bool { return len(command) > 0 && command[0] == SplitCode }

// Splitter is a Machine that takes Split.
type Splitter interface {
	// LastSplit returns the number of the last split that divided or made it, or zero.
	LastSplit() int
	// KeepHalf has a Split leave the new shard in half, and not in its reply, until it is called with nil.
	// The shard that remains is the same either way.
	KeepHalf(half *Half)
	// Inherit is Restore for a Half, which it takes over. It may run beside the shard that has left that.
	Inherit(half Half) error
}

// Half is the new shard of a split in its machine's own form, which is many times quicker to make and to load than a snapshot.
type Half any

// LastSplit is Splitter's for any Machine.
func LastSplit(m StateMachine) int {
	if splitter, ok := m.(Splitter); ok {
		return splitter.LastSplit()
	}
	return 0
}

// KeepHalf is Splitter's for any Machine.
func KeepHalf(m StateMachine, half *Half) {
	if splitter, ok := m.(Splitter); ok {
		splitter.KeepHalf(half)
	}
}

// Inherit is Splitter's for any Machine.
func Inherit(m StateMachine, half Half) error {
	if splitter, ok := m.(Splitter); ok {
		return splitter.Inherit(half)
	}
	return errors.New("this machine does not split")
}
