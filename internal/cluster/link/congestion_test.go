package link

import (
	"context"
	"runtime"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/pki"
)

func TestALinkLagsFromItsSecondLatePulseUntilItHasKeptUp(t *testing.T) {
	var l lag
	for i, pulse := range []struct {
		writtenBytes, ackedBytes uint64
		lagging                  bool
	}{
		{10, 0, false}, {20, 0, false}, {30, 0, false}, // a kernel that does not count
		{1 << 20, 30, false}, {2 << 20, 30, false}, // a burst, and one late pulse
		{3 << 20, 30, true},
		{4 << 20, 2 << 20, true}, // one pulse late is now too late
		{4 << 20, 4 << 20, true}, {4 << 20, 4 << 20, true}, {4 << 20, 4 << 20, true},
		{4 << 20, 4 << 20, false},
	} {
		l.observe(pulse.writtenBytes, pulse.ackedBytes)
		if l.lagging() != pulse.lagging {
			t.Fatalf("after pulse %d, lagging is %t", i, l.lagging())
		}
	}
}

func TestALinkThatCarriesNothingIsJammed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells what it has sent")
	}
	t.Parallel()
	authority := must(pki.NewAuthority())
	a, mute := start(t, authority, 1, 11, 0), start(t, authority, 2, 22, 0)
	defer must(mute.dial(context.Background(), a.address, purposeMessages)).close()
	a.awaitStore(2, 22)
	if a.Congested(2, queuedBytesMax) || a.Congested(3, queuedBytesMax) {
		t.Fatal("a new link or a missing one is jammed")
	}
	a.Send(2, make([]byte, queuedBytesMax/2))
	a.Flush()
	a.await("the jam", func() bool { return a.Congested(2, 0) })
}
