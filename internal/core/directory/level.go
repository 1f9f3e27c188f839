package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// AppliedLevel implements fsm.Leveled. Other goroutines read Policy instead.
func (d *Directory) AppliedLevel() model.Level { return d.policy.FeatureLevel() }

// RaiseToLevel2 switches the cluster to feature level 2, which includes compact
// history. The caller must know that every node has that level.
var RaiseToLevel2 = action(30, func(d *Directory, _ fsm.Stamp, _ *codec.Empty) error {
	if !d.policy.Has(model.Level2) {
		d.policy.Level, d.policy.CompactHistory = model.Level2, true
		d.policy.Revision++
	}
	return nil
})

// since is fsm.Op.Since for an Action.
func (a Action[T, P]) since(level model.Level) Action[T, P] {
	a.op.Since(level)
	return a
}
