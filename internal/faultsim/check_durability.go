package faultsim

import (
	"math/bits"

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

// durabilityCheck is promise 1. Besides the totals it checks their two causes,
// which fail at once where a total would fail only after an unlucky crash: an
// entry is on a majority of disks before it is applied, and is never replaced.
type durabilityCheck struct {
	world              *world
	sent, acknowledged map[model.MemberID]totals
	// holders has, for each term in which an entry was written, a bit for each node that synced it.
	holders  map[entryName]map[uint64]uint64
	commands map[entryName][]applied
}

type applied struct {
	atMs     int64
	checksum uint64
}

func newDurabilityCheck(w *world) durabilityCheck {
	return durabilityCheck{
		world: w, sent: map[model.MemberID]totals{}, acknowledged: map[model.MemberID]totals{},
		holders: map[entryName]map[uint64]uint64{}, commands: map[entryName][]applied{},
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
		for _, entry := range record.Entries {
			name := entryName{record.Group, entry.GetIndex()}
			if c.holders[name] == nil {
				c.holders[name] = map[uint64]uint64{}
			}
			c.holders[name][entry.GetTerm()] |= 1 << node
		}
	}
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
	copies := 0
	for _, nodes := range c.holders[name] {
		copies = max(copies, bits.OnesCount64(nodes))
	}
	if copies <= min(c.world.shape.nodes, roster.VotersMin)/2 {
		c.world.fail(durability, "entry %d of %v is applied while %d disks hold it", at.Index, m.group, copies)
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
