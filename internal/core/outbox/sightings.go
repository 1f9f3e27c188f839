package outbox

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A sighting is a Usage with an Endpoint. An erasure cannot reach the archive's batches, so from feature
// level 7 no sighting goes there. They add up to one for each member, and so can stay in memory.

func (u *Usage) isSighting() bool { return u.Endpoint.Address != 0 }

// sighting is the sum of one member's.
type sighting struct {
	Endpoint Endpoint
	Moved    bool
}

func (s *sighting) Code(c *codec.Coder) {
	s.Endpoint.Code(c)
	codec.Bool(c, &s.Moved)
}

// SpillAllButSightings is SpillUsage for the rest of it.
func (o *Outbox) SpillAllButSightings(destination fsm.Group, least int, archive fsm.Archive) {
	q := o.queueFor(destination)
	if q == nil || len(q.usage) < least {
		return
	}
	count := 0
	for i := range q.usage {
		if !q.usage[i].isSighting() {
			count++
		}
	}
	if count < least {
		return
	}
	var sightings []Usage
	rest := make([]Usage, 0, count)
	for i := range q.usage {
		if q.usage[i].isSighting() {
			sightings = append(sightings, q.usage[i])
		} else {
			rest = append(rest, q.usage[i])
		}
	}
	if len(sightings) > 0 {
		q.awaitAllUsage()
	}
	q.usage = rest
	o.SpillUsage(destination, least, archive)
	for i := range sightings {
		q.addUsage(&sightings[i])
	}
}

// awaitAllUsage has each finding that waits for some usage wait for all, whose order can then change.
func (q *queue) awaitAllUsage() {
	await := func(afterUsage *uint64) {
		if *afterUsage > q.usageCut {
			*afterUsage = q.usageCut + uint64(len(q.usage))
		}
	}
	q.findings = slices.Clone(q.findings) // a lazy snapshot may share them
	for i := range q.findings {
		await(&q.findings[i].afterUsage)
	}
	await(&q.shelf.afterUsage)
}

// holdSightings returns a batch without them.
func (q *queue) holdSightings(batch Batch) Batch {
	all := batch.Usage
	if !slices.ContainsFunc(all, func(u Usage) bool { return u.isSighting() }) {
		return batch
	}
	if batch.Usage = make([]Usage, 0, len(all)); q.heldSightings == nil {
		q.heldSightings = map[model.MemberID]sighting{}
	}
	for i := range all {
		if u := &all[i]; u.isSighting() {
			sum := q.heldSightings[u.Member]
			latest, moved := sum.Endpoint.Then(u.Endpoint)
			q.heldSightings[u.Member] = sighting{latest, moved || sum.Moved || u.Moved}
		} else {
			batch.Usage = append(batch.Usage, *u)
		}
	}
	if batch.Spilled() { // which an empty one would pass for
		batch.Usage = []Usage{{Member: all[0].Member}}
	}
	return batch
}

// offerSightings queues the held ones again. They may then follow later ones, which shows the same moves.
func (q *queue) offerSightings() {
	for _, member := range slices.Sorted(maps.Keys(q.heldSightings)) {
		held := q.heldSightings[member]
		q.addUsage(&Usage{Member: member, Endpoint: held.Endpoint, Moved: held.Moved})
	}
}
