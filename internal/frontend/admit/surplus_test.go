package admit

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestRoutineAnnouncesAreRefusedInThePlaceOfStarts(t *testing.T) {
	const requests, marked = 30_000, 10_000
	for _, c := range []struct{ startsOneIn, startsRefused int }{{10, 0}, {2, 0}, {1, marked - startsOwedMax}} {
		var s Surplus
		at, refused := time.Unix(1_800_000_000, 0), map[model.Event]int{}
		for i := range requests {
			event := model.EventNone
			if at = at.Add(time.Millisecond); i%c.startsOneIn == 0 {
				event = model.EventStarted
			}
			if s.Refuses(event, i%3 == 0, at) {
				refused[event]++
			}
		}
		if all := refused[model.EventStarted] + refused[model.EventNone]; refused[model.EventStarted] != c.startsRefused || all > marked || all < marked-startsOwedMax {
			t.Errorf("with one start in %d, it refuses %v", c.startsOneIn, refused)
		}
		if s.Refuses(model.EventNone, false, at.Add(2*owedFor)) {
			t.Errorf("with one start in %d, it goes on refusing after the surplus", c.startsOneIn)
		}
	}
}
