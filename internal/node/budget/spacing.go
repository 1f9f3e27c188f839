package budget

import "time"

// A node with idle cores hardly feels a collection. On a busy one each collection slows announces for a
// few tenths of a second, so it trades memory for fewer. These are chosen; see journal/rare-collections.md.
const (
	// busyPercent of its cores make a node busy, for busyFor.
	busyPercent, busyFor = 40, 30 * time.Second
	// beatsApartMax is a power of two. Nodes that choose different spacings thus still collect together.
	beatsApartMax = 8
	// A busy node may gather so much garbage for each live byte, up to busyGarbageBytesMax.
	busyGarbagePerLive, busyGarbageBytesMax = 2, 1 << 30
	// busyGCPercent keeps the runtime's own trigger beyond that.
	busyGCPercent = 400
)

// busyGarbageAllowed is garbageAllowed on the beat, for a busy node.
func (u usage) busyGarbageAllowed(budget uint64) uint64 {
	wanted := min(busyGarbagePerLive*u.live, busyGarbageBytesMax, u.garbageAllowed(budget, false))
	return max(wanted, u.garbageAllowed(budget, true))
}

// spacing decides on which beats a node collects.
type spacing struct {
	last           beat
	busyUntil      time.Time
	garbagePerBeat uint64
}

// beat is a process's counters at one collectionBeat.
type beat struct {
	at             time.Time
	cpu            time.Duration
	allocatedBytes uint64
}

func (s *spacing) note(b beat, cores int) {
	if took := b.at.Sub(s.last.at); !s.last.at.IsZero() && took > 0 {
		s.garbagePerBeat = uint64(float64(b.allocatedBytes-s.last.allocatedBytes) * float64(collectionBeat) / float64(took))
		if 100*(b.cpu-s.last.cpu) >= busyPercent*took*time.Duration(cores) {
			s.busyUntil = b.at.Add(busyFor)
		}
	}
	s.last = b
}

func (s *spacing) busy() bool { return s.last.at.Before(s.busyUntil) }

// garbageAllowed returns how much garbage starts a collection on the last beat.
func (s *spacing) garbageAllowed(u usage, budget uint64) uint64 {
	usual := u.garbageAllowed(budget, true)
	if !s.busy() {
		return usual
	}
	// The beat is passed over if the garbage also fits until one that is a multiple of a higher power of two.
	most, number := u.busyGarbageAllowed(budget), s.last.at.UnixNano()/int64(collectionBeat)
	if number%beatsApartMax == 0 {
		return usual
	}
	return max(usual, most-min(most, uint64(number&-number)*s.garbagePerBeat))
}
