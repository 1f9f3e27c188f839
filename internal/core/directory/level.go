package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// AppliedLevel implements fsm.Leveled. Other goroutines read Policy instead.
func (d *Directory) AppliedLevel() model.Level { return d.policy.FeatureLevel() }

// The switches to each feature level, which include those to the levels below it.
// The caller must know that every node has that level.
var (
	RaiseToLevel2 = raiseTo(30, model.Level2)
	RaiseToLevel3 = raiseTo(235, model.Level3)
	RaiseToLevel4 = raiseTo(236, model.Level4)
	RaiseToLevel5 = raiseTo(237, model.Level5)
	RaiseToLevel6 = raiseTo(238, model.Level6)
	RaiseToLevel7 = raiseTo(239, model.Level7)
)

// RaiseTo returns the switch to a level above the first.
func RaiseTo(level model.Level) Action[codec.Empty, *codec.Empty] {
	return map[model.Level]Action[codec.Empty, *codec.Empty]{
		model.Level2: RaiseToLevel2, model.Level3: RaiseToLevel3, model.Level4: RaiseToLevel4, model.Level5: RaiseToLevel5,
		model.Level6: RaiseToLevel6, model.Level7: RaiseToLevel7,
	}[level]
}

// SystemActor is the audit log's name for what the cluster does unasked.
const SystemActor = "cluster"

// RaisingAct returns the audit log's entry for the switch to a level.
func RaisingAct(level model.Level, why string) Act {
	return Act{ID: uint64(level), Actor: SystemActor, Action: "cluster.raise_level", Detail: why}
}

func raiseTo(code byte, level model.Level) Action[codec.Empty, *codec.Empty] {
	return action(code, func(d *Directory, at fsm.Stamp, _ *codec.Empty) error {
		if level.Follows(model.LoggedEdits) && !d.policy.Follows(model.LoggedEdits) {
			d.log.editsFromMs = at.AtMs
		}
		if level.Follows(model.KnownPadding) && !d.policy.Follows(model.KnownPadding) && d.files > 0 {
			d.unreadPaddingRows = d.torrents.rows
		}
		if level.Follows(model.PriceRevisions) && !d.policy.Follows(model.PriceRevisions) {
			d.revisions = priceRevisions{site: revisionOf(d.log.edits.last), sinceMs: at.AtMs}
		}
		d.policy.Raise(level)
		return nil
	})
}

// since is fsm.Op.Since for an Action.
func (a Action[T, P]) since(level model.Level) Action[T, P] {
	a.op.Since(level)
	return a
}
