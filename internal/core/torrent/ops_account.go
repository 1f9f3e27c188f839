package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
)

// SettleCharges sends deferred charges to the ledger, each at the lower of its own multiplier and
// the given one. It returns some that are still deferred.
var SettleCharges = fsm.Command(70, command((*account.Teller).SettleCharges)).Since(model.Level4)

// CutSpentTokens takes the tokens that the directory has dropped, and returns some that it has yet to.
var CutSpentTokens = fsm.Command(220, command((*account.Teller).CutSpentTokens)).Since(model.Level3)
