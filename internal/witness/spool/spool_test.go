package spool_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/witness/spool"
)

func open(t *testing.T, fs vfs.FS) *spool.Spool {
	t.Helper()
	s, err := spool.Open(fs, "state/spool")
	check(t, err)
	t.Cleanup(func() { check(t, s.Close()) })
	return s
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func queued(t *testing.T, s *spool.Spool) (lines string) {
	check(t, s.Each(0, func(_ uint64, line []byte) { lines += string(line) }))
	return lines
}

func TestPowerLossKeepsWhatWasAdded(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := open(t, disk)
	check(t, s.Begin(7, 5000))
	for i := range 5 {
		check(t, s.Add(7, fmt.Appendf(nil, "%d", i)))
	}
	delivered, err := s.Read([]uint64{0, 1, 2}, 2)
	check(t, err)
	check(t, s.Remove([]uint64{0, 1, 2}, delivered))
	check(t, s.Add(7, []byte("5")))

	s = open(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	check(t, s.Add(7, []byte("6")))
	if got := queued(t, s); got != "23456" || s.PendingBytes() != 5 {
		t.Errorf("the queue is %q, of %d bytes", got, s.PendingBytes())
	}
	for beforeMs, want := range []bool{true, false} {
		check(t, s.Forget(func(_ uint64, endMs int64) bool { return endMs < 5000+int64(beforeMs) }))
		if begun, err := s.Begun(7); err != nil || begun != want {
			t.Errorf("after forgetting up to %d ms past its end: begun %t, error %v", beforeMs, begun, err)
		}
	}
}

func TestOnlyTheLastDraftOfAnUnreportedSessionIsQueued(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := open(t, disk)
	check(t, errors.Join(s.Draft(1, []byte("a")), s.Draft(2, []byte("b")), s.Add(2, []byte("B")), s.Draft(1, []byte("A"))))
	for range 2 {
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		if got := queued(t, open(t, disk)); got != "BA" {
			t.Errorf("the queue is %q", got)
		}
	}
}

func TestCountersLastWhileTheyAreUsed(t *testing.T) {
	s := open(t, vfs.NewMem())
	count := func(name string, add, nowMs int64) int64 {
		value, err := s.Count(name, add, nowMs)
		check(t, err)
		return value
	}
	count("used", 3, 10)
	count("idle", 4, 10)
	count("used", 2, 30)
	check(t, s.ForgetCounters(20))
	if used, idle := count("used", 0, 40), count("idle", 0, 40); used != 5 || idle != 0 {
		t.Errorf("the counters are %d and %d", used, idle)
	}
}

func TestADraftFromBeforeLostWritesIsNotBelieved(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := open(t, disk)
	check(t, errors.Join(s.Add(2, []byte("event")), s.Draft(1, []byte("not requested"))))
	damaged := disk.CrashClone(vfs.CrashCloneCfg{})
	check(t, s.Draft(1, []byte("requested")))
	check(t, vfs.CopyAcrossFS(disk, "state/spool/synced", damaged, "state/spool/synced"))
	if s = open(t, damaged); s.LostWrites() != 1 || queued(t, s) != "event" {
		t.Errorf("%d writes are lost, and the queue is %q", s.LostWrites(), queued(t, s))
	}
}
