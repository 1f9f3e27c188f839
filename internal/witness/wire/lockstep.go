package wire

import (
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// lockstepEvery lets the longest answer through within a trial's hold, on round trips of up to 200 ms.
	// It is longer than Transmission delays an acknowledgement (150 ms), and shorter than a client waits to resend (500 ms).
	lockstepEvery = 200 * time.Millisecond
	// lockstepWindowBytes has room for one full packet of any client, and not for two.
	lockstepWindowBytes = 1452
	// lockstepPacketsMax bounds the data packets that are taken in after the request, apart from copies. A block needs 12 to 32.
	lockstepPacketsMax = 64
	// blockHeadBytes is the framing of a block.
	blockHeadBytes = 13
)

// lockstep carries the answer to a SingleRequest over uTP so that the number of packets does not depend on its length.
//
// uTP has no kernel buffer, so a client counts only the bytes that it could send. To count the whole request it must
// send it all, and a burst of up to twelve packets would show in its machine's UDP counters. So from the request on, we
// send one packet at each step, and the client answers it with one. While it has more of the block to send, ours is an
// acknowledgement, which frees a window of one packet. Otherwise it is a keep-alive, which the client acknowledges.
//
// The packets' sizes still differ, which a machine with no other traffic shows (journal/concealed-trials.md).
type lockstep struct {
	net.PacketConn

	mu sync.Mutex
	// askedBytes is zero until the request, and takenBytes is what has come since, in the packets that taken numbers.
	askedBytes, takenBytes int
	taken                  []uint16
	// sentSeq is the number of our latest data packet, and requestSeq that of the request's.
	sentSeq, requestSeq uint16
	// ack is the latest acknowledgement that was held back since the last step.
	ack []byte
}

// begin is called just before the request is written, in one packet.
func (l *lockstep) begin(askedBytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.askedBytes, l.requestSeq = askedBytes, l.sentSeq+1
}

// step sends an acknowledgement if that will bring more of the block. If it reports false, the caller sends a keep-alive.
func (l *lockstep) step(to net.Addr) (sent bool) {
	l.mu.Lock()
	ack, more := l.ack, l.takenBytes < l.askedBytes+blockHeadBytes
	l.ack = nil
	l.mu.Unlock()
	if ack == nil || !more {
		return false
	}
	_, _ = l.PacketConn.WriteTo(rewritten(ack, lockstepWindowBytes), to) // the next step repeats it
	return true
}

func (l *lockstep) ReadFrom(packet []byte) (int, net.Addr, error) {
	for {
		n, from, err := l.PacketConn.ReadFrom(packet)
		if err != nil || l.takes(packet[:n]) {
			return n, from, err
		}
	}
}

func (l *lockstep) takes(packet []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.askedBytes == 0 || len(packet) < utpHeaderBytes || packet[0]>>4 != utpData {
		return true
	}
	seq := binary.BigEndian.Uint16(packet[utpSeqAt:])
	if !slices.Contains(l.taken, seq) && len(l.taken) < lockstepPacketsMax {
		l.taken, l.takenBytes = append(l.taken, seq), l.takenBytes+len(packet)-utpHeaderBytes
	}
	return slices.Contains(l.taken, seq)
}

func (l *lockstep) WriteTo(packet []byte, to net.Addr) (int, error) {
	if l.holdsBack(packet) {
		return len(packet), nil
	}
	return l.PacketConn.WriteTo(rewritten(packet, lockstepWindowBytes), to)
}

// holdsBack stops what the library sends of its own accord after the request: acknowledgements, and copies of keep-alives.
// A lost keep-alive need not arrive, since a client reads the acknowledgement in each later packet.
func (l *lockstep) holdsBack(packet []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	kind, seq := packet[0]>>4, binary.BigEndian.Uint16(packet[utpSeqAt:])
	switch {
	case kind == utpSyn, kind == utpData && seq == l.sentSeq+1:
		l.sentSeq = seq
	case l.askedBytes == 0:
	case kind == utpData:
		return int16(seq-l.requestSeq) > 0
	case kind == utpState:
		l.ack = slices.Clone(packet)
		return true
	}
	return false
}
