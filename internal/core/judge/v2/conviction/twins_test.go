package conviction_test

import (
	"bytes"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Outside the two assumptions of the bound, an honest member's trials are those of a cheat, and no tracker can tell them apart.
func TestKnownBugBeyondTheAssumptionsAnHonestMemberIsConvicted(t *testing.T) {
	for name, c := range map[string]struct {
		hosts         uint64
		framed, cheat client
	}{
		"three machines ask for three times the length that they report": {
			3,
			func(t int64, host model.HostID) int64 { return honest(3*t, host) },
			func(t int64, host model.HostID) int64 { return tripler(t, host) + 13 }, // its tool triples the payload
		},
		"an enemy learns each length, and downloads as much again unannounced": {
			12,
			func(t int64, host model.HostID) int64 { return honest(t, host) + honest(t, host) },
			func(t int64, host model.HostID) int64 { return 2 * honest(t, host) }, // its proxy doubles the count
		},
	} {
		victim, cheat := newMember(1), newMember(1)
		victim.hosts, cheat.hosts = c.hosts, c.hosts
		for cheat.Status() == conviction.Below && cheat.number < 1000 {
			framed, inflated := victim.next(c.framed), cheat.next(c.cheat)
			if !bytes.Equal(codec.Encode(&framed), codec.Encode(&inflated)) {
				t.Fatalf("%s: %+v is not %+v", name, framed, inflated)
			}
			victim.observe(framed)
			cheat.observe(inflated)
		}
		if cheat.Status() != conviction.Proven || victim.Status() != cheat.Status() {
			t.Errorf("%s: the cheat has status %d, and its twin %d", name, cheat.Status(), victim.Status())
		}
		knownbug.ExpectUnsized(t, victim.Status() == conviction.Below, "%s, and the honest member has status %d", name, victim.Status())
	}
}
