package socket

import (
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Accept returns a non-blocking connection and its remote address.
func Accept(listener int) (fd int, remote netip.Addr, errno unix.Errno) {
	var addr unix.RawSockaddrInet6
	size := uint32(unix.SizeofSockaddrInet6)
	result, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(listener),
		uintptr(unsafe.Pointer(&addr)), uintptr(unsafe.Pointer(&size)), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
	if addr.Family == unix.AF_INET {
		return int(result), netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(&addr)).Addr), errno
	}
	return int(result), netip.AddrFrom16(addr.Addr), errno
}

// Read returns 0 bytes both on an error and at the end of the stream.
func Read(fd int, buf []byte) (int, unix.Errno) { return transfer(unix.SYS_RECVFROM, fd, buf, 0) }

// Silence describes a connection by the kernel's clock, which runs on while the process does not.
type Silence struct {
	SinceReceived, SinceSent time.Duration // the last data
	HungUp                   bool
}

// SilenceOf returns zeros if the kernel does not tell.
func SilenceOf(fd int) Silence {
	info := tcpInfo(fd)
	return Silence{
		SinceReceived: time.Duration(info.Last_data_recv) * time.Millisecond,
		SinceSent:     time.Duration(info.Last_data_sent) * time.Millisecond,
		HungUp:        info.State > unix.BPF_TCP_ESTABLISHED,
	}
}

func tcpInfo(fd int) (info unix.TCPInfo) {
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info
}

// Send writes as much as the socket takes.
func Send(fd int, data []byte) (int, unix.Errno) {
	return transfer(unix.SYS_SENDTO, fd, data, unix.MSG_NOSIGNAL)
}

// SendLast is Send for data that CloseWrite follows. The kernel holds the last packet
// back, so that it carries the FIN too.
func SendLast(fd int, data []byte) (int, unix.Errno) {
	return transfer(unix.SYS_SENDTO, fd, data, unix.MSG_NOSIGNAL|unix.MSG_MORE)
}

func transfer(call uintptr, fd int, buf []byte, flags uintptr) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(buf))), uintptr(len(buf)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

// AcknowledgeNow is for a client that may be waiting for an acknowledgement to send the rest.
func AcknowledgeNow(fd int) {
	on := int32(1)
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&on)), unsafe.Sizeof(on), 0)
}

// CloseWrite sends all that is held back, and the FIN.
func CloseWrite(fd int) { _, _, _ = unix.RawSyscall(unix.SYS_SHUTDOWN, uintptr(fd), unix.SHUT_WR, 0) }

// HasUnread reports whether bytes have arrived that nobody has read.
func HasUnread(fd int) bool {
	var first [1]byte
	n, _ := transfer(unix.SYS_RECVFROM, fd, first[:], unix.MSG_PEEK)
	return n > 0
}

// Close releases the descriptor, which Linux does even when it reports an error.
func Close(fd int) { _, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(fd), 0, 0) }
