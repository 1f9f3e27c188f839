package wal

import (
	"encoding/binary"
	"hash/crc32"
)

// A frame is what one sync writes. Its header is little-endian:
//
//	0   checksum  CRC-32C of the rest of the frame, seeded by the store id
//	4   length    of the payload
//	8   counter   one more than the previous frame's
//	16  oldest    the name of the oldest segment that is still needed
//	24  previous  the previous frame's checksum
//	28  version
const (
	headerBytes   = 32
	frameAlign    = 32
	formatVersion = 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Position names a frame. The checksums form a chain, so two logs that grew
// apart from one copy have different positions even at the same counter.
type Position struct {
	Counter  uint64
	Checksum uint32
}

type frame struct {
	Position
	previous uint32
	oldest   uint64
	version  uint32
	payload  []byte
}

func alignUp(n, unit int) int { return (n + unit - 1) / unit * unit }

func (f *frame) size() int { return alignUp(headerBytes+len(f.payload), frameAlign) }

// seal fills in the header at the start of buffer, which the payload follows.
func seal(buffer []byte, seed uint32, last Position, oldest uint64) Position {
	binary.LittleEndian.PutUint32(buffer[4:], uint32(len(buffer)-headerBytes))
	binary.LittleEndian.PutUint64(buffer[8:], last.Counter+1)
	binary.LittleEndian.PutUint64(buffer[16:], oldest)
	binary.LittleEndian.PutUint32(buffer[24:], last.Checksum)
	binary.LittleEndian.PutUint32(buffer[28:], formatVersion)
	checksum := crc32.Update(seed, castagnoli, buffer[4:])
	binary.LittleEndian.PutUint32(buffer, checksum)
	return Position{Counter: last.Counter + 1, Checksum: checksum}
}

// parse returns the whole frame at the start of data, if its counter is within
// [from, to]. Frames from a recycled segment's earlier life have lower counters.
func parse(data []byte, seed uint32, from, to uint64) (frame, bool) {
	if len(data) < headerBytes {
		return frame{}, false
	}
	counter, length := binary.LittleEndian.Uint64(data[8:]), binary.LittleEndian.Uint32(data[4:])
	if counter < from || counter > to || uint64(length) > uint64(len(data)-headerBytes) {
		return frame{}, false
	}
	data = data[:headerBytes+int(length)]
	f := frame{
		Position: Position{Counter: counter, Checksum: binary.LittleEndian.Uint32(data)},
		oldest:   binary.LittleEndian.Uint64(data[16:]),
		previous: binary.LittleEndian.Uint32(data[24:]),
		version:  binary.LittleEndian.Uint32(data[28:]),
		payload:  data[headerBytes:],
	}
	return f, crc32.Update(seed, castagnoli, data[4:]) == f.Checksum
}

// mayRunPast reports whether data could be the start of the frame with this counter, without its end.
func mayRunPast(data []byte, counter uint64) bool {
	return len(data) < headerBytes || binary.LittleEndian.Uint64(data[8:]) == counter &&
		alignUp(headerBytes+int(binary.LittleEndian.Uint32(data[4:])), frameAlign) >= len(data)
}

// holdsLaterFrame reports whether a frame newer than counter, or its parity, lies anywhere in
// data. A frame is written only after the one before it is synced, so a bad
// frame with a good one after it was not torn by a crash: it is damaged.
func holdsLaterFrame(data []byte, seed uint32, counter uint64) bool {
	for at := 0; at < len(data); at += frameAlign {
		for _, seed := range [...]uint32{seed, ^seed} {
			if _, ok := parse(data[at:], seed, counter+1, counter+uint64(len(data))); ok {
				return true
			}
		}
	}
	return false
}
