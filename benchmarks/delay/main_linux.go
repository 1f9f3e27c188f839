// Command delay joins network namespaces by links with fixed delays, on kernels that have no netem.
//
//	delay 1-2=20ms 2-3=50ms 1-3=80ms
//
// Each argument is two sites and their round trip. Site N gets a TUN device named siteN, to be moved
// into its namespace, and receives the IPv4 packets whose destination ends in N.
package main

import (
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	packetBytesMax = 1 << 16
	// packetsMax is how many may be under way on a link, each way. More are dropped.
	packetsMax = 1 << 16
	// destinationByte is where an IPv4 header's destination ends.
	destinationByte = 19
)

type packet struct {
	bytes []byte
	sent  time.Time
}

type site struct {
	device *os.File
	links  [256]chan packet // by destination
}

func main() {
	sites := map[byte]*site{}
	for _, argument := range os.Args[1:] {
		var a, b byte
		var roundTripMs int
		if _, err := fmt.Sscanf(argument, "%d-%d=%dms", &a, &b, &roundTripMs); err != nil {
			log.Fatalf("%s: want a link such as 1-2=20ms: %v", argument, err)
		}
		for _, number := range []byte{a, b} {
			if sites[number] == nil {
				sites[number] = &site{device: openDevice(fmt.Sprint("site", number))}
			}
		}
		for from, to := range map[byte]byte{a: b, b: a} {
			sites[from].links[to] = make(chan packet, packetsMax)
			go carry(sites[from].links[to], sites[to].device, time.Duration(roundTripMs)*time.Millisecond/2)
		}
	}
	for _, s := range sites {
		go s.route()
	}
	select {}
}

func openDevice(name string) *os.File {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		log.Fatal("/dev/net/tun: ", err)
	}
	request, err := unix.NewIfreq(name)
	if err == nil {
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	}
	if err != nil {
		log.Fatal(name, ": ", err)
	}
	return os.NewFile(uintptr(fd), name)
}

func (s *site) route() {
	buffer := make([]byte, packetBytesMax)
	for {
		n, err := s.device.Read(buffer)
		if err != nil {
			log.Fatal(err)
		}
		if n > destinationByte && buffer[0]>>4 == 4 {
			select {
			case s.links[buffer[destinationByte]] <- packet{slices.Clone(buffer[:n]), time.Now()}:
			default:
			}
		}
	}
}

func carry(link <-chan packet, to *os.File, delay time.Duration) {
	for p := range link {
		time.Sleep(time.Until(p.sent.Add(delay)))
		_, _ = to.Write(p.bytes) // a site that is down loses it
	}
}
