package ledger

import (
	"encoding/binary"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// inventory holds what has yet to be found.
type inventory struct {
	lastSteps map[model.MemberID]uint32 // each member's last archived one
	// These count the rows of totals by torrent, of free copies and of storage audits.
	rises, free, drawEvents uint64
	inboxRows               map[uint32]bool
}

// Inventory implements fsm.Inventoried, for the end of each member's history and for the tables by pair.
func (s *Shard) Inventory() fsm.Inventory {
	v := &inventory{lastSteps: map[model.MemberID]uint32{}, rises: s.pairs.rises, free: s.free.rows, drawEvents: s.draws.events}
	v.inboxRows = map[uint32]bool{}
	for _, row := range s.inbox.standIns() {
		v.inboxRows[row.number] = true
	}
	var beside []StoredStep
	for i := range s.accounts.rows {
		account := s.accounts.at(&s.accounts.rows[i])
		beside = beside[:0]
		if len(account.latest) > 0 {
			beside, _ = unpack(beside, account.latest, account.Member, account.Last, s.periods()) // a bad pack leaves more to be found
		}
		if archived := account.Last.Steps() - uint32(len(beside)); archived > 0 {
			v.lastSteps[account.Member] = archived
		}
	}
	return v
}

func (v *inventory) Found(key []byte) {
	delete(v.inboxRows, inboxRowNumber(key))
	if isRiseKey(key) {
		v.rises -= min(v.rises, 1)
	}
	if len(key) == freeKeyBytes && key[0] == freePrefix {
		v.free -= min(v.free, 1)
	}
	if len(key) == 1+2*8 && key[0] == drawEventPrefix {
		v.drawEvents -= min(v.drawEvents, 1)
	}
	if len(key) != 1+2*8 || key[0] != historyPrefix {
		return
	}
	member, last := model.MemberID(binary.BigEndian.Uint64(key[1:])), Position(binary.BigEndian.Uint64(key[9:]))
	if last.Steps() == v.lastSteps[member] {
		delete(v.lastSteps, member)
	}
}

func (v *inventory) Lacks() error {
	switch {
	case len(v.lastSteps) > 0:
		return fmt.Errorf("verdicts or credit entries of %d members", len(v.lastSteps))
	case len(v.inboxRows) > 0:
		return fmt.Errorf("%d rows of findings that wait", len(v.inboxRows))
	case v.rises > 0:
		return fmt.Errorf("%d rows of totals by torrent", v.rises)
	case v.drawEvents > 0:
		return fmt.Errorf("%d events of storage audits", v.drawEvents)
	case v.free > 0:
		return fmt.Errorf("%d rows of free copies", v.free)
	}
	return nil
}
