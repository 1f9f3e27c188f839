package link

import "strings"

// A link counts as lossy once it has resent lossesMin segments more than one in segmentsPerLoss, and until it has made up
// for them. That share is where the two kinds of congestion control gave the same p99; see journal/losing-a-provider.md.
const (
	segmentsPerLoss      = 1000
	lossesMin, lossesMax = 3, 20
)

// lossBased lists congestion controls, the best first. Linux lets any process choose the last.
var lossBased = []string{"cubic", "reno"}

// algorithm keeps a link off BBR while it loses nothing.
//
// Every 10 s BBR cuts its window to four segments for 200 ms, to measure the route. A busy link to another
// site then delays what it carries by as much, and an announce crosses four links. But BBR is far better on
// a route that loses packets, so such a link goes back to it.
type algorithm struct {
	// native is the machine's choice if that is BBR, and otherwise empty.
	native string
	// choose reports whether the kernel has taken a congestion control.
	choose func(name string) bool
	last   tcpState
	// debt is in segments.
	debt  int
	lossy bool
}

func newAlgorithm(native string, choose func(string) bool) *algorithm {
	a := &algorithm{choose: choose}
	if strings.HasPrefix(native, "bbr") {
		a.native = native
		a.avoidNative()
	}
	return a
}

func (a *algorithm) avoidNative() {
	for _, name := range lossBased {
		if a.choose(name) {
			return
		}
	}
}

// observe is called once a pulse.
func (a *algorithm) observe(now tcpState) {
	if a.native == "" {
		return
	}
	// The kernel counts in 32 bits.
	a.debt += int(uint32(now.resent-a.last.resent))*segmentsPerLoss - int(uint32(now.segments-a.last.segments))
	a.debt, a.last = min(max(a.debt, 0), lossesMax*segmentsPerLoss), now
	switch {
	case !a.lossy && a.debt >= lossesMin*segmentsPerLoss:
		a.lossy = a.choose(a.native)
	case a.lossy && a.debt == 0:
		a.lossy = false
		a.avoidNative()
	}
}
