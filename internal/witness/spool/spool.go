// Package spool keeps a witness host's events on disk until the cluster has
// acknowledged them. It also keeps what a restart must not forget: which tasks the
// machine has begun, what its open sessions have seen, and its counters.
package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A key is one of these prefixes and a big-endian number.
const (
	eventPrefix   = 'e' // position in the queue -> the event's line
	taskPrefix    = 'r' // task id -> when it ends
	draftPrefix   = 'd' // task id -> the line that stands for its next report, should the process die
	counterPrefix = 'c' // hash of a name -> its count, and when it was last used
	processPrefix = 'p' // zero -> the last process known to have had the lease; one -> those since
	writesPrefix  = 'w' // zero -> how many durable writes there have been
)

// Spool is a durable queue. It is safe for concurrent use.
type Spool struct {
	db    *pebble.DB
	added chan struct{}
	// lostWrites is how many durable writes were missing at Open.
	lostWrites uint64

	mu           sync.Mutex
	tail         uint64 // the position of the next event
	pendingBytes int64
	writes       uint64
	synced       *mark

	counting sync.Mutex // held while a counter is read and written back
}

// Open opens or creates the spool in dir. It fails if another process has it open.
func Open(fs vfs.FS, dir string) (*Spool, error) {
	// Pebble makes the folder itself, and syncs every level that it adds. It would retry a failed flush
	// for ever and without a pause, even within Open.
	db, err := pebble.Open(dir, &pebble.Options{FS: fs, Logger: logger{}, EventListener: &pebble.EventListener{
		BackgroundError: func(err error) { logger{}.Fatalf("%s: %v", dir, err) },
	}})
	if pebble.IsCorruptionError(err) {
		return nil, fmt.Errorf("spool %s is damaged; move it away to start without its reports: %w", dir, err)
	} else if err != nil {
		return nil, fmt.Errorf("spool %s (is this token in use by another process?): %w", dir, err)
	}
	s := &Spool{db: db, added: make(chan struct{}, 1)}
	if s.synced, err = openMark(fs, dir); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	if err := s.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("spool %s: %w", dir, err), s.Close())
	}
	return s, nil
}

func (s *Spool) load() error {
	writes, err := s.get(key(writesPrefix, 0))
	if err != nil {
		return err
	}
	if writes != nil {
		s.writes = binary.BigEndian.Uint64(writes)
	}
	// The count goes on from the mark's, so that the next write ends the report of this loss.
	s.lostWrites = max(s.writes, s.synced.writes) - s.writes
	s.writes += s.lostWrites
	err = s.scan(eventPrefix, 0, func(position uint64, line []byte) bool {
		s.tail = position + 1
		s.pendingBytes += int64(len(line))
		return true
	})
	if err != nil {
		return err
	}
	if s.lostWrites > 0 { // a later draft, which said otherwise, may be among the lost
		return s.drop(draftPrefix, func(uint64, []byte) bool { return true })
	}
	return s.queueDrafts()
}

// LostWrites returns how many writes had been on disk and were gone at Open. If any were, the spool is damaged.
func (s *Spool) LostWrites() uint64 { return s.lostWrites }

// Close releases the spool.
func (s *Spool) Close() error { return errors.Join(s.synced.file.Close(), s.db.Close()) }

// write durably applies a batch. Both of its functions are called with mu held, and applied only if it went in.
func (s *Spool) write(fill func(*pebble.Batch) error, applied func()) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	s.mu.Lock()
	s.writes++
	writes := s.writes
	err := errors.Join(fill(batch), batch.Set(key(writesPrefix, 0), binary.BigEndian.AppendUint64(nil, writes), nil))
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err == nil {
		applied()
	}
	s.mu.Unlock()
	if err != nil {
		return err
	}
	// Syncing outside the lock lets concurrent callers share one sync.
	if err := s.db.LogData(nil, pebble.Sync); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.synced.set(max(writes, s.synced.writes))
}

func (s *Spool) set(key, value []byte) error {
	return s.write(func(batch *pebble.Batch) error { return batch.Set(key, value, nil) }, func() {})
}

// Draft durably keeps a report that is queued at the next Open, unless the task
// has another draft or an event before that.
func (s *Spool) Draft(task uint64, line []byte) error {
	return s.set(key(draftPrefix, task), line)
}

