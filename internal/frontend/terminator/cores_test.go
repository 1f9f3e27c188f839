package terminator

import "testing"

func TestTheNodeKeepsToHalfOnlyBesideABusyChildAndWhileThatIsEnough(t *testing.T) {
	var s coreSharing
	for i, step := range []struct {
		child, node float64
		halved      bool
	}{
		{0.5, 0.5, false}, {1.2, 0.5, false}, {1.5, 2.4, false},
		{2.4, 1.2, true}, {1.2, 1.2, true},
		{2.0, 1.9, false}, {2.0, 1.2, false}, {2.0, 1.2, false}, {2.0, 1.2, true},
		{0.9, 0.5, false},
	} {
		s.look(4, step.child, step.node)
		if s.halved != step.halved {
			t.Fatalf("step %d: halved is %v", i, s.halved)
		}
	}
}
