package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// One entry in a torrent shard's log splits it. Each replica that applies the entry makes the other half the first
// state of a new group, the child, whose members are the parent's at that entry. Nothing crosses the network. See also child.go.
//
// These hold throughout:
//
//   - A node's layout has only committed splits. Every frame carries their number, so a node knows of
//     a split before it has any answer that followed it.
//   - The parent's log is the only source of the child until a majority has saved that. So a replica takes no
//     snapshot past the entry, and changes no member, until it has saved its child and heard of that one's leader.
//   - A child's id is used again only by a replica in doubt. See spell.
//   - A replica that passes the entry by a snapshot, or is removed first, keeps its vote in the child as a stub:
//     a replica below its floor that has no state. So being away during a split costs no majority later.

const (
	// firstIndex is that of a child's first snapshot, and stubIndex that of a stub's empty one.
	firstIndex, stubIndex = 2, 1
	// splitRetry is the pause before a leader asks its shard again, which may be waiting for a backup.
	splitRetry = time.Second
)

// ChildStart stands for a child's first stamp, for a reader of its log that does not know the time of the split.
func ChildStart() fsm.Stamp { return fsm.Stamp{Index: firstIndex} }

// A spell names a time in which a node's disk has never gone back. It is drawn for each Incarnation, and the restart marker
// holds it as an id of no node. A split's entry names each node's spell. If that is still
// the node's own and its log has no child, it has never had one. Otherwise the child starts in doubt.
type spell uint32

// The life in a child's id is a set bit, the origin, the child's index and the spell. The origin is those bits of the parent's id.
const (
	spellBits, spellMask = 23, 1<<23 - 1
	originMask, heirBit  = (1<<15 - 1) << (spellBits + 8), lifeLimit / 2
)

func (s spell) id() ID { return newID(0, uint64(s)) }

func (id ID) spell() spell { return spell(id>>nodeBits) & spellMask }

// heir returns a replica's id in a child, or in any later descendant.
func (id ID) heir(child fsm.Group, during spell) ID {
	return newID(id.Node(), heirBit|uint64(id>>nodeBits)&originMask|uint64(child.Index())<<spellBits|uint64(during&spellMask))
}

// splitNote is the note in a fsm.Split.
type splitNote struct {
	spells map[roster.NodeID]spell
	// keepsSuspension has the child begin with its parent's suspension, if there is one.
	keepsSuspension bool
}

func (n *splitNote) Code(c *codec.Coder) {
	if codec.Map(c, &n.spells, codec.Uint[roster.NodeID], codec.Uint[spell]); codec.Tail(c, n.keepsSuspension) {
		codec.Bool(c, &n.keepsSuspension)
	}
}

// splitCount is the version of the sender's layout, as an item of a frame.
type splitCount int

func (*splitCount) tag() tag { return tagSplitCount }

func (n *splitCount) Code(c *codec.Coder) { codec.Int(c, n) }

// Layout returns the newest shard map that this node knows.
func (h *Host) Layout() fsm.Layout { return h.layout }

// hearSplits adds the groups of the splits that are news.
func (h *Host) hearSplits(splits int) {
	for h.layout.Splits < splits && h.layout.TorrentShards < fsm.ShardsMax {
		h.layout = h.layout.AfterSplits(h.layout.Splits + 1)
		_, name := h.layout.Sides(h.layout.Splits)
		g := &group{name: name, route: route{servedAt: h.awake}, beginning: h.readiness.caughtUp}
		// A caller may be ranging over the old slice.
		h.groups, h.groupByName[name] = slices.Insert(slices.Clone(h.groups), slices.Index(h.layout.Groups(), name), g), g
		h.nodeHeartbeats.urgent = true
		if h.env.OnSplit != nil {
			h.env.OnSplit(h.layout)
		}
	}
}

// layoutWith returns the first version from this node's on that has all the groups.
func layoutWith[T any](layout fsm.Layout, groups map[fsm.Group]T) fsm.Layout {
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		layout = layout.Including(name)
	}
	return layout
}

