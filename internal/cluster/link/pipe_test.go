package link

import (
	"bytes"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/pki"
)

// Small batches are written by Flush until the kernel's buffers are full, and then by the pipe's goroutine.
func TestFlushNeitherWaitsNorReordersWhileThePeerDoesNotRead(t *testing.T) {
	a, b := linkedPair(t, must(pki.NewAuthority()))
	const count = 500 // 25 MB, which is more than any socket holds
	message := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 50_000+i) }
	b.mu.Lock()
	for i := range count {
		if !a.Send(2, message(i)) {
			t.Errorf("message %d was dropped", i)
		}
		a.Flush()
	}
	b.mu.Unlock()
	b.await("all messages", func() bool { return len(b.messages) == count })
	for i, got := range b.messages {
		if !bytes.Equal(got, message(i)) {
			t.Fatalf("message %d differs", i)
		}
	}
}
