package v1

import (
	"math/bits"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Packed is a Record at rest, in half the memory. Its zero value is the zero Record.
//
// A Record has many fields of which one peer uses few: a seeder lacks nothing, a stock
// client sends no seq, and most keep their key. So it is cut into words that are usually
// zero, and only the others are kept. A Record with more of those than fit, or with a
// value too large for its word, is wide: it lies whole in the Memory. How a Record is
// held never shows in a result or an encoding.
type Packed struct {
	// head has from the top changedAtMs, flags, state, the wide bit, and a bit for each word that is kept.
	head     uint64
	firstKey uint32
	newest   uint32
	// words holds those that are not zero or, for a wide Record, its index in Memory.wide.
	words [6]uint32
}

// The words that are left out when they are zero.
const (
	wordUploaded = iota
	wordDownloaded
	wordTops // of those two, and the runs
	wordLeft
	wordLeftTop
	wordLeftAtStart // as far as it differs from what is left and downloaded
	wordSeq
	wordLastKey // as far as it differs from the first
	wordCorrupt
	wordCeiling // as far as it differs from the marks
	wordPrevious
	wordBlocks
	wordRare
	wordCount
)

const (
	wideBit    = 1 << wordCount
	stateShift = wordCount + 1
	stateBits  = 2
	flagsShift = stateShift + stateBits
	flagsBits  = 5
	timeShift  = flagsShift + flagsBits // which leaves room until the year 2248
	topBits    = 12                     // marks of up to 16 TiB
)

// Pack stores r in p, in place of the Record that was there.
func (m *Memory) Pack(p *Packed, r *Record) {
	wasWide, index := p.head&wideBit != 0, p.words[0]
	if p.squeeze(r) {
		if wasWide {
			m.wide.give(index)
		}
		return
	}
	if !wasWide {
		index = m.wide.take()
	}
	*p, *m.wide.at(index) = Packed{head: wideBit, words: [len(p.words)]uint32{index}}, *r
}

// squeeze reports whether r fits in p. If it does not, p is spoilt.
func (p *Packed) squeeze(r *Record) bool {
	if uint64(r.uploaded|r.downloaded)>>(32+topBits)|r.seq>>32|uint64(r.changedAtMs)>>(64-timeShift)|
		uint64(r.state>>stateBits)|uint64(r.flags>>flagsBits) != 0 {
		return false
	}
	words := [wordCount]uint32{
		wordUploaded:    uint32(r.uploaded),
		wordDownloaded:  uint32(r.downloaded),
		wordTops:        uint32(r.uploaded>>32) | uint32(r.downloaded>>32)<<topBits | uint32(r.runs)<<(2*topBits),
		wordLeft:        uint32(r.left),
		wordLeftTop:     uint32(r.left >> 32),
		wordLeftAtStart: uint32(r.leftAtStart ^ r.usualLeftAtStart()),
		wordSeq:         uint32(r.seq),
		wordLastKey:     r.lastKey ^ r.firstKey,
		wordCorrupt:     uint32(r.corrupt),
		wordCeiling:     uint32(r.seen.ceiling ^ r.usualCeiling()),
		wordPrevious:    r.seen.recent[1],
		wordBlocks:      r.seen.blocks,
		wordRare:        r.rare,
	}
	// Which words are zero differs from peer to peer, so this loop has no branch to guess.
	var kept [16]uint32
	var present, n uint64
	for i, word := range &words {
		notZero := (uint64(word) + 1<<32 - 1) >> 32
		kept[n%16] = word
		present, n = present|notZero<<i, n+notZero
	}
	p.head = uint64(r.changedAtMs)<<timeShift | uint64(r.flags)<<flagsShift | uint64(r.state)<<stateShift | present
	p.firstKey, p.newest, p.words = r.firstKey, r.seen.recent[0], [len(p.words)]uint32(kept[:])
	return n <= uint64(len(p.words))
}

// Unpack returns the Record in p. After a change it must be packed into p again.
func (m *Memory) Unpack(p *Packed) (r Record) {
	if p.head&wideBit != 0 {
		return *m.wide.at(p.words[0])
	}
	var words [wordCount]uint32
	for n, present := 0, p.head%wideBit; present != 0; n, present = n+1, present&(present-1) {
		words[bits.TrailingZeros64(present)] = p.words[n]
	}
	const topMask = 1<<topBits - 1
	tops := words[wordTops]
	r.uploaded = int64(words[wordUploaded]) | int64(tops&topMask)<<32
	r.downloaded = int64(words[wordDownloaded]) | int64(tops>>topBits&topMask)<<32
	r.left = int64(words[wordLeft]) | int64(words[wordLeftTop])<<32
	r.changedAtMs, r.runs = int64(p.head>>timeShift), uint8(tops>>(2*topBits))
	r.state, r.flags = state(p.head>>stateShift%(1<<stateBits)), runFlags(p.head>>flagsShift%(1<<flagsBits))
	r.leftAtStart = rough(words[wordLeftAtStart]) ^ r.usualLeftAtStart()
	r.seq, r.corrupt, r.rare = uint64(words[wordSeq]), rough(words[wordCorrupt]), words[wordRare]
	r.firstKey, r.lastKey = p.firstKey, p.firstKey^words[wordLastKey]
	r.seen.ceiling = rough(words[wordCeiling]) ^ r.usualCeiling()
	r.seen.recent[0], r.seen.recent[1], r.seen.blocks = p.newest, words[wordPrevious], words[wordBlocks]
	return r
}

func (r *Record) usualLeftAtStart() rough { return roughly(model.Add(r.left, r.downloaded)) }

func (r *Record) usualCeiling() rough { return roughly(model.Add(r.uploaded, r.downloaded)) }

// holdsMemory reports whether p may have anything in the Memory.
func (p *Packed) holdsMemory() bool { return p.head&(wideBit|1<<wordBlocks|1<<wordRare) != 0 }
