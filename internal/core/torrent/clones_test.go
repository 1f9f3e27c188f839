package torrent_test

import "testing"

// twoEchoingMachines have one peer id and key. The first moves 400 bytes, and the second is heard with 30 and then 60.
func twoEchoingMachines() []request {
	requests := echoed(libtorrent, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 200, 0, 0}, said{2700, 1, periodic, 30, 0, 0},
		said{3600, 1, periodic, 310, 0, 0}, said{4500, 1, periodic, 60, 0, 0}, said{5400, 1, periodic, 400, 0, 0})
	for _, i := range []int{2, 4} {
		requests[i].Addr, requests[i].line = addrOf(2), 2
	}
	return requests
}

// The machine was cloned when it had moved 30 bytes.
func TestTheRiseOfAClonedMachineAddsToTheOthers(t *testing.T) {
	requireCount(t, 430, twoEchoingMachines())
}

func TestAClonedMachineThatStaysBehindKeepsCounting(t *testing.T) {
	history := []said{{0, 1, start, 0, 0, 0}, {1800, 1, periodic, 1000, 0, 0}}
	for n := range int64(6) {
		history = append(history, said{3600 + 1800*n, 1, periodic, 1500 + 500*n, 0, 0}, said{4500 + 1800*n, 1, periodic, 1000 + 100*n, 0, 0})
	}
	requests := echoed(libtorrent, history...)
	for i := 3; i < len(requests); i += 2 {
		requests[i].Addr, requests[i].line = addrOf(2), 2
	}
	requireCount(t, 4000+500, requests)
}

// One machine has two addresses, and neither the stopped nor the start of its pause is heard.
func TestAnUnheardResetAtTwoAddressesCountsNoByteTwice(t *testing.T) {
	requests := echoed(libtorrent, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 200, 0, 0}, said{2700, 1, periodic, 30, 0, 0},
		said{4500, 1, periodic, 60, 0, 0}, said{4600, 1, periodic, 70, 0, 0}, said{6300, 1, periodic, 900, 0, 0}, said{6400, 1, periodic, 910, 0, 0})
	for _, i := range []int{2, 3, 5} {
		requests[i].Addr, requests[i].line = addrOf(2), 2
	}
	requireCount(t, 200+910, requests)
}
