package pipeline

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// level3Logs were recorded by the fourth release, which also wrote their digests. Never regenerate them.
var level3Logs = []string{
	"community", // a simulated community with cheats, thieves, a lying machine, outages and a faulty network
	"storm",     // a simulated storm with accounts that have no data
	"faults",    // real nodes that are killed and paused under disorderly announces, reports and writes
	"demo",      // real nodes and witnesses, and peers that move real bytes until a ring is convicted
	"cases",     // what that release's own tests gave to single state machines, switches of level included
}

// groupLog is all that one state machine was given.
type groupLog struct {
	name     string
	group    fsm.Group
	layout   fsm.Layout
	founding []byte // a model.Policy
	entries  []stampedCommand
}

type stampedCommand struct {
	at      fsm.Stamp
	command []byte
}

func (l *groupLog) Code(c *codec.Coder) {
	codec.String(c, &l.name)
	codec.Uint(c, &l.group)
	codec.Int(c, &l.layout.TorrentShards)
	codec.Int(c, &l.layout.MemberShards)
	codec.Borrowed(c, &l.founding)
	var previous fsm.Stamp
	codec.SliceOf(c, &l.entries, func(c *codec.Coder, e *stampedCommand) {
		index := int64(e.at.Index)
		codec.Near(c, &index, int64(previous.Index))
		codec.Near(c, &e.at.AtMs, previous.AtMs)
		codec.Borrowed(c, &e.command)
		e.at.Index = uint64(index)
		previous = e.at
	})
}

// digests applies the log. Now and then it digests the state and restores it from its snapshot,
// and it scores the sealed windows before each acceptance of findings.
func (l *groupLog) digests(t *testing.T) (lines []string) {
	const commandsPerCheckpoint = 500
	var founding model.Policy
	if err := codec.Decode(l.founding, &founding); err != nil {
		t.Fatal(err)
	}
	r, accept := new(replica), torrent.Accept.Encode(new(torrent.Chunks))[0]
	r.StateMachine = StateMachines(l.layout, founding)(l.group, &r.archive)
	for i, entry := range l.entries {
		if l.group.Kind() == fsm.KindTorrent && len(entry.command) > 0 && entry.command[0] == accept {
			lines = append(lines, fmt.Sprintf("%s at %d: %s", l.name, i, scoreSealed(t, r)))
		}
		r.Apply(entry.at, entry.command, i%2 == 0)
		if applied := i + 1; applied%commandsPerCheckpoint == 0 || applied == len(l.entries) {
			digest, snapshot := r.digest()
			lines = append(lines, fmt.Sprintf("%s at %d: %s", l.name, applied, digest))
			if err := r.Restore(snapshot); err != nil {
				t.Fatalf("%s: %v", l.name, err)
			}
		}
	}
	return lines
}

// Until a cluster switches to level 4, replicas of the fourth release apply the same log as
// this build, and must reach the same bytes. Windows that were sealed until then must score the same for good.
func TestLevel3AppliesALogAsTheFourthReleaseDid(t *testing.T) {
	requireRecordedDigests(t, "testdata/level3/", level3Logs)
}

func requireRecordedDigests(t *testing.T, folder string, logs []string) {
	for _, name := range logs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var lines []string
			c := codec.Decoder(readCompressed(t, folder+name+".log.gz"))
			for len(c.Buffer()) > 0 {
				var log groupLog
				if log.Code(&c); c.Err() != nil {
					t.Fatal(c.Err())
				}
				lines = append(lines, log.digests(t)...)
			}
			requireDigests(t, folder+name+".digests", lines)
		})
	}
}
