package wire

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"
)

func utpPacket(kind byte, connection, seq, ack uint16, extension byte, rest []byte) []byte {
	packet := append(make([]byte, utpHeaderBytes), rest...)
	packet[0], packet[1] = kind<<4|1, extension
	binary.BigEndian.PutUint16(packet[2:], connection)
	binary.BigEndian.PutUint32(packet[12:], 1<<20)
	binary.BigEndian.PutUint16(packet[16:], seq)
	binary.BigEndian.PutUint16(packet[18:], ack)
	return packet
}

// dialEcho returns a raw socket to a uTP listener that echoes what it is sent.
func dialEcho(t *testing.T, expected func(netip.Addr) bool, throttle *Throttle) net.Conn {
	listener, err := listenUTP(netip.MustParseAddrPort("127.0.0.1:0"), expected, throttle, func(socket net.PacketConn) net.PacketConn { return socket })
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go func() { _, _ = io.Copy(socket, socket) }()
		}
	}()
	raw, err := net.Dial("udp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = raw.Close(), listener.Close() })
	return raw
}

// open repeats a connection attempt, and returns the connection id and sequence
// number of the first answer that is wanted.
func open(t *testing.T, raw net.Conn, connection uint16, wanted func(answered uint16) bool) (answered, seq uint16) {
	reply := make([]byte, 2000)
	for range 300 {
		_, _ = raw.Write(utpPacket(utpSyn, connection, 1, 0, 0, nil))
		_ = raw.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
		for n, _ := raw.Read(reply); n >= utpHeaderBytes; n, _ = raw.Read(reply) {
			answered = binary.BigEndian.Uint16(reply[2:])
			if wanted(answered) {
				return answered, binary.BigEndian.Uint16(reply[16:])
			}
		}
	}
	t.Fatalf("connection %d got no answer", connection)
	return 0, 0
}

func TestUTPAnswersOnlyExpectedAddresses(t *testing.T) {
	var asked atomic.Int32
	raw := dialEcho(t, func(netip.Addr) bool { return asked.Add(1) > 2 }, new(Throttle))
	_, _ = raw.Write(utpPacket(0, 10, 1, 0, 0, nil)) // from an expected address, it would earn resets
	_, _ = raw.Write(utpPacket(utpSyn, 20, 1, 0, 0, nil))
	if answered, _ := open(t, raw, 30, func(uint16) bool { return true }); answered != 30 {
		t.Errorf("answered connection %d", answered)
	}
}

// The library runs under one lock and has assertions, so a packet that hangs or
// panics it would stop a whole machine's audits.
func TestUTPSurvivesMalformedPackets(t *testing.T) {
	var throttle Throttle
	raw, random := dialEcho(t, func(netip.Addr) bool { return true }, &throttle), rand.New(rand.NewPCG(1, 0))
	near := func(n uint16) uint16 {
		return n + []uint16{0, 0, 0, 250, 1 << 15}[random.IntN(5)] + uint16(random.IntN(12)) - 4
	}
	for connection := uint16(0); connection < 4000; connection += 8 {
		throttle.mu.Lock()
		clear(throttle.hosts) // so that every packet reaches the library
		throttle.mu.Unlock()
		_, seq := open(t, raw, connection, func(answered uint16) bool { return answered == connection })
		for range 60 {
			rest := make([]byte, random.IntN(40))
			for i := range rest {
				rest[i] = []byte{0, 0, 1, 4, 0xff}[random.IntN(5)]
			}
			kind := []byte{0, 0, 0, 0, 0, 0, 2, 2, 4, byte(random.IntN(6))}[random.IntN(10)]
			_, _ = raw.Write(utpPacket(kind, connection+1-uint16(random.IntN(20)/18), near(2), near(seq), byte(random.IntN(2)), rest))
		}
	}
}

func TestAFloodOfUTPOpeningsGetsNoMoreConnections(t *testing.T) {
	raw := dialEcho(t, func(netip.Addr) bool { return true }, new(Throttle))
	opened, reply := 0, make([]byte, 2000)
	for connection := range uint16(utpOpeningsMax + 1) {
		_, _ = raw.Write(utpPacket(utpSyn, 2*connection, 1, 0, 0, nil))
		wait := time.Minute
		if connection == utpOpeningsMax {
			wait = 200 * time.Millisecond
		}
		_ = raw.SetReadDeadline(time.Now().Add(wait))
		for _, err := raw.Read(reply); err == nil; _, err = raw.Read(reply) {
			if binary.BigEndian.Uint16(reply[2:]) == 2*connection {
				opened++
				break
			}
		}
	}
	if opened != utpOpeningsMax {
		t.Errorf("it answered %d openings", opened)
	}
}

func TestTheThrottleBoundsWhatNobodyReadsForEachHostAndForgets(t *testing.T) {
	var throttle Throttle
	flooder, sibling, other := netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("2001:db8::2"), netip.MustParseAddr("2001:db8:1::1")
	now, data := time.Now(), utpPacket(utpData, 1, 1, 0, 0, make([]byte, 1024))
	admitted := 0
	for range 2 * utpUnreadBytesMax / 1024 {
		if throttle.admit(flooder, data, now) {
			admitted += 1024
		}
	}
	if admitted != utpUnreadBytesMax || throttle.admit(sibling, data, now) || !throttle.admit(other, data, now) {
		t.Errorf("it admitted %d bytes, or mixes hosts up", admitted)
	}
	_, _ = throttledConn{scripted{Reader: bytes.NewReader(data)}, flooder, &throttle}.Read(make([]byte, 512))
	if !throttle.admit(flooder, data, now) || throttle.admit(flooder, data, now) || !throttle.admit(flooder, data, now.Add(2*utpMemory)) {
		t.Error("reading or waiting makes no room, or too much")
	}
}
