package ledger

import (
	"bytes"
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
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

func (k freeCopyKeeper) read(pairs []freePair, rows []freeRow) (damage error) {
	for i, pair := range pairs {
		if value, found := k.newest[[freePairKeyBytes]byte(pair.key(0))]; found {
			damage = cmp.Or(damage, codec.Decode(value, &rows[i]))
		}
	}
	return damage
}
