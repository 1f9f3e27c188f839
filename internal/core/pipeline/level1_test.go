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
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Until a cluster switches to level 2, replicas of the second release apply the same
// log as this build, and must reach the same bytes. That release wrote the logs and
// the digests in testdata/level1, so never regenerate them. "audits" is a simulated
// community with a faulty network. "disorder" has restarts, replays and lost reports
// over more than a horizon, without compact history.
func TestLevel1AppliesALogAsTheSecondReleaseDid(t *testing.T) {
	for name, compact := range map[string]bool{"audits": true, "disorder": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			policy := model.FirstLevelPolicy(1_800_000, 1_800_000)
			policy.CompactHistory = compact
			got := applyLog(t, "testdata/level1/"+name+".log.gz", policy)
			digests, err := os.ReadFile("testdata/level1/" + name + ".digests")
			if err != nil {
				t.Fatal(err)
			}
			want := strings.Split(string(digests), "\n")
			if len(got) != len(want) {
				t.Fatalf("%d checkpoints, want %d", len(got), len(want))
			}
			for i := range want {
				if got[i] != want[i] {
					t.Fatalf("got %q, want %q", got[i], want[i])
				}
			}
		})
	}
}

// applyLog returns digests of each group's snapshot and archive along the way. It
// restores the group from that snapshot each time.
func applyLog(t *testing.T, path string, policy model.Policy) (checkpoints []string) {
	const commandsPerCheckpoint = 500
	type replica struct {
		fsm.StateMachine
		archive fsm.MemoryArchive
		applied uint64
	}
	layout := fsm.Layout{TorrentShards: 4, MemberShards: 4}
	replicas := map[fsm.Group]*replica{}
	for _, group := range layout.Groups()[1:] {
		r := new(replica)
		r.StateMachine, replicas[group] = StateMachines(layout, policy)(group, &r.archive), r
	}
	checkpoint := func(group fsm.Group) {
		r, archived := replicas[group], sha256.New()
		snapshot := r.Snapshot(nil)
		_ = r.archive.Scan(nil, []byte{0xff}, func(key, value []byte) bool { // memory does not fail
			fmt.Fprintf(archived, "%q%q", key, value)
			return true
		})
		checkpoints = append(checkpoints, fmt.Sprintf("%v at %d: snapshot %.6x archive %.6x", group, r.applied, sha256.Sum256(snapshot), archived.Sum(nil)))
		if err := r.Restore(snapshot); err != nil {
			t.Fatal(err)
		}
	}
	for c := codec.Decoder(readCompressed(t, path)); len(c.Buffer()) > 0; {
		var group fsm.Group
		var atMs int64
		var command []byte
		codec.Uint(&c, &group)
		codec.Int(&c, &atMs)
		codec.Borrowed(&c, &command)
		r := replicas[group]
		r.applied++
		r.Apply(fsm.Stamp{AtMs: atMs, Index: r.applied}, command, r.applied%2 == 0)
		if r.applied%commandsPerCheckpoint == 0 {
			checkpoint(group)
		}
	}
	for _, group := range layout.Groups()[1:] {
		checkpoint(group)
	}
	return checkpoints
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
