package cold

import (
	"maps"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// Owners share their counts, since a record does not name its owner. From feature level 3 those
// of a busy count are told apart, so that one owner cannot use up the others' quotas.

// share is what one owner has put while its count was busy.
type share struct {
	records  int
	lastAtMs int64
}

// Charge comes before a Put. A count is busy from so many records on.
func (l *Log) Charge(owner uint64, busy int, nowMs int64) {
	if l.Owned(owner) < busy {
		return
	}
	if l.shares == nil {
		l.shares = map[uint64]share{}
	}
	l.shares[owner] = share{l.shares[owner].records + 1, nowMs}
}

// Charged is Owned, less what other owners were charged for.
func (l *Log) Charged(owner uint64, busy int) int {
	return min(l.Owned(owner), busy+l.shares[owner].records)
}

func (l *Log) expireShares(cutoffMs int64) {
	maps.DeleteFunc(l.shares, func(_ uint64, s share) bool { return s.lastAtMs < cutoffMs })
}

func (l *Log) codeShares(c *codec.Coder) {
	if c.AtLevel(3) {
		codec.Map(c, &l.shares, codec.Uint[uint64], func(c *codec.Coder, s *share) {
			codec.Int(c, &s.records)
			codec.Int(c, &s.lastAtMs)
		})
	}
}
