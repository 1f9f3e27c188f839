package pipeline

import (
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// loggedCommand is one command of a log that a release recorded.
type loggedCommand struct {
	group   fsm.Group
	atMs    int64
	command []byte
}

func readLog(t *testing.T, path string) (log []loggedCommand) {
	c := codec.Decoder(readCompressed(t, path))
	for len(c.Buffer()) > 0 && c.Err() == nil {
		var entry loggedCommand
		codec.Uint(&c, &entry.group)
		codec.Int(&c, &entry.atMs)
		codec.Borrowed(&c, &entry.command)
		log = append(log, entry)
	}
	if c.Err() != nil {
		t.Fatal(c.Err())
	}
	return log
}

func readCompressed(t *testing.T, path string) []byte {
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	content, err := io.ReadAll(reader)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

// replica is one copy of a group.
type replica struct {
	fsm.StateMachine
	archive fsm.MemoryArchive
	applied uint64
}

// digest covers the snapshot, which it also returns, and the archive.
func (r *replica) digest() (digest string, snapshot []byte) {
	snapshot, archived := r.Snapshot(nil), sha256.New()
	_ = r.archive.Scan(nil, []byte{0xff}, func(key, value []byte) bool { // memory does not fail
		fmt.Fprintf(archived, "%q%q", key, value)
		return true
	})
	return fmt.Sprintf("snapshot %.6x archive %.6x", sha256.Sum256(snapshot), archived.Sum(nil)), snapshot
}

// replicas has one copy of each group but the roster.
type replicas struct {
	layout fsm.Layout
	of     map[fsm.Group]*replica
}

func newReplicas(layout fsm.Layout, founding model.Policy) replicas {
	all := replicas{layout, map[fsm.Group]*replica{}}
	for _, group := range layout.Groups()[1:] {
		r := new(replica)
		r.StateMachine, all.of[group] = StateMachines(layout, founding)(group, &r.archive), r
	}
	return all
}

func (all replicas) apply(entry loggedCommand) *replica {
	r := all.of[entry.group]
	r.applied++
	r.Apply(fsm.Stamp{AtMs: entry.atMs, Index: r.applied}, entry.command, r.applied%2 == 0)
	return r
}

// checkpoints applies a log, and returns digests of each group along the way. It restores
// the group from its snapshot each time. before, if set, sees each command first.
func (all replicas) checkpoints(t *testing.T, log []loggedCommand, before func(loggedCommand)) (lines []string) {
	const commandsPerCheckpoint = 500
	checkpoint := func(group fsm.Group) {
		r := all.of[group]
		digest, snapshot := r.digest()
		lines = append(lines, fmt.Sprintf("%v at %d: %s", group, r.applied, digest))
		if err := fsmtest.RestoreInChunks(r.StateMachine, snapshot); err != nil {
			t.Fatal(err)
		}
	}
	for _, entry := range log {
		if before != nil {
			before(entry)
		}
		if all.apply(entry).applied%commandsPerCheckpoint == 0 {
			checkpoint(entry.group)
		}
	}
	for _, group := range all.layout.Groups()[1:] {
		checkpoint(group)
	}
	return lines
}

func requireDigests(t *testing.T, path string, got []string) {
	digests, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	want := strings.Split(string(digests), "\n")
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			t.Fatalf("got %q, want %q", got[i], want[i])
		}
	}
	if len(got) != len(want) {
		t.Fatalf("%d checkpoints, want %d", len(got), len(want))
	}
}
