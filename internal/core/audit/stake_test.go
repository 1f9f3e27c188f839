package audit

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/possession"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestADebtIsDrawnByTheCreditThatItsPieceWouldDecide(t *testing.T) {
	for name, c := range map[string]struct{ uploaded, copies, stake int64 }{
		"the only download of its swarm": {0, 1, 1600},
		"one of a crowd's":               {0, 1000, 100},
		"an uploader's":                  {800, 1000, 900},
		"beside a huge claim":            {1 << 60, 1000, 1700},
	} {
		d := torrent.Debtor{Candidate: torrent.Candidate{Uploaded: c.uploaded}, Debt: possession.Debt{Bytes: 1600, Copies: c.copies}}
		if stake := stakeOf(&d); stake != c.stake {
			t.Errorf("%s has a stake of %d, want %d", name, stake, c.stake)
		}
	}
}
