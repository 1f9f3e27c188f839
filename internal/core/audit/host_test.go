package audit

import "testing"

func TestABadNetworkHidesNoSilentHost(t *testing.T) {
	for _, usual := range []int64{0, 25, 50} {
		hosts := []*host{{assigned: 100, silent: 100}}
		for i := range int64(5) {
			hosts = append(hosts, &host{assigned: 100, silent: usual + i})
		}
		markUnreliable(hosts)
		for i, h := range hosts {
			if h.unreliable != (i == 0) {
				t.Errorf("among hosts that lose %d%% of their reports: %+v", usual, h)
			}
		}
	}
}
