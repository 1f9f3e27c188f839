// Package fsm is the contract between the pure state machines and whatever
// hosts them: the replicated cluster, the backtest or the fault simulator.
package fsm

import (
	"errors"
	"fmt"
	"iter"
	"slices"
)

// ErrUnavailable means "try again". A command that ends with it may still commit.
var ErrUnavailable = errors.New("unavailable, try again")

// ErrNoLeader ends a request to a group whose leader this node has not reached for seconds. One that is only slow gives another error.
var ErrNoLeader = fmt.Errorf("%w: the shard has no leader", ErrUnavailable)

// ErrExpired ends a command whose time has passed, or that of another in its batch. An earlier attempt may have been in time.
var ErrExpired = fmt.Errorf("%w: the request has expired", ErrUnavailable)

// ErrDamaged marks a machine's stored log, snapshot or archive that fails its checks.
var ErrDamaged = errors.New("stored data is damaged")

// Stamp is what the log adds to a command.
type Stamp struct {
	// AtMs is the leader's Unix time in milliseconds. It never decreases in a group.
	AtMs int64
	// Index is the log entry's. The commands packed into one entry share it.
	Index uint64
}

// StateMachine is one group's state. Its host never overlaps two calls.
//
// Every command must be idempotent, because a caller that hears nothing sends
// it again. No input may panic a Machine, since it would panic every replica.
type StateMachine interface {
	// Apply runs a committed command, which it must not retain. When wantReply
	// is false nobody waits on this replica, and the result may be nil; the new
	// state must be the same either way. The result is valid until the next call.
	Apply(at Stamp, command []byte, wantReply bool) []byte
	// Query answers a read and changes nothing. The caller owns the result.
	Query(query []byte) []byte
	// Snapshot appends the whole state, apart from the Archive, to dst. Replicas
	// that applied the same log give the same bytes.
	Snapshot(dst []byte) []byte
	// Restore replaces the state with a snapshot, which it must not retain.
	Restore(snapshot []byte) error
}

// LazySnapshotter is a Machine so large that Snapshot would hold up its commands.
type LazySnapshotter interface {
	// LazySnapshot captures the state. Its result, which serves once, yields what Snapshot
	// would have given, in pieces that are quick to make and valid until the next.
	// Making a piece counts as a call to the Machine. Any others may come between two.
	// The Machine holds on to the state until the pieces end or are broken off; see OpenSnapshot.
	LazySnapshot() iter.Seq[[]byte]
}

// LazySnapshot is LazySnapshotter's for any Machine. One that is no LazySnapshotter is encoded at once.
func LazySnapshot(m StateMachine) iter.Seq[[]byte] {
	if large, ok := m.(LazySnapshotter); ok {
		return large.LazySnapshot()
	}
	return Whole(m.Snapshot(nil))
}

// Whole yields a snapshot as its only piece.
func Whole(snapshot []byte) iter.Seq[[]byte] { return slices.Values([][]byte{snapshot}) }

// LongQuerier is a Machine with queries so long that they would hold up its commands.
type LongQuerier interface {
	// BeginQuery returns nil, unless the query is such a one. Then its result gives
	// what Query would have, and may run alongside later calls to the Machine.
	BeginQuery(query []byte) (finish func() []byte)
}

// BeginQuery is LongQuerier's for any Machine.
func BeginQuery(m StateMachine, query []byte) (finish func() []byte) {
	if long, ok := m.(LongQuerier); ok {
		return long.BeginQuery(query)
	}
	return nil
}

// PreviewMax is the most commands that a Previewer is shown at once.
const PreviewMax = 32

// Previewer is a Machine that applies commands faster if it is shown them first.
type Previewer interface {
	// Preview brings what the commands will read into the processor's cache, and changes
	// nothing. Its result only keeps the compiler from dropping those reads.
	Preview(commands [][]byte) int64
}

// Preview is Previewer's for any Machine.
func Preview(m StateMachine, commands [][]byte) int64 {
	if eager, ok := m.(Previewer); ok {
		return eager.Preview(commands)
	}
	return 0
}

// Factory makes the empty Machine of a group.
type Factory func(group Group, archive Archive) StateMachine

// Caller reaches any group from anywhere. Its methods block, and their only
// error is ErrUnavailable, possibly wrapped.
type Caller interface {
	// Propose returns the reply once the command is durable on a majority and applied.
	Propose(group Group, command []byte) ([]byte, error)
	// Query is a linearizable read.
	Query(group Group, query []byte) ([]byte, error)
}
