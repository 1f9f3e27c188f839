package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// cause says why an announce counted the upload that it did. It shapes the reply and never the state.
func (t *tally) cause(who *sender, k *account, a *model.Announce) model.Cause {
	switch {
	case who.otherSwarmAtMs != 0:
		return model.CauseOtherHash
	case t.Away:
		return model.CauseImportedElsewhere
	case k.heritage.present && a.Uploaded > 0:
		return model.CauseNewBase
	case t.Pending.Up > 0:
		return model.CauseAwaitsProof
	case t.Uploaded > 0:
		return model.CauseCounted
	case who.first && t.Downloaded == 0:
		return model.CauseFirst
	case t.Age == proof.Stale:
		return model.CauseOvertaken
	case t.Age == proof.Ambiguous && a.Uploaded > 0:
		return model.CauseUnproven
	case t.Downloaded > 0:
		return model.CauseOnlyDownloaded
	}
	return model.CauseUnchanged
}
