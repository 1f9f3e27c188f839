package faultsim

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

type totals struct{ uploaded, downloaded int64 }

func (t totals) plus(u totals) totals {
	return totals{t.uploaded + u.uploaded, t.downloaded + u.downloaded}
}

func totalsOf(account *ledger.Account) totals { return totals{account.Claimed, account.Downloaded} }

// durabilityCheck is promise 1. Besides the totals it checks their causes,
// which fail at once where a total would fail only after an unlucky crash: an entry
// is on a majority of disks, in two zones, before it is applied. It is never replaced, and
// no replica votes for two others in one term.
type durabilityCheck struct {
	world              *world
	sent, acknowledged map[model.MemberID]totals
	// holders has, for each term in which an entry was written, a bit for each node that synced it.
	holders  map[entryName]map[uint64]uint64
	commands map[entryName][]applied
	votes    map[ballot]replica.ID
}

type ballot struct {
	voter replica.ID
	term  uint64
}

type applied struct {
	atMs     int64
	checksum uint64
}

func newDurabilityCheck(w *world) durabilityCheck {
	return durabilityCheck{
		world: w, sent: map[model.MemberID]totals{}, acknowledged: map[model.MemberID]totals{},
		holders: map[entryName]map[uint64]uint64{}, commands: map[entryName][]applied{}, votes: map[ballot]replica.ID{},
	}
}

func (c *durabilityCheck) noteSent(member model.MemberID, rise totals) {
	c.sent[member] = c.sent[member].plus(rise)
}

func (c *durabilityCheck) noteAcknowledged(member model.MemberID, rise totals) {
	c.world.counts["announces_acknowledged"]++
	c.acknowledged[member] = c.acknowledged[member].plus(rise)
}

func (c *durabilityCheck) noteSynced(node roster.NodeID, records []replica.Record) {
	for _, record := range records {
		c.noteSavedVote(&record)
	}
	c.noteWritten(node, records)
}

// noteWritten takes records that a crash may have lost. A vote among them binds only once it is sent, or found at a start.
func (c *durabilityCheck) noteWritten(node roster.NodeID, records []replica.Record) {
	for _, record := range records {
		for _, entry := range record.Entries {
			name := entryName{record.Group, entry.GetIndex()}
			if c.holders[name] == nil {
				c.holders[name] = map[uint64]uint64{}
			}
			c.holders[name][entry.GetTerm()] |= 1 << node
		}
	}
}

// noteFound takes what a node finds in its log when it starts.
func (c *durabilityCheck) noteFound(saved map[fsm.Group]*replica.Saved) {
	for _, group := range slices.Sorted(maps.Keys(saved)) {
		c.noteSavedVote(&replica.Record{Group: group, State: saved[group].State})
	}
}

func (c *durabilityCheck) noteSavedVote(record *replica.Record) {
	voter, term, candidate, err := record.Vote()
	c.world.must(err)
	c.noteVote(record.Group, voter, term, candidate)
}

// noteVote takes a vote that binds, since it was synced, found at a start, or sent.
func (c *durabilityCheck) noteVote(group fsm.Group, voter replica.ID, term uint64, candidate replica.ID) {
	if candidate == 0 || candidate == voter {
		return // A vote for itself may only be a spent one.
	}
	if earlier := c.votes[ballot{voter, term}]; earlier != 0 && earlier != candidate {
		c.world.fail(durability, "node %d votes for nodes %d and %d in term %d of %v", voter.Node(), earlier.Node(), candidate.Node(), term, group)
	}
	c.votes[ballot{voter, term}] = candidate
}

func (c *durabilityCheck) noteApplied(m *watched, at fsm.Stamp, command []byte) {
	name, now := entryName{m.group, at.Index}, applied{at.AtMs, checksum(command)}
	if earlier := c.commands[name]; m.ordinal < len(earlier) {
		if earlier[m.ordinal] != now {
			c.world.fail(durability, "node %d applies another entry %d of %v than was applied before", m.process.id, at.Index, m.group)
		}
		return
	}
	c.commands[name] = append(c.commands[name], now)
	var holders uint64
	for _, term := range slices.Sorted(maps.Keys(c.holders[name])) {
		if nodes := c.holders[name][term]; bits.OnesCount64(nodes) >= bits.OnesCount64(holders) {
			holders = nodes
		}
	}
	if copies := bits.OnesCount64(holders); copies <= c.world.fewestVoters/2 {
		c.world.fail(durability, "entry %d of %v is applied while %d disks hold it", at.Index, m.group, copies)
	}
	if c.world.inOneZone(holders) {
		c.world.fail(durability, "entry %d of %v is applied while only one zone holds it", at.Index, m.group)
	}
}

// noteRead holds a total against what has been sent so far.
func (c *durabilityCheck) noteRead(member model.MemberID, account *ledger.Account) {
	if got, sent := totalsOf(account), c.sent[member]; got.uploaded > sent.uploaded || got.downloaded > sent.downloaded {
		c.world.fail(durability, "member %d has %+v counted and has sent only %+v", member, got, sent)
	}
}

// conclude runs once every announce has been acknowledged and delivered.
func (c *durabilityCheck) conclude(member model.MemberID, account *ledger.Account) {
	if got, want := totalsOf(account), c.acknowledged[member]; got != want {
		c.world.fail(durability, "member %d has %+v counted and %+v acknowledged", member, got, want)
	}
}
