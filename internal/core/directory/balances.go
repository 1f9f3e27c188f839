package directory

import (
	"fmt"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Opening balances go to the member shards, so all that the directory knows of them is in its audit log.
// Every release has written an import's entry in this way.
const (
	ImportAction = "import"
	importDetail = "%d members, %d torrents, %d balances, %d peers"
)

// ImportDetail returns the Act.Detail of an import with so many lines.
func ImportDetail(members, torrents, balances, peers int) string {
	return fmt.Sprintf(importDetail, members, torrents, balances, peers)
}

// BalancesImportedMs returns when the last import of opening balances in a part of a directory's history began, or zero.
func BalancesImportedMs(history fsm.Archive) (atMs int64, err error) {
	err = fsm.Scan(history, fsm.Key(logPrefix, 0), fsm.Key(logPrefix, math.MaxInt64), func(_ []byte, entry *LogEntry) bool {
		var balances, other int
		if entry.Action == ImportAction {
			if _, err := fmt.Sscanf(entry.Detail, importDetail, &other, &other, &balances, &other); err == nil && balances > 0 {
				atMs = entry.AtMs
			}
		}
		return true
	})
	return atMs, err
}
