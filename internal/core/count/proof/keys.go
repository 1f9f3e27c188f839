package proof

import (
	"encoding/binary"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// keys follows the key of one URL and endpoint, for the axiom Keys. Some clients keep their peer id and draw a key for each run.
// Others have one for each URL or address, or replace it every ten minutes. The zero value has heard no start.
type keys struct {
	// key was first heard at sinceMs, in a start from zero.
	key           uint32
	sinceMs       int64
	endpoint, url uint16
	// former has the keys before it, oldest first, so that a copy of an old start is known.
	former []byte
	// shown says that the client has begun a run under a fresh key, and mixed that a key has come in any other way, or returned.
	shown, mixed bool
}

// keyBytes is the size of a key in former, and formerMax bounds their number.
const keyBytes, formerMax = 4, 64

// keyed says how a run's key stands to the present one.
type keyed uint8

const (
	unkeyed keyed = iota
	underTheKey
	// underTheLastKey may have gone on under the present one, if that has replaced its own just before its end.
	underTheLastKey
	underAnEndedKey
)

func keyOf(a *model.Announce) uint32 { return uint32(model.Mix(a.Key)) }

// holds reports whether a is under the present key.
func (k *keys) holds(a *model.Announce) bool { return k.sinceMs != 0 && !k.mixed && k.key == keyOf(a) }

// mayHaveHad reports whether key may be a former one. Past formerMax only a deaf client's fingerprints still tell.
func (k *keys) mayHaveHad(key uint32, echoes bool) bool {
	for former := range slices.Chunk(k.former, keyBytes) {
		if binary.LittleEndian.Uint32(former) == key {
			return true
		}
	}
	return echoes && len(k.former) >= keyBytes*formerMax
}

// noteKey takes a request that is no copy, and reports whether it shows a reset.
func (s *runs) noteKey(a *model.Announce, q *request, echoes bool) (reset bool) {
	k, starts := &s.keys, q.event == model.EventStarted && q.counter.none()
	switch {
	case k.sinceMs == 0 && starts:
		*k = keys{key: keyOf(a), sinceMs: q.atMs, endpoint: q.endpoint, url: q.url}
	case k.sinceMs == 0 || k.mixed || q.url != k.url:
	case k.holds(a):
		k.endpoint = q.endpoint
	case q.endpoint != k.endpoint:
	case starts && k.mayHaveHad(keyOf(a), echoes):
	case starts:
		reset = slices.ContainsFunc(s.known(), func(p run) bool { return p.keyed == underTheKey && p.stopped })
		s.endKey(q.atMs-k.sinceMs < patienceMs)
		kept := slices.Clone(k.former[max(0, len(k.former)-keyBytes*(formerMax-1)):])
		k.former = binary.LittleEndian.AppendUint32(kept, k.key)
		k.key, k.sinceMs = keyOf(a), q.atMs
	default:
		k.shown, k.mixed = false, true
		s.count = len(slices.DeleteFunc(s.known(), func(p run) bool { return p.byKey }))
	}
	return reset
}

// endKey makes way for a fresh key. A brief one has not been replaced for its age.
func (s *runs) endKey(brief bool) {
	ended := 0
	for i := range s.known() {
		if p := &s.recent[i]; p.keyed == underTheKey && !brief {
			p.keyed, ended = underTheLastKey, ended+1
		} else if p.keyed != unkeyed {
			p.keyed, ended = underAnEndedKey, ended+1
		}
	}
	// A second key may be that of a second URL with the first one's name, whose start was slow.
	s.keys.shown = s.keys.shown || ended > 1
}

// partedByKey reports whether v is under a key that came after p's run.
func (s *runs) partedByKey(p *run, v sighting) bool {
	if !v.keyed || p.keyed <= underTheKey {
		return false
	}
	return p.keyed == underAnEndedKey || v.counter.Up < p.counter.Up || s.keys.sinceMs < v.readAfterMs
}

// fallsUnderKey reports whether v shows a reset under a fresh key. A second URL's stragglers have been given up.
func (s *runs) fallsUnderKey(v sighting) bool {
	return v.keyed && v.answered && !v.counter.none() && slices.ContainsFunc(s.known(), func(p run) bool {
		return p.keyed > underTheKey && v.counter.Up < p.counter.Up
	})
}

func (k *keys) code(c *codec.Coder, nearMs int64) {
	begun := k.sinceMs != 0
	if codec.Flags(c, &begun, &k.shown, &k.mixed); begun {
		codeName(c, &k.key)
		codec.Near(c, &k.sinceMs, nearMs)
		codec.Uint(c, &k.endpoint)
		codec.Uint(c, &k.url)
		codec.Borrowed(c, &k.former)
	}
	if len(k.former)%keyBytes != 0 {
		c.Fail("a former key is cut short")
	}
}
