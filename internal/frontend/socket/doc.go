// Package socket makes Linux system calls on non-blocking TCP sockets.
//
// The wrappers in package unix allocate an address for each accept, and tell the
// scheduler that the call may block. It then hands the processor to another thread
// whenever the kernel takes 20 µs, as it does to deliver a packet on loopback.
// Telling it also wakes its monitor thread for some milliseconds. These calls never
// block, so they skip all that.
package socket
