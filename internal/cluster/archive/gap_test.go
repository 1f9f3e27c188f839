package archive

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writingReader lets the machine apply an entry before each read.
type writingReader struct {
	io.Reader
	apply func()
}

func (r writingReader) Read(p []byte) (int, error) {
	r.apply()
	return r.Reader.Read(p)
}

func TestAGapIsFilledWhileTheMachineWritesAndDeletes(t *testing.T) {
	for seed := range uint64(8) {
		files := vfs.NewCrashableMem()
		_, source := open(t, vfs.NewMem(), "a")
		store, group := open(t, files, "a")
		applyLog(source, seed, 1, 600)
		end := source.Mark()
		applyLog(source, seed, 601, 600+20*seed) // behind the receiver, or ahead of it
		whole := export(t, source, 0)

		applyLog(group, seed, 1, 100)
		must(t, group.Require(end))
		applyLog(group, seed, 500, 650)
		if err := group.Fill(bytes.NewReader(whole[:len(whole)-1])); err == nil {
			t.Fatal("a transfer that was cut short filled the gap")
		}
		must(t, store.Flush())
		_, group = open(t, files.CrashClone(vfs.CrashCloneCfg{}), "a")
		scanErr, exportErr := group.Scan(nil, []byte{0xff}, nil), group.Export(io.Discard, Since(0))
		if !errors.Is(scanErr, ErrIncomplete) || !errors.Is(exportErr, ErrIncomplete) {
			t.Fatalf("reads of a history with a gap gave %v and %v", scanErr, exportErr)
		}

		last := uint64(650)
		must(t, group.Fill(writingReader{iotest.HalfReader(bytes.NewReader(whole)), func() {
			last++
			applyLog(group, seed, last, last)
		}}))
		applyLog(group, seed, last+1, 1000)
		requireLog(t, group, seed, 1000)

		_, third := open(t, vfs.NewMem(), "a")
		applyLog(third, seed, 1, 50)
		must(t, third.Import(bytes.NewReader(export(t, group, third.Mark())), third.Mark()))
		requireLog(t, third, seed, 1000)
	}
}

func TestACopyThatEndsEarlyFillsNoGap(t *testing.T) {
	_, source := open(t, vfs.NewMem(), "a")
	_, group := open(t, vfs.NewMem(), "a")
	must(t, group.Require(100))
	for _, last := range []uint64{0, 50} {
		applyLog(source, 1, 1, last)
		if err := group.Fill(bytes.NewReader(export(t, source, 0))); !errors.Is(err, errSourceBehind) || group.Complete() {
			t.Fatalf("a copy of %d entries gave %v", last, err)
		}
	}
}
