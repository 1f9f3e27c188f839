package count

import (
	"encoding/binary"

	v1 "github.com/lanternhold/lanternhold/internal/core/frozen/count/v1"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	hourMs = 60 * 60 * 1000
	// refreshHours is the age from which an entry is added again when its announce is repeated.
	// Entries are kept that much longer than the horizon. It is chosen, and trades space alone.
	refreshHours = 4
	// historyBytesMax bounds one peer's history. It is chosen: at the measured 6 to 10 bytes
	// an entry, it holds a different announce every 20 s for three days.
	historyBytesMax = 128 << 10
)

// history holds the distinct announces of a peer within the horizon. It holds their
// values and no hashes, so a new announce is never taken for a replay.
//
// Each entry but the last is stored as its difference from the next, in varints that are
// read from the end. So adding one appends a few bytes, and expiry cuts off the front.
type history struct {
	// bytes holds the fingerprints from feature level 1, if any, and then the entries.
	bytes       []byte
	legacyBytes int64
	last        entry
	// ceiling is the highest volume so far. An announce above it is new without a search.
	ceiling int64
	// expiresHour is the hour of the second entry. An announce is repeated until the
	// next one comes, so that is when the first was last heard.
	expiresHour int64
	// Announces up to the volume of forgotten count as seen until forgottenHour expires.
	// They stand for the entries that did not fit.
	forgotten, forgottenHour int64
	// keptStops says, from feature level 3, that no stopped is among those.
	keptStops bool
	// checked says, from feature level 3, that the notes of former peers have a check beside their key (turns.go).
	checked bool

	index *Index // or nil; it is not encoded
}

type entry struct {
	amounts
	left  int64
	hour  int64 // of Unix time
	key   uint32
	check uint32 // zero but in a note
	event model.Event
}

func entryOf(x *report) entry {
	e := entry{amounts: x.amounts, left: x.left, hour: x.nowMs / hourMs, key: x.key, check: x.check, event: x.event}
	if e.event > model.EventStopped {
		e.event = model.EventNone
	}
	return e
}

func (e *entry) matches(other *entry) bool {
	return e.amounts == other.amounts && e.left == other.left && e.event == other.event
}

// An entry's bytes end with a header: its event, and above that a bit for each
// difference that is not zero.
const (
	eventBits   = 2
	differences = 5
)

func (e *entry) appendBefore(dst []byte, next *entry) []byte {
	header := uint64(e.event)
	down := next.down - e.down
	for i, difference := range [differences]int64{
		next.up - e.up, down, next.left - e.left + down, next.hour - e.hour, int64(next.check^e.check)<<32 | int64(next.key^e.key),
	} {
		if difference != 0 {
			dst, header = binary.AppendVarint(dst, difference), header|1<<(eventBits+i)
		}
	}
	return binary.AppendUvarint(dst, header)
}

// stepBack turns e into the entry before it, which is the last in bytes, and returns the rest.
func (e *entry) stepBack(bytes []byte) []byte {
	header, bytes := cutVarint(bytes)
	var d [differences]int64
	for i := differences - 1; i >= 0; i-- {
		if header&(1<<(eventBits+i)) != 0 {
			var zigzag uint64
			zigzag, bytes = cutVarint(bytes)
			d[i] = int64(zigzag>>1) ^ -int64(zigzag&1)
		}
	}
	e.up, e.down, e.left, e.hour = e.up-d[0], e.down-d[1], e.left+d[1]-d[2], e.hour-d[3]
	e.key, e.check, e.event = e.key^uint32(d[4]), e.check^uint32(d[4]>>32), model.Event(header%(1<<eventBits))
	return bytes
}

// cutVarint removes the last of a row of varints. Only the last byte of each lacks the top bit.
func cutVarint(bytes []byte) (value uint64, rest []byte) {
	i := len(bytes) - 1
	if i < 0 {
		return 0, bytes
	}
	for value = uint64(bytes[i]); i > 0 && bytes[i-1] >= 0x80; i-- {
		value = value<<7 | uint64(bytes[i-1]&0x7f)
	}
	return value, bytes[:i]
}

