package admit

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Its last replies were late, as after a pause of its own. An overload looks the same, and must not open the patient room.
func TestKnownBugANodeThatIsStillBehindShedsDuringAnElection(t *testing.T) {
	const perAdapt, election = 400, 20
	g := NewGate(12288, 32768)
	g.Observe(time.Second)
	g.Adapt()
	held := 0
	for step := range election {
		held += len(offer(g, perAdapt, func(i int) (int, *model.Announce) { return 0, announce(step*perAdapt+i, 0, model.EventNone) }))
		g.Adapt()
	}
	knownbug.Expect(t, held, knownbug.Bound[int]{Right: election * perAdapt, Worst: 5300}, "it held %d of %d announces", held, election*perAdapt)
}
