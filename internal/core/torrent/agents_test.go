package torrent_test

import (
	"fmt"
	"testing"
)

func TestAMemberThatInventsUserAgentsBlanksNobodyElses(t *testing.T) {
	r, m := newRig(t, usualIntervalMs), newMirror()
	for n := range 9000 {
		a := seeder(2+n, 2)
		a.UserAgent.Set(fmt.Appendf(nil, "Invented/%d", n))
		r.mustAnnounce(a)
		if n%50 == 0 && n < 200 {
			r.restart()
		}
	}
	a := seeder(1, 1)
	a.UserAgent.Set([]byte("Deluge/2.2"))
	r.mustAnnounce(a)
	m.catchUp(r, 1000)
	named := 0
	for _, p := range m.peers {
		if p.UserAgent != "" {
			named++
		}
	}
	if got := m.peers[peerKey{1, a.InfoHash, a.PeerID}].UserAgent; got != "Deluge/2.2" || named != 64+1 {
		t.Errorf("the other member's is %q, and %d peers have one", got, named)
	}
}