// maybeProposeSplit logs the shard's next split, if that is wanted and its turn has come.
func (r *replica) maybeProposeSplit() {
	h, lead := r.host, r.lead
	if r.group.name.Kind() != fsm.KindTorrent || h.awake < lead.splitAfter || r.applied < lead.configurableAt {
		return
	}
	number := h.layout.AfterSplits(r.lastSplit).NextSplit(r.group.name)
	if !h.splitIsDue(number) || r.guardsChild() || r.unsaved() {
		return
	}
	named := splitNote{spells: map[roster.NodeID]spell{}, keepsSuspension: h.config.Level.Follows(model.SuspensionsAreHandedOn)}
	for _, id := range r.handed.Members.all() {
		named.spells[id.Node()] = cmp.Or(h.incarnations[id.Node()].Spell, h.nodeHeartbeatOf(id.Node()).info.Spell)
	}
	if len(lead.callers) > 0 {
		r.propose() // so that the split begins its entry
	}
	split := fsm.Split{Number: number, Note: codec.Encode(&named)}
	if r.lead == lead && r.pack(caller{count: 1}, &request{Kind: Command, Body: packed(nil).add(split.Encode())}) {
		lead.splitAfter = h.awake + splitRetry
	}
}

// splitIsDue has each split wait until the child of the one before serves.
func (h *Host) splitIsDue(number int) bool {
	if h.layout.AfterSplits(number).TorrentShards > int(h.plan.WantedShards) || number > h.layout.Splits+1 {
		return false
	}
	_, last := h.layout.Sides(number - 1)
	return h.plan.Places(last) && h.served(h.groupByName[last])
}

// beginsWithSplit tells a follower that callers will soon wait for its child.
func (p packed) beginsWithSplit() bool {
	for command := range p.items() {
		return fsm.IsSplit(command)
	}
	return false
}

// offshoot is what a split has made.
type offshoot struct {
	splitNote

	number int
	half   fsm.Half
}

// split applies a fsm.Split, and returns the reply for its caller.
func (w *worker) split(t *task, command []byte) []byte {
	made := new(offshoot)
	fsm.KeepHalf(w.stateMachine, &made.half)
	reply := w.stateMachine.Apply(t.stamp, command, true)
	if fsm.KeepHalf(w.stateMachine, nil); made.half == nil {
		return reply
	}
	var request fsm.Split
	_ = codec.Decode(command[1:], &request) // as the Machine has
	t.offshoot, made.number = made, request.Number
	_ = codec.Decode(request.Note, &made.splitNote) // without them the child starts in doubt
	return reply
}

// branch starts this node's replica of a child. at describes the parent as of the split.
func (r *replica) branch(made *offshoot, at checkpoint) {
	h := r.host
	_, name := h.layout.Sides(made.number)
	g := h.groupByName[name]
	heirs := func(ids []ID) (heirs []ID) {
		for _, id := range ids {
			heirs = append(heirs, id.heir(name, made.spells[id.Node()]))
		}
		return heirs
	}
	splitAt, inherited := at.Index, at.Members.Suspension
	at.position, at.Terms = position{Term: 1, Index: firstIndex}, nil
	at.Members = membership{position: at.position, Voters: heirs(at.Members.Voters), Learners: heirs(at.Members.Learners), Outgoing: heirs(at.Members.Outgoing)}
	first := state{ID: r.state.ID.heir(name, made.spells[h.config.Self])}
	if inherited.Voter != 0 && made.keepsSuspension {
		at.Members.Suspension = suspension{at.position, heirs([]ID{inherited.Voter})[0]}
		if inherited.position == r.suspensions.waived {
			first.Waived = at.position
		}
	}
	first.Snapshot = at
	g.hearMembers(at.Members)
	r.children, r.splitAt = append(r.children, g), splitAt
	h.env.Logger.Info("shard split", "shard", r.group.name.String(), "new", name.String())
	switch {
	case g.replica != nil && g.replica.awaitsParent():
		g.replica.resume(made.half)
	case at.Members.has(first.ID) && g.untouched():
		h.counters[splitsApplied]++
		if first.ID.spell() == h.spell && r.mayLendLog(splitAt) {
			first.SplitAt = splitAt
			r.save(Record{}) // for its commit index
		}
		h.startChild(g, first, made.half, r.lead != nil)
	}
}

