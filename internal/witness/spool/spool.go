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
	processPrefix = 'p' // zero -> the name of the latest process
)

// Spool is a durable queue. Any goroutine may add to it; one reads and removes.
type Spool struct {
	db    *pebble.DB
	added chan struct{}

	mu           sync.Mutex
	head, tail   uint64 // the queue is the positions in [head, tail)
	pendingBytes int64

	counting sync.Mutex // held while a counter is read and written back
}

// Open opens or creates the spool in dir. It fails if another process has it open.
func Open(fs vfs.FS, dir string) (*Spool, error) {
	// Pebble makes the folder itself, and syncs every level that it adds.
	db, err := pebble.Open(dir, &pebble.Options{FS: fs, Logger: logger{}})
	if err != nil {
		return nil, fmt.Errorf("spool %s (is this token in use by another process?): %w", dir, err)
	}
	s := &Spool{db: db, added: make(chan struct{}, 1)}
	err = s.scan(eventPrefix, 0, func(position uint64, line []byte) bool {
		if s.tail == 0 {
			s.head = position
		}
		s.tail = position + 1
		s.pendingBytes += int64(len(line))
		return true
	})
	if err == nil {
		err = s.queueDrafts()
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return s, nil
}

// Close releases the spool.
func (s *Spool) Close() error { return s.db.Close() }

// Draft durably keeps a report that is queued at the next Open, unless the task
// has another draft or an event before that.
func (s *Spool) Draft(task uint64, line []byte) error {
	return s.db.Set(key(draftPrefix, task), line, pebble.Sync)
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
	batch := s.db.NewBatch()
	defer batch.Close()
	s.mu.Lock()
	err := errors.Join(batch.Delete(key(draftPrefix, task), nil), batch.Set(key(eventPrefix, s.tail), line, nil))
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err == nil {
		s.tail++
		s.pendingBytes += int64(len(line))
	}
	s.mu.Unlock()
	if err != nil {
		return err
	}
	select {
	case s.added <- struct{}{}:
	default:
	}
	// Syncing outside the lock lets concurrent callers share one sync.
	return s.db.LogData(nil, pebble.Sync)
}

// Added receives a value after events have been added.
func (s *Spool) Added() <-chan struct{} { return s.added }

// PendingBytes returns the size of the queue.
func (s *Spool) PendingBytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pendingBytes
}

// Peek returns the oldest events: up to eventsMax, and no more once they fill bytesMax.
func (s *Spool) Peek(eventsMax, bytesMax int) ([][]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var lines [][]byte
	err := s.scan(eventPrefix, s.head, func(_ uint64, line []byte) bool {
		lines = append(lines, bytes.Clone(line))
		bytesMax -= len(line)
		return len(lines) < eventsMax && bytesMax > 0
	})
	return lines, err
}

// Remove drops the events that the last Peek returned. A crash may bring them
// back, which is harmless because the cluster ignores repeats.
func (s *Spool) Remove(lines [][]byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, line := range lines {
		if err := s.db.Delete(key(eventPrefix, s.head), pebble.NoSync); err != nil {
			return err
		}
		s.head++
		s.pendingBytes -= int64(len(line))
	}
	return nil
}

// Begin durably notes a task that ends at endMs.
func (s *Spool) Begin(task uint64, endMs int64) error {
	return s.db.Set(key(taskPrefix, task), binary.BigEndian.AppendUint64(nil, uint64(endMs)), pebble.Sync)
}

// Begun reports whether Begin has noted a task.
func (s *Spool) Begun(task uint64) (bool, error) {
	note, err := s.get(key(taskPrefix, task))
	return note != nil, err
}

// Succeed durably notes the name of the process that has opened the spool, and
// returns that of the one before.
func (s *Spool) Succeed(process string) (previous string, _ error) {
	name, err := s.get(key(processPrefix, 0))
	if err != nil {
		return "", err
	}
	return string(name), s.db.Set(key(processPrefix, 0), []byte(process), pebble.Sync)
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

// Fatalf is called when a write or sync fails. Open sessions then end without a final
// report, as in any crash.
func (l logger) Fatalf(format string, args ...any) {
	l.Errorf(format, args...)
	os.Exit(1)
}
