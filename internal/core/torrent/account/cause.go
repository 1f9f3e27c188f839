package account

import (
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Cause says why an announce counted the upload that it did. It shapes the reply and never the state.
func (t *Tally) Cause(who *Client, a *model.Announce) model.Cause {
	switch {
	case who.OtherSwarmAtMs != 0:
		return model.CauseOtherHash
	case t.Away:
		return model.CauseImportedElsewhere
	case t.inDoubt && a.Uploaded > 0:
		return model.CauseNewBase
	case t.Pending.Up > 0:
		return model.CauseAwaitsProof
	case t.Uploaded > 0:
		return model.CauseCounted
	case who.First && t.Downloaded == 0:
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
