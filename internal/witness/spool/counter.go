package spool

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
)

// Count adds to a named counter, notes that it was used at nowMs, and returns its
// value. The change reaches the disk with the next event or draft. Names are stored
// as hashes, because they hold members' addresses.
func (s *Spool) Count(name string, add, nowMs int64) (int64, error) {
	sum := sha256.Sum256([]byte(name))
	counter := key(counterPrefix, binary.BigEndian.Uint64(sum[:]))
	s.counting.Lock()
	defer s.counting.Unlock()
	value, err := s.get(counter)
	if value != nil {
		add += int64(binary.BigEndian.Uint64(value))
	}
	if err != nil || add == 0 {
		return 0, err
	}
	value = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(add)), uint64(nowMs))
	return add, s.db.Set(counter, value, pebble.NoSync)
}

// ForgetCounters drops the counters that were last used before a time.
func (s *Spool) ForgetCounters(beforeMs int64) error {
	s.counting.Lock()
	defer s.counting.Unlock()
	return s.drop(counterPrefix, func(_ uint64, value []byte) bool { return int64(binary.BigEndian.Uint64(value[8:])) < beforeMs })
}
