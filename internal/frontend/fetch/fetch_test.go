package fetch

import "testing"

func TestEveryLineIsRead(t *testing.T) {
	for size := range 4 * lineBytes {
		memory := make([]byte, size)
		for first := 0; first+lineBytes <= size; first++ { // wherever a line begins
			clear(memory)
			for i := range lineBytes {
				memory[first+i] = 1
			}
			if Bytes(memory) == 0 {
				t.Fatalf("of %d bytes, the line at %d was not read", size, first)
			}
		}
	}
	if last := [100]byte{99: 7}; Value(&last) != 7 || Bytes(nil) != 0 {
		t.Error("the end of a value was not read, or something of an empty slice was")
	}
}
