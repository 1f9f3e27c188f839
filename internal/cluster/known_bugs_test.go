package cluster

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugAnEmptyNodeGreetsARemovedOne(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, !greetsRemovedNode(t, "store"), "a node with an empty disk that has met no other takes a removed node's certificate")
}