func (h *history) entries() []byte { return h.bytes[h.legacyBytes:] }

func (h *history) begin(x *report) { h.last, h.ceiling = entryOf(x), x.volume() }

func (h *history) add(x *report) {
	e := entryOf(x)
	if len(h.bytes) == 0 {
		h.expiresHour = e.hour
	}
	h.bytes, h.last, h.ceiling = h.last.appendBefore(h.bytes, &e), e, max(h.ceiling, x.volume())
	if len(h.entries()) > historyBytesMax {
		volume, stop := h.keep(func(_ *entry, keptBytes int) bool { return keptBytes < historyBytesMax*3/4 })
		h.keptStops = x.level3 && !stop && (h.keptStops || h.forgottenHour == 0)
		h.forgotten, h.forgottenHour = max(h.forgotten, volume), e.hour
	}
}

// expire forgets the announces that were last heard before horizonAtMs.
func (h *history) expire(horizonAtMs int64) {
	hour := horizonAtMs/hourMs - refreshHours
	if h.forgottenHour < hour {
		h.forgotten, h.forgottenHour, h.keptStops = 0, 0, false
	}
	if len(h.bytes) > 0 && h.expiresHour < hour {
		h.bytes, h.legacyBytes = h.bytes[h.legacyBytes:], 0
		h.keep(func(next *entry, _ int) bool { return next.hour >= hour })
	}
}

// keep walks back from the last entry while wanted agrees to the one before next. It
// drops the rest, and returns the highest volume among them, and whether one was a stopped.
func (h *history) keep(wanted func(next *entry, keptBytes int) bool) (dropped int64, stop bool) {
	all := h.entries()
	e, rest, expiresHour := h.last, all, int64(0)
	for len(rest) > 0 && wanted(&e, len(all)-len(rest)) {
		expiresHour = e.hour
		rest = e.stepBack(rest)
	}
	cut := len(rest)
	for len(rest) > 0 {
		rest = e.stepBack(rest)
		dropped, stop = max(dropped, e.volume()), stop || e.event == model.EventStopped
	}
	h.bytes = append(h.bytes[:h.legacyBytes], all[cut:]...)
	h.index.reset()
	if h.legacyBytes == 0 {
		h.expiresHour = expiresHour
	}
	return dropped, stop
}

// recollection is what the history knows of an announce.
type recollection struct {
	seen        bool // its event, counters and left
	seenWithKey bool // those, under its key
	keyKnown    bool // only if asked for
	fading      bool // it was seen, but so long ago that it must be added again
	// latest and latestLeft are of the newest entry under its key, if search found one.
	latest     amounts
	latestLeft int64
}

// note takes in one entry, from the newest back.
func (known *recollection) note(e, want *entry, last bool) {
	sameKey := e.key == want.key && e.check == want.check
	if sameKey && !known.keyKnown {
		known.keyKnown, known.latest, known.latestLeft = true, e.amounts, e.left
	}
	if e.matches(want) {
		known.fading = known.fading || !known.seen && !last && want.hour-e.hour > refreshHours
		known.seen, known.seenWithKey = true, sameKey
	}
}

// has reports whether x's counters have come with another event.
func (h *history) has(x *report, event model.Event) bool {
	want := entryOf(x)
	want.event = event
	known, _ := h.search(&want)
	return known.seen
}

func (h *history) recall(x *report, a *model.Announce, askKey bool) (known recollection) {
	want, oldestKey := entryOf(x), h.last.key
	if x.volume() <= h.ceiling || askKey {
		known, oldestKey = h.search(&want)
	}
	if h.forgottenHour != 0 && x.volume() <= h.forgotten && (!h.keptStops || x.event != model.EventStopped) {
		known.seen = true
		known.seenWithKey = known.seenWithKey || oldestKey == want.key
		known.keyKnown = true
	}
	if legacy := v1.Fingerprints(h.bytes[:h.legacyBytes]); len(legacy) > 0 {
		known.seen = known.seen || legacy.Has(a)
		known.keyKnown = known.keyKnown || askKey && legacy.HasKey(a)
	}
	return known
}
