package torrent_test

import "testing"

func TestAStoppedAtAnotherURLWithAnEarlierRunsCountersIsThatRuns(t *testing.T) {
	requests := after(requestsOf("", said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 339, 0, 0}, said{2000, 1, stop, 510, 0, 0},
		said{2100, 1, start, 0, 0, 0}, said{2200, 1, periodic, 50, 0, 0}, said{2230, 1, stop, 510, 0, 0}), fromALog, deafAtSecondURL(5))
	for i := 3; i < len(requests); i++ {
		requests[i].Key = 2
	}
	requireTotals(t, usualIntervalMs, 560, 0, requests)
}