func (s *Spool) queueDrafts() error {
	var failure error
	err := s.scan(draftPrefix, 0, func(task uint64, line []byte) bool {
		failure = s.Add(task, line)
		return failure == nil
	})
	return errors.Join(err, failure)
}

// Add appends an event of a task in place of its draft, and returns once it is on disk.
func (s *Spool) Add(task uint64, line []byte) error {
	return s.write(func(batch *pebble.Batch) error {
		return errors.Join(batch.Delete(key(draftPrefix, task), nil), batch.Set(key(eventPrefix, s.tail), line, nil))
	}, func() {
		s.tail++
		s.pendingBytes += int64(len(line))
		select {
		case s.added <- struct{}{}:
		default:
		}
	})
}

// Added receives a value after events have been added.
func (s *Spool) Added() <-chan struct{} { return s.added }

// PendingBytes returns the size of the queue.
func (s *Spool) PendingBytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pendingBytes
}

// Each visits the events from a position on, in order. A line lasts until visit returns.
func (s *Spool) Each(from uint64, visit func(position uint64, line []byte)) error {
	return s.scan(eventPrefix, from, func(position uint64, line []byte) bool {
		visit(position, line)
		return true
	})
}

// Read returns the events at some positions, but no more once they fill bytesMax.
func (s *Spool) Read(positions []uint64, bytesMax int) (lines [][]byte, _ error) {
	for i := 0; i < len(positions) && bytesMax > 0; i++ {
		line, err := s.get(key(eventPrefix, positions[i]))
		if err != nil {
			return nil, err
		}
		lines, bytesMax = append(lines, line), bytesMax-len(line)
	}
	return lines, nil
}

// Remove drops the events that Read returned for these positions. A crash may bring them
// back, which is harmless because the cluster ignores repeats.
func (s *Spool) Remove(positions []uint64, lines [][]byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, line := range lines {
		if err := s.db.Delete(key(eventPrefix, positions[i]), pebble.NoSync); err != nil {
			return err
		}
		s.pendingBytes -= int64(len(line))
	}
	return nil
}

// Begin durably notes a task that ends at endMs.
func (s *Spool) Begin(task uint64, endMs int64) error {
	return s.set(key(taskPrefix, task), binary.BigEndian.AppendUint64(nil, uint64(endMs)))
}

// Begun reports whether Begin has noted a task.
func (s *Spool) Begun(task uint64) (bool, error) {
	note, err := s.get(key(taskPrefix, task))
	return note != nil, err
}

// get returns nil for a key that is not there.
func (s *Spool) get(key []byte) ([]byte, error) {
	value, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	value = bytes.Clone(value)
	return value, closer.Close()
}

// Forget drops the notes of the tasks that over says cannot come again.
func (s *Spool) Forget(over func(task uint64, endMs int64) bool) error {
	return s.drop(taskPrefix, func(task uint64, end []byte) bool { return over(task, int64(binary.BigEndian.Uint64(end))) })
}

func (s *Spool) drop(prefix byte, chosen func(number uint64, value []byte) bool) error {
	var failure error
	err := s.scan(prefix, 0, func(number uint64, value []byte) bool {
		if chosen(number, value) {
			failure = s.db.Delete(key(prefix, number), pebble.NoSync)
		}
		return failure == nil
	})
	return errors.Join(err, failure)
}

func (s *Spool) scan(prefix byte, from uint64, visit func(number uint64, value []byte) bool) error {
	entries, err := s.db.NewIter(&pebble.IterOptions{LowerBound: key(prefix, from), UpperBound: []byte{prefix + 1}})
	if err != nil {
		return err
	}
	for more := entries.First(); more; more = entries.Next() {
		if !visit(binary.BigEndian.Uint64(entries.Key()[1:]), entries.Value()) {
			break
		}
	}
	return entries.Close()
}

func key(prefix byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, number)
}

// logger keeps Pebble's progress notes out of the log.
type logger struct{}

func (logger) Infof(string, ...any) {}

func (logger) Errorf(format string, args ...any) {
	slog.Error("spool", "problem", fmt.Sprintf(format, args...))
}

// Fatalf is called when a write, sync or flush fails. Open sessions then end without a final
// report, as in any crash.
func (l logger) Fatalf(format string, args ...any) {
	l.Errorf(format, args...)
	os.Exit(1)
}
