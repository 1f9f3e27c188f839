package v1

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// A block holds up to blockPrints fingerprints of one peer, which expire together.
// It is a view of words in a blockStore: a header, and then the prints, filled from
// the front.
type block []uint32

const (
	blockHeaderWords = 3
	// Most peers stop after a few announces, so a block starts with room for few and
	// moves as it fills. A full one takes a cache line. More sizes would save little,
	// and each leaves its room unused when many peers outgrow it together.
	smallPrints, mediumPrints, blockPrints = 2, 6, 13
)

// older links to the peer's previous block.
func (b block) older() *blockID { return &b[0] }

func (b block) writtenAtMs() int64 { return int64(b[1]) | int64(b[2])<<32 }

func (b block) setWrittenAtMs(atMs int64) { b[1], b[2] = uint32(atMs), uint32(atMs>>32) }

// slots returns the prints, and then a zero for each that still fits.
func (b block) slots() []uint32 { return b[blockHeaderWords:] }

func (b block) prints() []uint32 {
	if i := slices.Index(b.slots(), 0); i >= 0 {
		return b.slots()[:i]
	}
	return b.slots()
}

// blockID is a block's index in its pool, above the bits that name the pool. Zero is none.
type blockID = uint32

const (
	smallBlock blockID = iota + 1
	mediumBlock
	fullBlock

	blockSizeBits = 2
	blockSizeMask = 1<<blockSizeBits - 1
)

type blockStore struct {
	small  pool[[blockHeaderWords + smallPrints]uint32]
	medium pool[[blockHeaderWords + mediumPrints]uint32]
	full   pool[[blockHeaderWords + blockPrints]uint32]
}

func (s *blockStore) at(id blockID) block {
	switch index := id >> blockSizeBits; id & blockSizeMask {
	case smallBlock:
		return s.small.at(index)[:]
	case mediumBlock:
		return s.medium.at(index)[:]
	default:
		return s.full.at(index)[:]
	}
}

// take returns an empty block with room for at least so many prints.
func (s *blockStore) take(prints int) blockID {
	switch {
	case prints <= smallPrints:
		return s.small.take()<<blockSizeBits | smallBlock
	case prints <= mediumPrints:
		return s.medium.take()<<blockSizeBits | mediumBlock
	}
	return s.full.take()<<blockSizeBits | fullBlock
}

func (s *blockStore) give(id blockID) {
	switch index := id >> blockSizeBits; id & blockSizeMask {
	case smallBlock:
		s.small.give(index)
	case mediumBlock:
		s.medium.give(index)
	default:
		s.full.give(index)
	}
}

// add puts a print in the chain that newest leads to, and reports whether that took another block.
func (s *blockStore) add(newest *blockID, hash uint32, nowMs int64) (lengthened bool) {
	filled := blockPrints
	if *newest != 0 {
		filled = len(s.at(*newest).prints())
	}
	switch was := *newest; {
	case filled == blockPrints:
		*newest, filled, lengthened = s.take(1), 0, true
		*s.at(*newest).older() = was
	case filled == len(s.at(was).slots()):
		*newest = s.take(filled + 1)
		copy(s.at(*newest), s.at(was))
		s.give(was)
	}
	b := s.at(*newest)
	b.slots()[filled] = hash
	b.setWrittenAtMs(nowMs)
	return lengthened
}

// drop frees the chain that link leads to.
func (s *blockStore) drop(link *blockID) {
	for *link != 0 {
		id := *link
		*link = *s.at(id).older()
		s.give(id)
	}
}

// code codes the chain that link leads to.
func (s *blockStore) code(c *codec.Coder, link *blockID) {
	for ; ; link = s.at(*link).older() {
		more := *link != 0
		codec.Bool(c, &more)
		if !more {
			return
		}
		var writtenAtMs int64
		var filled int
		if !c.Decoding() {
			writtenAtMs, filled = s.at(*link).writtenAtMs(), len(s.at(*link).prints())
		}
		codec.Int(c, &writtenAtMs)
		filled = min(codec.Len(c, filled), blockPrints)
		if c.Decoding() {
			*link = s.take(filled)
			s.at(*link).setWrittenAtMs(writtenAtMs)
		}
		codeWords(c, s.at(*link).slots()[:filled])
	}
}
