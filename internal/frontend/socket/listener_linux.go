package socket

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// RoundTrip returns that of a new connection's handshake, or zero if the kernel has not measured it.
func RoundTrip(fd int) time.Duration { return time.Duration(tcpInfo(fd).Rtt) * time.Microsecond }

// Backlog returns how many connections wait to be accepted, and how many may. Linux puts those in two other fields' place.
func Backlog(listener int) (waiting, limit int) {
	info := tcpInfo(listener)
	return int(info.Unacked), int(info.Sacked)
}

// Drops returns the kernel's count of the packets that a socket has dropped. It wraps around.
func Drops(fd int) uint32 {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info[unix.SK_MEMINFO_DROPS]
}

// IgnorePackets makes a socket drop what it receives, or stop that, by asking for a time to live that
// no routed packet has (RFC 5082). On a listener it drops SYNs, and handshakes under way still end.
// Their connections inherit the setting.
func IgnorePackets(fd int, ignore bool) {
	least := 0
	if ignore {
		least = 255
	}
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MINTTL, least)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_MINHOPCOUNT, least) // fails on an IPv4 socket
}
