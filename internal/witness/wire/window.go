package wire

import (
	"encoding/binary"
	"net"
	"slices"
	"sync"
)

// The parts of a uTP header (BEP 29) that smallWindow reads or rewrites.
const (
	utpHeaderBytes                     = 20
	utpWindowAt, utpSeqAt              = 12, 16
	utpData, utpFin, utpState, utpStop = 0, 1, 2, 3
)

// utpPayloadBytes is what libutp puts in a packet. It sends nothing, however little it has,
// into a smaller window, so a window of over half a packet is rounded up.
const utpPayloadBytes = 1382

// smallWindow gives uTP connections what a TCP socket has from its options: the
// smallest receive buffer, and a reset in place of an orderly close. The uTP library
// has neither, so the packets are rewritten on their way out.
type smallWindow struct {
	net.PacketConn

	mu sync.Mutex
	// stalled is set once nothing more is read. unread has the packets since, which fill the buffer.
	stalled     bool
	unread      []uint16
	unreadBytes int
}

func (w *smallWindow) stall() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stalled = true
}

// ReadFrom drops the data that a full buffer has no room for.
func (w *smallWindow) ReadFrom(packet []byte) (int, net.Addr, error) {
	for {
		n, from, err := w.PacketConn.ReadFrom(packet)
		if err != nil || w.admit(packet[:n]) {
			return n, from, err
		}
	}
}

func (w *smallWindow) admit(packet []byte) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.stalled || len(packet) < utpHeaderBytes || packet[0]>>4 != utpData {
		return true
	}
	seq := binary.BigEndian.Uint16(packet[utpSeqAt:])
	if slices.Contains(w.unread, seq) {
		return true
	}
	if w.unreadBytes >= smallBufferBytes {
		return false
	}
	w.unread, w.unreadBytes = append(w.unread, seq), w.unreadBytes+max(1, len(packet)-utpHeaderBytes)
	return true
}

func (w *smallWindow) WriteTo(packet []byte, to net.Addr) (int, error) {
	w.mu.Lock()
	free := max(0, smallBufferBytes-w.unreadBytes)
	w.mu.Unlock()
	if 2*free > utpPayloadBytes {
		free = max(free, utpPayloadBytes)
	}
	return w.PacketConn.WriteTo(rewritten(packet, free), to)
}

// rewritten gives an outgoing packet a window, and turns an orderly close into a reset.
func rewritten(packet []byte, windowBytes int) []byte {
	binary.BigEndian.PutUint32(packet[utpWindowAt:], uint32(windowBytes))
	if packet[0]>>4 == utpFin {
		packet[0] = utpStop<<4 | packet[0]&0xf
	}
	return packet
}
