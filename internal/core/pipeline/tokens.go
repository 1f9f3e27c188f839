package pipeline

import (
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// EndSpentTokens has the directory drop the freeleech tokens whose snatches a torrent shard has counted.
func EndSpentTokens(caller fsm.Caller, shard fsm.Group) error {
	spent, err := torrent.CutSpentTokens.Call(caller, shard, new(model.SpentTokens))
	if err != nil || len(spent) == 0 {
		return err
	}
	if _, err := directory.EndSpentTokens.Call(caller, fsm.Directory, &spent); err != nil {
		return err
	}
	_, err = torrent.CutSpentTokens.Call(caller, shard, &spent)
	return err
}
