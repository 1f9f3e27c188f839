package account

import (
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Relaunch says that a new peer is the next launch of a client. The zero value says that it may not be.
type Relaunch struct {
	// AfterMs is when the last launch was heard.
	AfterMs int64
	// MayBeReplay says that the site has moved in within the horizon, so the announce may be a copy of one that the other tracker paid.
	MayBeReplay bool
}

func (r Relaunch) countsAtOnce() bool { return r.AfterMs != 0 && !r.MayBeReplay }

// countRelaunch follows the count of a, which has begun k's counter.
func (s *Teller) countRelaunch(r Relaunch, k *Account, a *model.Announce, t *Tally) {
	if r.countsAtOnce() {
		t.Uploaded, t.Downloaded, t.Inferred = a.Uploaded, a.Downloaded, true
	} else if r.AfterMs != 0 {
		s.DeferRise(k, a, proof.Pair{Up: a.Uploaded, Down: a.Downloaded}, r.AfterMs)
	}
}
