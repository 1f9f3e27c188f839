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

// BalanceImport is an import that had opening balances.
type BalanceImport struct {
	// AtMs is when it began. The member shards get their parts later.
	AtMs     int64
	Balances int
}

// LastBalanceImport returns the last in the parts of a directory's history, which are given oldest first. It is zero if there is none.
func LastBalanceImport(history ...fsm.Archive) (last BalanceImport, _ error) {
	for _, part := range history {
		if err := fsm.Scan(part, fsm.Key(logPrefix, 0), fsm.Key(logPrefix, math.MaxInt64), func(_ []byte, entry *LogEntry) bool {
			var balances, other int
			if entry.Action == ImportAction {
				if _, err := fmt.Sscanf(entry.Detail, importDetail, &other, &other, &balances, &other); err == nil && balances > 0 {
					last = BalanceImport{entry.AtMs, balances}
				}
			}
			return true
		}); err != nil {
			return last, err
		}
	}
	return last, nil
}
