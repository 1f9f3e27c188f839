package ledger

import (
	"encoding/binary"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// inventory holds each member's last archived step, until that is found.
type inventory map[model.MemberID]uint32

// Inventory implements fsm.Inventoried, for the end of each member's history.
func (s *Shard) Inventory() fsm.Inventory {
	v := inventory{}
	var beside []StoredStep
	for i := range s.accounts.rows {
		account := s.accounts.at(&s.accounts.rows[i])
		beside = beside[:0]
		if len(account.latest) > 0 {
			beside, _ = unpack(beside, account.latest, account.Member, account.Last, s.periods()) // a bad pack leaves more to be found
		}
		if archived := account.Last.Steps() - uint32(len(beside)); archived > 0 {
			v[account.Member] = archived
		}
	}
	return v
}

func (v inventory) Found(key []byte) {
	if len(key) != 1+2*8 || key[0] != historyPrefix {
		return
	}
	member, last := model.MemberID(binary.BigEndian.Uint64(key[1:])), Position(binary.BigEndian.Uint64(key[9:]))
	if last.Steps() == v[member] {
		delete(v, member)
	}
}

func (v inventory) Lacks() error {
	if len(v) == 0 {
		return nil
	}
	return fmt.Errorf("verdicts or credit entries of %d members", len(v))
}
