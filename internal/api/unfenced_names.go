package api

import (
	"encoding/json"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// logPagesSearched bounds the search for an earlier attempt, which a retry follows within seconds.
const logPagesSearched = 20

// setNameUnfenced is a rename's second step below level 3. An earlier attempt, also one on a node of
// the earlier release, may or may not have taken it. So a repeat takes it unless the audit log shows a later name.
func (c call) setNameUnfenced(name directory.Name, repeated bool) error {
	if repeated {
		if overtaken, err := c.renamedSince(name); overtaken || err != nil {
			return err
		}
	}
	_, err := directory.SetNames.Call(c.Cluster, fsm.Directory, &directory.Names{name})
	return err
}

func (c call) renamedSince(name directory.Name) (bool, error) {
	// The log does not say whom an import named, but an import clears no name.
	named := c.Directory.MemberName(name.Member)+c.Directory.TorrentName(name.InfoHash) != ""
	log, err := directory.ReadLog.Call(c.Cluster, fsm.Directory, &directory.Page{})
	for end, pages := log.Length, 0; err == nil && end > 0 && pages < logPagesSearched; pages++ {
		rows := min(end, directory.LogPageMax)
		end -= rows
		log, err = directory.ReadLog.Call(c.Cluster, fsm.Directory, &directory.Page{After: end, Limit: uint32(rows)})
		for _, entry := range slices.Backward(log.Entries) {
			var fields struct{ Name *string }
			switch {
			case entry.ID == c.act.ID:
				return false, nil
			case entry.Action == "import" && named,
				entry.Target == c.act.Target && json.Unmarshal([]byte(entry.Detail), &fields) == nil && fields.Name != nil:
				return true, nil
			}
		}
	}
	return true, err
}
