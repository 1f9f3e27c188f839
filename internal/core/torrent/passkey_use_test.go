package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestATrialIsStaleIfThePlannerHadNotSeenTheOneBefore(t *testing.T) {
	h := newHearing(t, 64)
	h.assign()
	h.number++
	unaware := h.assignment()
	unaware.Follows = 1
	call(h.rig, torrent.Assign, torrent.Assignments{unaware})
	trials, _ := h.results()
	for _, trial := range trials {
		if trial.Stale != (trial.Number == 3) {
			t.Errorf("got %+v", trial)
		}
	}
	if len(trials) != 3 {
		t.Errorf("got %d results", len(trials))
	}
}

// An owner whose client is not allowed is active all the same, so a thief's endpoint is not the only one.
func TestARefusedAnnounceCountsAsAnEndpoint(t *testing.T) {
	for name, c := range map[string]struct {
		announce  model.Announce
		endpoints int
	}{
		"in a swarm":           {model.Announce{}, 1},
		"where there is none":  {model.Announce{InfoHash: model.InfoHash{9}}, 1},
		"under an old passkey": {model.Announce{OldPasskey: true}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := &hearing{rig: newRig(t, trialIntervalMs)}
			h.says(0)
			h.deliver()
			a := c.announce
			a.Member, a.PeerID, a.Addr, a.CountOnly = 1, model.PeerID{7}, oneTimePort, true
			if _, err := h.announce(&a); err != nil {
				t.Fatal(err)
			}
			h.deliver()
			if len(h.endpoints) != 1+c.endpoints {
				t.Errorf("got %+v", h.endpoints)
			}
		})
	}
}
