package cluster

import "testing"

func TestALoadsMemoryPassesToTheNextAndEndsWithTheLast(t *testing.T) {
	var b loadBuffers
	for range 4 {
		b.begin()
	}
	b.end(make([]byte, 100))
	b.end(make([]byte, 10))
	largest := b.take()
	if cap(largest) != 100 {
		t.Errorf("the next load got %d bytes, and not the largest buffer", cap(largest))
	}
	b.end(largest)
	if b.end(nil); b.take() != nil {
		t.Error("a buffer outlived the last load")
	}
}
