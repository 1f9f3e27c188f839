package api

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// addedNearBudgetMax lets a site go on sending its daily changes while a node is near its memory budget.
const addedNearBudgetMax = 1000

// checkRoom refuses an import that would add more than that.
func (in *intake) checkRoom() error {
	// Every node holds the directory.
	if in.begun || in.Admission == nil || in.Admission(fsm.Directory) == model.AdmitEveryone {
		return nil
	}
	added := len(in.peers)
	for member := range in.members {
		if _, err := in.Directory.Member(member); err != nil {
			added++
		}
	}
	for hash := range in.torrents {
		if !in.Directory.Knows(hash) {
			added++
		}
	}
	if added > addedNearBudgetMax {
		return fmt.Errorf("%w, so an import may add at most %d members, torrents and peers", fsm.ErrNoMemory, addedNearBudgetMax)
	}
	return nil
}
