package v1

import (
	"encoding/binary"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Fingerprints age through three tiers, so that their cost follows activity and
// is bounded, and none is forgotten before the horizon.
const (
	// recentPrints lie in the Record. An idle seeder never needs more.
	recentPrints = 2
	// blocksMax full blocks hold the three days of a busy peer that announces twice an hour.
	blocksMax = 13
	// filterBytes is the size of one generation of the Bloom filter that takes an
	// impatient peer's overflow. A false hit holds one announce back.
	filterBytes = 1024
)

type seen struct {
	// ceiling is the highest volume so far. An announce above it is certainly new,
	// which spares the common case any search.
	ceiling rough
	recent  [recentPrints]uint32 // newest first; zero is none
	blocks  blockID              // the newest
}

func volume(a *model.Announce) int64 { return model.Add(a.Uploaded, a.Downloaded) }

func fingerprint(a *model.Announce, salt uint32) uint32 {
	event := a.Event
	if event == model.EventPaused {
		event = model.EventNone
	}
	h := model.Mix(uint64(salt)<<8 | uint64(event) + 1)
	h = model.Mix(h + uint64(a.Uploaded))
	h = model.Mix(h + uint64(a.Downloaded))
	return max(1, uint32(model.Mix(h+uint64(a.Left))))
}

// keyPrint marks a key as having come with a started at zero.
func keyPrint(key uint32) uint32 { return max(1, uint32(model.Mix(^uint64(key)))) }

// remember adds a fingerprint, and reports whether it was there already.
func (m *Memory) remember(r *Record, hash uint32, volume, nowMs int64) bool {
	if roughly(volume) > r.seen.ceiling {
		r.seen.ceiling = roughly(volume)
	} else if m.contains(r, hash) {
		return true
	}
	if oldest := r.seen.recent[recentPrints-1]; oldest != 0 {
		m.store(r, oldest, nowMs)
	}
	copy(r.seen.recent[1:], r.seen.recent[:])
	r.seen.recent[0] = hash
	return false
}

func (m *Memory) contains(r *Record, hash uint32) bool {
	if slices.Contains(r.seen.recent[:], hash) {
		return true
	}
	for i := r.seen.blocks; i != 0; i = *m.blocks.at(i).older() {
		if slices.Contains(m.blocks.at(i).slots(), hash) {
			return true
		}
	}
	return r.rare != 0 && slices.ContainsFunc(m.rare.at(r.rare).filters, func(f *filter) bool { return f.contains(hash) })
}

func (m *Memory) store(r *Record, hash uint32, nowMs int64) {
	link := &r.seen.blocks
	if !m.blocks.add(link, hash, nowMs) {
		return
	}
	for n := 0; n < blocksMax && *link != 0; n++ {
		link = m.blocks.at(*link).older()
	}
	if *link != 0 {
		m.rareOf(r).spill(m.blocks.at(*link), nowMs)
		m.blocks.drop(link)
	}
}

// codeWords codes up to blockPrints hashes, which varints would only lengthen.
func codeWords(c *codec.Coder, words []uint32) {
	var raw [4 * blockPrints]byte
	for i, word := range words {
		binary.LittleEndian.PutUint32(raw[4*i:], word)
	}
	codec.Fixed(c, raw[:4*len(words)])
	if c.Decoding() {
		for i := range words {
			words[i] = binary.LittleEndian.Uint32(raw[4*i:])
		}
	}
}

// filter is a Bloom filter with two probes. It takes a day's overflow, so that
// a long-lived peer's filters expire instead of filling up.
type filter struct {
	bits                     [filterBytes]byte
	createdAtMs, writtenAtMs int64
}

func (f *filter) Code(c *codec.Coder) {
	codec.Fixed(c, f.bits[:])
	codec.Int(c, &f.createdAtMs)
	codec.Int(c, &f.writtenAtMs)
}

func probes(hash uint32) [2]uint32 {
	return [2]uint32{hash % (filterBytes * 8), (hash >> 16) % (filterBytes * 8)}
}

func (f *filter) contains(hash uint32) bool {
	for _, bit := range probes(hash) {
		if f.bits[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}

func (r *rare) spill(b block, nowMs int64) {
	if len(r.filters) == 0 || nowMs-r.filters[len(r.filters)-1].createdAtMs > model.DayMs {
		r.filters = append(r.filters, &filter{createdAtMs: nowMs})
	}
	f := r.filters[len(r.filters)-1]
	f.writtenAtMs = nowMs
	for _, hash := range b.slots() {
		for _, bit := range probes(hash) {
			f.bits[bit/8] |= 1 << (bit % 8)
		}
	}
}
