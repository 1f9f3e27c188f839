package wire

import (
	"encoding/binary"
	"net"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// eagerRemote answers each packet at once: with as much of its block as the window allows, or else by acknowledging data.
type eagerRemote struct {
	net.PacketConn
	owedBytes int
	seq       uint16
	unread    [][]byte
}

func (r *eagerRemote) WriteTo(packet []byte, _ net.Addr) (int, error) {
	const payloadMax = 1400
	before := len(r.unread)
	for room := int(binary.BigEndian.Uint32(packet[utpWindowAt:])); r.owedBytes > 0 && room >= payloadMax; room -= payloadMax {
		payload := make([]byte, min(r.owedBytes, payloadMax))
		r.seq, r.owedBytes = r.seq+1, r.owedBytes-len(payload)
		r.unread = append(r.unread, utpPacket(utpData, 1, r.seq, 0, 0, payload))
	}
	if len(r.unread) == before && packet[0]>>4 == utpData {
		r.unread = append(r.unread, utpPacket(utpState, 1, r.seq, 0, 0, nil))
	}
	return len(packet), nil
}

func (r *eagerRemote) ReadFrom(packet []byte) (int, net.Addr, error) {
	n := copy(packet, r.unread[0])
	r.unread = r.unread[1:]
	return n, nil, nil
}

// The test plays the uTP library, which offers a wide window and acknowledges each data packet at once.
func TestEachStepBringsExactlyOnePacketWhateverTheLength(t *testing.T) {
	for length := model.TrialBytesMin; length <= model.TrialBytesMax; length *= 2 {
		remote := &eagerRemote{owedBytes: length + blockHeadBytes}
		l, seq := &lockstep{PacketConn: remote}, uint16(0)
		send := func(kind byte) {
			if kind == utpData {
				seq++
			}
			packet := utpPacket(kind, 1, seq, remote.seq, 0, nil)
			binary.BigEndian.PutUint32(packet[utpWindowAt:], 1<<20)
			_, _ = l.WriteTo(packet, nil)
		}
		l.begin(length)
		send(utpData)
		for step := range model.TrialHoldMs / lockstepEvery.Milliseconds() {
			packets := 0
			for packet := make([]byte, 1500); len(remote.unread) > 0; packets++ {
				if _, _, err := l.ReadFrom(packet); err == nil && packet[0]>>4 == utpData {
					send(utpState)
				}
			}
			if packets != 1 {
				t.Fatalf("step %d of a request for %d bytes brought %d packets", step, length, packets)
			}
			if !l.step(nil) {
				send(utpData)
			}
		}
		if remote.owedBytes > 0 {
			t.Errorf("%d of %d bytes are unsent after the hold", remote.owedBytes, length)
		}
	}
}
