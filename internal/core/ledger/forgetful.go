package ledger

import (
	"bytes"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// KeepingFreeCopies wraps an archive that forgets its history, as a backtest's does. It keeps
// each pair's newest row of free copies in memory, since later verdicts depend on those.
func KeepingFreeCopies(forgetful fsm.Archive) fsm.Archive {
	return freeCopyKeeper{forgetful, map[[freePairKeyBytes]byte][]byte{}}
}

const freePairKeyBytes = freeKeyBytes - 8

type freeCopyKeeper struct {
	fsm.Archive
	newest map[[freePairKeyBytes]byte][]byte
}

func (k freeCopyKeeper) Put(key, value []byte) {
	if key[0] == freePrefix {
		k.newest[[freePairKeyBytes]byte(key)] = bytes.Clone(value)
	} else {
		k.Archive.Put(key, value)
	}
}

func (k freeCopyKeeper) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	if from[0] != freePrefix {
		return k.Archive.Scan(from, to, visit)
	}
	if value, found := k.newest[[freePairKeyBytes]byte(from)]; found {
		visit(from, value)
	}
	return nil
}
