package roster_test

import (
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// The digest is what this test gives on release 2b0a0042.
func TestWithoutZonesEveryReplyAndSnapshotIsTheReleases(t *testing.T) {
	const want = "2553fbb16ae634d7d8bff118eea719abb8be69ac2577ff00850b00c65ef69c6e"
	random, digest := rand.New(rand.NewPCG(1, 0)), sha256.New()
	operations := []*operation{roster.Add, roster.Drain, roster.Remove, roster.SetDead, roster.SetDead}
	for range 100 {
		m := found(t, 1+random.IntN(8), fsm.Layout{TorrentShards: 1 + random.IntN(30), MemberShards: 1 + random.IntN(8)})
		for range 100 {
			n := node(1 + random.IntN(12))
			n.Dead = random.IntN(2) == 0
			digest.Write(m.Apply(fsm.Stamp{}, operations[random.IntN(len(operations))].Encode(&n), true))
			digest.Write(m.Snapshot(nil))
		}
	}
	if got := hex.EncodeToString(digest.Sum(nil)); got != want {
		t.Errorf("the digest is %s", got)
	}
}
