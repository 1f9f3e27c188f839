package codec

import (
	"bytes"
	"io"
	"slices"
	"testing"
)

func TestAStreamDecodesAlikeInChunksOfAnySize(t *testing.T) {
	code := func(c Coder, numbers *[]int64, text *string) ([]byte, error) {
		SliceOf(&c, numbers, Int[int64])
		Sections(&c, Section{Number: 1, Code: func(c *Coder) { String(c, text) }})
		Fixed(&c, make([]byte, 13))
		return c.Buffer(), c.Finish()
	}
	numbers, text := []int64{1, -1 << 63, 1 << 40, 300, 0, 1 << 62}, "a text that spans several chunks"
	encoded, _ := code(Encoder(nil), &numbers, &text)
	for chunk := 1; chunk < len(encoded); chunk++ {
		var gotNumbers []int64
		var gotText string
		decode := func(input []byte, claimed int) error {
			r := bytes.NewReader(input)
			_, err := code(StreamDecoder(claimed, chunk, func(p []byte) error { _, err := io.ReadFull(r, p); return err }), &gotNumbers, &gotText)
			return err
		}
		if err := decode(encoded, len(encoded)); err != nil || !slices.Equal(gotNumbers, numbers) || gotText != text {
			t.Fatalf("chunks of %d gave %v and %q, error %v", chunk, gotNumbers, gotText, err)
		}
		if decode(encoded, chunk) == nil || decode(encoded[:chunk], len(encoded)) == nil || decode(slices.Concat(encoded, []byte{0}), len(encoded)+1) == nil {
			t.Fatalf("chunks of %d took an input that is too short or too long", chunk)
		}
	}
}