// untouched reports whether this node's log has never had a replica of the group, and none is on its way.
func (g *group) untouched() bool { return !g.recorded && !g.starting && g.replica == nil }

// guardsChild reports whether the replica's log is still needed to start a child.
func (r *replica) guardsChild() bool { return len(r.children) > 0 }

// releaseChildren forgets those that no longer need the log.
func (r *replica) releaseChildren() {
	if !r.guardsChild() {
		return
	}
	r.children = slices.DeleteFunc(r.children, func(g *group) bool { return !g.starting && !g.unsaved() && g.route.term > 0 })
	if !r.guardsChild() {
		r.host.SnapshotSoon(r.group.name) // which spares a restart the split
	}
}

// inherits reports whether this node's replica of a child is to come from that of its parent.
// Unless it is nil, past is the replica that has gone past the split without making the child.
func (h *Host) inherits(g *group) (_ bool, past *replica) {
	if h.layout.SplitOf(g.name) == 0 || !g.untouched() {
		return g.starting, nil
	}
	ancestor, split := h.nearestAncestor(g)
	if ancestor == nil || ancestor.starting || ancestor.replica.lastSplit < split {
		return ancestor != nil, nil
	}
	return g.members.Index == 0 || ancestor.replica.heirIn(g) != 0, ancestor.replica
}

// nearestAncestor returns that of a child's ancestors which last had its torrents and has state on
// this node, or soon will. split is the one at which it parts with them.
func (h *Host) nearestAncestor(g *group) (_ *group, split int) {
	for h.layout.SplitOf(g.name) > 0 {
		split = h.layout.SplitOf(g.name)
		parent, _ := h.layout.Sides(split)
		if g = h.groupByName[parent]; g.starting || g.replica != nil && g.replica.trust() != Empty {
			return g, split
		}
	}
	return nil, 0
}

// passVote starts a stub if the replica's heir votes in a child. It reports false once there is nothing to wait for.
func (r *replica) passVote(child *group) (waits bool) {
	if id := r.heirIn(child); id != 0 && child.untouched() {
		r.host.startStub(child, id)
	}
	return child.starting || child.untouched() && child.members.Index == 0
}

// heirIn returns the replica's heir among a child's voters, or zero.
func (r *replica) heirIn(child *group) ID {
	for _, id := range child.members.voting() {
		if id == r.state.ID.heir(child.name, id.spell()) {
			return id
		}
	}
	return 0
}

// leave gives up a replica that its group has removed. Its children may still count on its votes, so those are passed on first.
func (r *replica) leave() {
	waits := r.lendsLog()
	for _, g := range r.host.groups {
		if ancestor, _ := r.host.nearestAncestor(g); ancestor == r.group && r.passVote(g) {
			waits = true
		}
	}
	if !waits {
		r.giveUp(removedReplicas, "its group has removed it")
	}
}

func (h *Host) startStub(g *group, id ID) {
	h.counters[stubsStarted]++
	first, empty := position{Term: 1, Index: firstIndex}, position{Term: 1, Index: stubIndex}
	members := membership{position: empty, Voters: g.members.voting(), Suspension: g.members.Suspension}
	h.startChild(g, state{ID: id, Floor: first, Needed: first, Snapshot: checkpoint{position: empty, Members: members}}, nil, false)
}

// maybePlaceChild tells the roster, on its leader, of a shard that it does not place yet.
func (h *Host) maybePlaceChild() {
	for number := 1; number <= h.layout.Splits && h.awake >= h.markAt && h.Leads(fsm.Roster); number++ {
		if parent, child := h.layout.Sides(number); !h.plan.Places(child) {
			h.markAt = h.awake + requestTimeout
			h.Submit(fsm.Roster, Command, roster.PlaceChild.Encode(&roster.Sides{Parent: parent, Child: child}), func([]byte, error) {})
		}
	}
}
