package wal

import (
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"
)

// Each frame is followed by its parity, which the next frame overwrites. That can restore any one
// of the last frame's sectors, so such damage does not cost the log.
// Restoring a frame that was torn is harmless, since it is then whole.
//
// The parity starts a sector of its own. It is laid out as a frame with the same counter and another seed, and with
// the frame's size in place of the oldest segment. Its payload is the XOR of the frame's sectors, and then the CRC-32C of each.

const sumBytes = 4

// sectorsOf yields the parts of a frame at an offset in its file, each with its place in its sector.
func sectorsOf(frame []byte, offset int) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for place := offset % sectorBytes; len(frame) > 0; place = 0 {
			n := min(sectorBytes-place, len(frame))
			if !yield(place, frame[:n]) {
				return
			}
			frame = frame[n:]
		}
	}
}

// appendParity appends to a sealed and padded frame, which follows last at an offset in its file.
func appendParity(buffer []byte, offset int, seed uint32, last Position) []byte {
	size := len(buffer)
	start := alignUp(offset+size, sectorBytes) - offset
	buffer = append(buffer, make([]byte, start-size+headerBytes+sectorBytes)...)
	for place, part := range sectorsOf(buffer[:size], offset) {
		column := buffer[start+headerBytes+place:]
		subtle.XORBytes(column, column, part)
		buffer = binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(part, castagnoli))
	}
	seal(buffer[start:], ^seed, last, uint64(size))
	return buffer
}

// restoreFrame is parse for a last frame that has failed its checksum. It mends data, which starts at an offset in its file.
func restoreFrame(data []byte, offset int, seed uint32, counter uint64) (frame, bool) {
	for start := sectorBytes - offset%sectorBytes; start < len(data); start += sectorBytes {
		parity, found := parse(data[start:], ^seed, counter, counter)
		if !found || parity.oldest > uint64(start) {
			continue
		}
		if mended := slices.Clone(data[:parity.oldest]); restoreSector(mended, offset, parity.payload) {
			if f, ok := parse(mended, seed, counter, counter); ok {
				copy(data, mended)
				return f, true
			}
		}
	}
	return frame{}, false
}

// restoreSector reports whether exactly one sector failed its sum.
func restoreSector(frame []byte, offset int, parity []byte) bool {
	sectors := alignUp(offset%sectorBytes+len(frame), sectorBytes) / sectorBytes
	if len(parity) != sectorBytes+sectors*sumBytes {
		return false
	}
	rest, sums := slices.Clone(parity[:sectorBytes]), parity[sectorBytes:]
	var bad, restored []byte
	for place, part := range sectorsOf(frame, offset) {
		switch {
		case crc32.Checksum(part, castagnoli) == binary.LittleEndian.Uint32(sums):
			subtle.XORBytes(rest[place:], rest[place:], part)
		case bad != nil:
			return false
		default:
			bad, restored = part, rest[place:]
		}
		sums = sums[sumBytes:]
	}
	return copy(bad, restored) > 0
}
