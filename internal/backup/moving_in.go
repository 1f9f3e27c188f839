package backup

import (
	"fmt"
	"iter"
	"sync"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// move turns a backup's machines into those of a new cluster. Its directory answers "try again" for unknown passkeys
// and torrents. The site may have added them since, and members' tools act on a refusal. Its shards are told of
// the restore. Earlier feature levels have no rules for one, so each group first switches, as if that had
// been the last entry before the backup.
type move struct {
	manifest *Manifest

	mu sync.Mutex // while shards are noted together
	// policies are from before any switch. The directory's has caught up with the shards'.
	policies map[fsm.Group]model.Policy
	// convictions are the recent ones of the member shards that have yet to switch.
	convictions map[fsm.Group]directory.Convictions
	// marks are the torrent shards', and lastMs is the time that the latest of them has reached.
	marks  map[fsm.Group]outbox.Seqs
	lastMs int64
}

func newMove(m *Manifest) *move {
	return &move{manifest: m, policies: map[fsm.Group]model.Policy{}, convictions: map[fsm.Group]directory.Convictions{}, marks: map[fsm.Group]outbox.Seqs{}}
}

// note must be given every shard and then the directory, which it uses up, before any state is made.
func (b *move) note(group fsm.Group, m fsm.StateMachine) (err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch shard := m.(type) {
	case *directory.Directory:
		b.catchUp(shard)
	case *torrent.Shard:
		b.marks[group], b.lastMs = shard.Outbox().Marks(), max(b.lastMs, shard.NowMs())
	}
	policy := m.(policyHolder).Policy()
	if b.policies[group] = policy; group.Kind() == fsm.KindMember && mustSwitch(m) {
		var flagged []ledger.Summary
		flagged, err = ledger.Flagged(offline{machine: m}, group, policy.FeatureLevel())
		b.convictions[group] = pipeline.RecentConvictions(flagged, b.manifest.MomentMs())
	}
	return err
}

// catchUp does what an earlier release's salvage has not.
func (b *move) catchUp(d *directory.Directory) {
	catchUp(d, b.manifest.Layout, func(shard fsm.Group) model.Policy { return b.policies[shard] }, b.manifest.MomentMs())
}

// movingIn is the cluster.Source that a File becomes.
type movingIn struct {
	*File
	*move
	lastTicket fsm.Ticket // the directory's
}

// movingIn decodes every group, so that a restore fails before it writes.
func (f *File) movingIn() (*movingIn, error) {
	move := newMove(&f.Manifest)
	if err := together(groupsAtOnce(0), shardsInOrder(f.Layout), func(shard fsm.Group) error {
		m, _, err := f.check(shard)
		if err != nil {
			return err
		}
		return move.note(shard, m)
	}); err != nil {
		return nil, err
	}
	d, err := f.Load(fsm.Directory, nowhere{})
	if err != nil {
		return nil, err
	}
	return &movingIn{f, move, d.(*directory.Directory).LastTicket()}, move.note(fsm.Directory, d)
}

func mustSwitch(m fsm.StateMachine) bool { return !new(m.(policyHolder).Policy()).Has(model.LevelMax) }

// Stamps implements cluster.Source.
func (m *Manifest) Stamps() map[fsm.Group]fsm.Stamp {
	stamps := map[fsm.Group]fsm.Stamp{}
	for _, group := range groupsInOrder(m.Layout) {
		stamps[group] = m.stamp(group)
	}
	return stamps
}

// MomentMs implements cluster.Source.
func (m *Manifest) MomentMs() int64 { return m.TakenAt.UnixMilli() }

// stamp gives the restore an entry of its own, at the time of the group's last.
func (m *Manifest) stamp(group fsm.Group) fsm.Stamp {
	last := m.Shards[group.String()]
	return fsm.Stamp{Index: last.Index + 1, AtMs: last.AtMs}
}

// State implements cluster.Source.
func (b *movingIn) State(group fsm.Group, history fsm.Archive) (iter.Seq[[]byte], error) {
	m, err := b.Load(group, history)
	if err != nil {
		return nil, err
	}
	return b.state(group, m, b.repeatActs)
}

// state returns the snapshot with which the new cluster begins. The machine's archive holds all that is restored of its history.
// last, unless nil, ends the restore's own entry.
func (b *move) state(group fsm.Group, m fsm.StateMachine, last func(fsm.Group, fsm.StateMachine) error) (iter.Seq[[]byte], error) {
	err := b.prepare(group, m)
	if err == nil && last != nil {
		err = last(group, m)
	}
	if err != nil {
		return nil, err
	}
	return fsm.LazySnapshot(m), nil
}

// prepare makes the restore's own entry.
func (b *move) prepare(group fsm.Group, m fsm.StateMachine) error {
	switch shard := m.(type) {
	case *ledger.Shard:
		if err := shard.RecountPairs(b.manifest.MomentMs()); err != nil {
			return err
		}
	case *directory.Directory:
		b.catchUp(shard)
		shard.StartMovingIn()
		shard.ForgetNodes()
	}
	if mustSwitch(m) {
		if err := b.switchLevel(offline{m, b.manifest.stamp(group)}, group); err != nil {
			return fmt.Errorf("switching to feature level %d: %w", model.LevelMax, err)
		}
	}
	switch shard := m.(type) {
	case *torrent.Shard:
		if b.manifest.mayLackClaims() {
			shard.Outbox().SealUsage() // so that its marks hold
		}
		shard.NoteRestore()
	case *ledger.Shard:
		shard.ResumeFeed(b.manifest.MomentMs())
		if shard.NoteRestore(b.manifest.Layout); b.manifest.mayLackClaims() {
			marks := map[fsm.Group]uint64{}
			for source, seqs := range b.marks {
				marks[source] = seqs[group.Index()]
			}
			shard.FollowLostClaims(marks, b.lastMs)
		}
	case *directory.Directory:
		shard.NoteRestore(b.manifest.MomentMs())
		parent, err := b.manifest.epoch()
		if err != nil || b.manifest.mayLackClaims() {
			parent = 0
		}
		shard.NoteParent(parent)
	}
	return nil
}

func (b *move) switchLevel(caller fsm.Caller, group fsm.Group) error {
	if group != fsm.Directory {
		policy := b.policies[fsm.Directory]
		policy.Raise(model.LevelMax)
		return pipeline.SetPolicy(caller, group, &policy)
	}
	act := directory.RaisingAct(model.LevelMax, fmt.Sprintf("restored with feature level %d", model.LevelMax))
	if err := directory.RaiseTo(model.LevelMax).Do(caller, act, &codec.Empty{}); err != nil {
		return err
	}
	var recent directory.Convictions
	for _, shard := range b.manifest.Layout.MemberGroups() {
		recent = append(recent, b.convictions[shard]...)
	}
	_, err := directory.CountConvictions.Call(caller, group, &recent)
	return err
}

// offline is a fsm.Caller for one machine that no cluster runs. All its commands make one entry.
type offline struct {
	machine fsm.StateMachine
	at      fsm.Stamp
}

func (o offline) Propose(_ fsm.Group, command []byte) ([]byte, error) {
	return o.machine.Apply(o.at, command, true), nil
}

func (o offline) Query(_ fsm.Group, query []byte) ([]byte, error) { return o.machine.Query(query), nil }
