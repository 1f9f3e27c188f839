package swarms

// Sweeper is the rules of a sweep.
type Sweeper struct {
	// DueAtMs is the time by which a swarm must have been last swept, and Records bounds those that are looked at.
	DueAtMs int64
	Records int
	// IsQuiet reports whether Expire would leave alone a packed record, which has that account and no Older.
	IsQuiet func(p *Peer, account []byte) bool
	// Expire is told if all records are quiet. The swarm is dropped if it returns true, and must then be empty.
	Expire func(sw *Swarm, quiet bool) (empty bool)
}

// A loop over swarms fetches sweepAhead bodies together, and of each up to fetchedBytesMax.
const sweepAhead, fetchedBytesMax = 16, 768

// Sweep takes swarms from the front of the queue to its back. It opens only those that have a buffer, or a record that is due.
// It reports whether it has reached its bound.
func (s *Store) Sweep(rules *Sweeper) (more bool) {
	t := s.table
	s.Settle(0)
	records := rules.Records
	for step := 0; len(s.sweepQueue) > 0 && records > 0; step++ {
		id := s.sweepQueue[0]
		r := t.row(id)
		if t.sweptAtMs(r) > rules.DueAtMs {
			break
		}
		if s.pauseAt(step); step%sweepAhead == 0 {
			t.fetchBodies(s.sweepQueue[:min(sweepAhead, len(s.sweepQueue))])
		}
		s.sweepQueue = s.sweepQueue[1:]
		quiet := !r.is(rowOpen) && t.isQuiet(r, rules)
		if quiet && r.records > 0 && !r.is(rowHasBuffer) && fits48(s.Clock.NowMs) {
			t.preservePacked(id)
			r.sweptAt.set(s.Clock.NowMs)
			s.sweepQueue, records = append(s.sweepQueue, id), records-int(r.records)-1
			continue
		}
		sw := s.openAlone(id)
		sw.takeBuffer()
		records -= len(sw.peers) + 1
		if sw.Preserve(); rules.Expire(sw, quiet) {
			s.packer.touched = s.packer.touched[:0]
			t.unindex(&sw.Hash)
			t.remove(id)
			s.discard(sw)
			continue
		}
		sw.sweptAtMs, sw.misfits, s.sweepQueue = s.Clock.NowMs, false, append(s.sweepQueue, id)
		s.Settle(0)
	}
	return records <= 0
}

func (t *table) sweptAtMs(r *row) int64 {
	if r.is(rowOpen) {
		return t.swarmOf(r).sweptAtMs
	}
	return r.sweptAt.ms()
}

func (t *table) isQuiet(r *row, rules *Sweeper) bool {
	b := t.bodyOf(r)
	for i := range b.records {
		if !rules.IsQuiet(&t.record, b.read(i, &t.record, &t.clients)) {
			return false
		}
	}
	return true
}

// fetchBodies reads the beginnings of some swarms into the cache, so that their misses overlap.
func (t *table) fetchBodies(ids []rowID) {
	for _, id := range ids {
		if r := t.row(id); r.body != 0 {
			t.fetched += t.bodies.Touch(r.body, fetchedBytesMax)
		}
	}
}
