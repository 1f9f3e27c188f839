package score

import (
	"fmt"
	"iter"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	v1 "github.com/lanternhold/lanternhold/internal/core/frozen/score/v1"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/possession"
	v2 "github.com/lanternhold/lanternhold/internal/core/score/v2"
)

// Version returns the scorer that a policy has new windows sealed for.
func Version(policy *model.Policy) uint8 {
	if policy.Follows(model.SecondScorer) {
		return evidence.Version2
	}
	return 1
}

// Scorer scores one window after another, in memory that it keeps. Its zero value is ready.
type Scorer struct{ v2.Scorer }

// Members is that of a new Scorer.
func Members(in *evidence.Inputs) []model.MemberID { return new(Scorer).Members(in) }

// Window is that of a new Scorer.
func Window(in *evidence.Inputs) (evidence.Result, error) { return new(Scorer).Window(in) }

// Window scores one sealed window. It fails only for a version that this build
// does not have, or a ScorerState that no scorer wrote.
func (k *Scorer) Window(in *evidence.Inputs) (evidence.Result, error) {
	switch in.Version {
	case 1:
		return v1.Window(in)
	case evidence.Version2:
		result, err := k.Scorer.Window(in)
		namePrices(in.Claims, result.Findings)
		return result, err
	}
	return evidence.Result{}, fmt.Errorf("window was sealed for scorer version %d, which this build does not have", in.Version)
}

// Members returns, in rising order, the members whose priors Window reads.
// It needs only Version, Window, Claims, Later, Observations, Trials and ScorerState.
func (k *Scorer) Members(in *evidence.Inputs) []model.MemberID {
	if in.Version == 1 {
		return v1.Members(in)
	}
	return k.Scorer.Members(in)
}

// AwaitedMs returns for how long held bytes can be released by a good piece.
func AwaitedMs(policy *model.Policy) int64 { return v2.AwaitedMs(policy) }

// EarlierProofs reports whether a scorer state is from before level 7, and if so returns the free downloads that it follows.
func EarlierProofs(state []byte) (_ []possession.Earlier, predates bool) {
	return v2.EarlierProofs(state)
}

// Converts reports whether a window has a scorer state of version 1 to convert. It is quicker than EarlierFromMs, which is zero otherwise.
func Converts(in *evidence.Inputs) bool { return v2.Converts(in) }

// EarlierFromMs returns the start of the recorded windows that SumEarlier should be given for
// a window, or zero if it needs none. It reads only Policy and ScorerState.
func EarlierFromMs(in *evidence.Inputs) int64 { return v2.EarlierFromMs(in) }

// SumEarlier returns the Inputs.Earlier for a torrent's recorded windows from a time on, oldest first.
func SumEarlier(fromMs int64, windows iter.Seq[*evidence.Inputs]) *evidence.EarlierDownloads {
	return v2.SumEarlier(fromMs, windows)
}

// Excessive reports whether the claim in a closed audit passes what the witness
// received by more than the tolerance.
func Excessive(t *evidence.Trial) bool { return v1.Excessive(t) }
