package workload

import (
	"github.com/lanternhold/lanternhold/blackbox/client"
	"github.com/lanternhold/lanternhold/blackbox/record"
)

// doubt decides when the claims of a trader without tracker ids are due after a crash. Its twin has not restarted, and
// comes late to a further URL under a further key. The twin's total is due at once, and the rest when the requests rule
// the twin out. For that, one key must have been heard at two URLs. A second restart is then enough, or a fall of
// upload that the next announce bears out.
type doubt struct {
	restarts int
	// up and down are the twin's counters at the last restart.
	up, down int64
	// key was last heard at node. roams says that a key has changed its node, and roamed that one had by the last restart.
	key           int
	node          uint8
	roams, roamed bool
	// fell says that the present run's first report had less upload than the twin's.
	fell    bool
	waiting []record.Claim
}

func (d *doubt) noteNode(key int, node uint8) {
	d.roams, d.key, d.node = d.roams || key == d.key && node != d.node, key, node
}

// restart takes the last announce of a run that another follows.
func (d *doubt) restart(last *client.Announce) {
	d.restarts, d.roamed = d.restarts+1, d.roams
	d.up, d.down = max(d.up, last.Uploaded), max(d.down, last.Downloaded)
	if last.Event == "stopped" {
		d.up, d.down = 0, 0
	}
}

// due takes the claim that a has ended, and returns what must count from now on.
func (d *doubt) due(claim record.Claim, a *client.Announce) []record.Claim {
	first := a.Uploaded == claim.Uploaded
	if first {
		d.fell = a.Uploaded < d.up
	}
	if d.up == 0 && len(d.waiting) == 0 || d.roamed && (d.restarts > 1 || d.fell && !first) {
		return append(d.release(claim.To, false), claim)
	}
	rest := claim
	claim.Uploaded, claim.Downloaded = min(claim.Uploaded, max(0, a.Uploaded-d.up)), min(claim.Downloaded, max(0, a.Downloaded-d.down))
	rest.Uploaded, rest.Downloaded = rest.Uploaded-claim.Uploaded, rest.Downloaded-claim.Downloaded
	d.waiting = append(d.waiting, rest)
	return []record.Claim{claim}
}

// end returns the claims that still wait when the trader falls silent. Until a key has roamed, they can be lost even
// after a fall, which is the known bug ACrashBetweenTwoURLsLosesARunUnderFreshKeys.
func (d *doubt) end(at record.Time) []record.Claim { return d.release(at, !d.roamed || !d.fell) }

func (d *doubt) release(at record.Time, unproven bool) (claims []record.Claim) {
	claims, d.waiting = d.waiting, nil
	for i := range claims {
		claims[i].To, claims[i].Unproven = at, unproven
	}
	return claims
}
