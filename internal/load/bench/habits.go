package bench

import (
	"bytes"
	"math/rand/v2"
	"strconv"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file is what stock clients do besides reporting their counters: they echo a tracker id, and pause and resume.

// trackerID holds the usual ids without a pointer. A longer one is in population.longIDs.
type trackerID struct {
	length uint8
	bytes  [63]byte
}

const longID = 255

// trackerIDIn returns the `tracker id` of a bencoded reply, in which it follows the peers.
func trackerIDIn(body []byte) string {
	const key = "10:tracker id"
	at := bytes.LastIndex(body, []byte(key))
	if at < 0 {
		return ""
	}
	length, rest, _ := bytes.Cut(body[at+len(key):], []byte(":"))
	if n, err := strconv.ParseUint(string(length), 10, 16); err == nil && int(n) <= len(rest) {
		return string(rest[:n])
	}
	return ""
}

func (p *population) isDeaf(index int) bool {
	return float64(model.Mix(^uint64(index))%10_000) < 100*p.options.DeafPercent
}

// keepID takes the id of a reply. A reply without one leaves the last.
func (p *population) keepID(index int, id string) {
	switch kept := &p.peers[index].id; {
	case id == "" || p.isDeaf(index):
	case len(id) > len(kept.bytes):
		kept.length = longID
		p.longIDs.Store(index, id)
	default:
		kept.length = uint8(copy(kept.bytes[:], id))
	}
}

// appendID appends the parameter that echoes a peer's id, if it has one. Lanternhold's ids need no escapes.
func (p *population) appendID(dst []byte, index int) []byte {
	switch kept := &p.peers[index].id; kept.length {
	case 0:
		return dst
	case longID:
		value, _ := p.longIDs.Load(index)
		id, _ := value.(string)
		return append(append(dst, "&trackerid="...), id...)
	default:
		return append(append(dst, "&trackerid="...), kept.bytes[:kept.length]...)
	}
}

// mayPause makes some announces a stopped. Only a client with an id pauses, since the benchmark's
// runs are so quick and so alike that no tracker could tell a deaf client's from replays.
func (p *population) mayPause(e *peer, random *rand.Rand) {
	if e.id.length > 0 && 100*float64(p.options.mixDivisor())*random.Float64() < p.options.PausePercent {
		e.stopped, e.unacknowledged = true, true
	}
}

// beginRun resets the counters. All their bytes must be acknowledged.
func (e *peer) beginRun() {
	e.pastUp, e.pastDown = e.pastUp+e.uploaded, e.pastDown+e.downloaded
	e.uploaded, e.downloaded, e.started, e.stopped = 0, 0, false, false
}
