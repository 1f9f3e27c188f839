package pipeline

import (
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// Unlist brings a torrent shard the directory's unlistings. *applied is the last one
// that the caller knows the shard to have, and may be too low.
func Unlist(caller fsm.Caller, local *directory.Directory, shard fsm.Group, applied *model.UnlistingNumber) error {
	// A shard passes over all numbers below the newest that it has seen, so none may be skipped.
	for page := (model.Unlistings{}); len(local.Unlistings(*applied)) > 0; page = local.Unlistings(*applied) {
		last, err := torrent.Unlist.Call(caller, shard, &page)
		if err != nil {
			return err
		}
		*applied = last
	}
	return nil
}
