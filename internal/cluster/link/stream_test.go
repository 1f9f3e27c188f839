package link

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/pki"
)

func TestAStreamReachesANodeThatNamesItsOldAddress(t *testing.T) {
	authority := must(pki.NewAuthority())
	a, moved, successor := start(t, authority, 1, 11, 0), start(t, authority, 2, 22, 0), start(t, authority, 3, 33, 0)
	moved.Mesh.mu.Lock()
	moved.config.Address = successor.address
	moved.Mesh.mu.Unlock()
	a.Pin(2, moved.address, 22, nil)
	a.Connect([]string{moved.address})
	a.awaitStore(2, 22)
	stream, err := a.Open(2)
	if err != nil {
		t.Fatal(err)
	}
	stream.Close()
}
