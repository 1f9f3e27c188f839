package codec

import (
	"bytes"
	"io"
	"slices"
	"strings"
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

type streamRow struct {
	number int64
	text   string
}

func (r *streamRow) Code(c *Coder) {
	Int(c, &r.number)
	String(c, &r.text)
}

func streamOf(encoded []byte, chunk int) *Coder {
	r := bytes.NewReader(encoded)
	return new(StreamDecoder(len(encoded), chunk, func(p []byte) error { _, err := io.ReadFull(r, p); return err }))
}

func TestAStreamGivesItsInputVerbatimWhileItUsesItsMemoryAgain(t *testing.T) {
	var rows []streamRow
	var encoded []byte
	for i := range 40 {
		rows = append(rows, streamRow{int64(1) << i, strings.Repeat(string(rune('a'+i)), i*i%50)})
		encoded = Append(encoded, &rows[i])
	}
	for chunk := 1; chunk < 300; chunk++ {
		c, rest := streamOf(encoded, chunk), encoded
		for _, want := range rows[:30] {
			var got streamRow
			held := Verbatim(c, &got)
			if got != want || !bytes.Equal(held, Encode(&want)) {
				t.Fatalf("chunks of %d gave %v as %q, and not %v", chunk, got, held, want)
			}
			rest = rest[len(held):]
			c.Advance()
		}
		if !bytes.Equal(c.Buffer(), rest) {
			t.Fatalf("with chunks of %d, Buffer is not all that is unread", chunk)
		}
	}
}

func TestAStreamThatAdvancesMakesNoGarbage(t *testing.T) {
	encoded := bytes.Repeat([]byte{0x81, 1}, 100_000)
	if allocations := testing.AllocsPerRun(1, func() {
		c := streamOf(encoded, 1000)
		for range len(encoded) / 2 {
			var n uint64
			Uint(c, &n)
			c.Advance()
		}
		if err := c.Finish(); err != nil {
			t.Error(err)
		}
	}); allocations > 10 {
		t.Errorf("200 chunks took %v allocations", allocations)
	}
}

func TestLongBytesFromAStreamAreNotOverwrittenByWhatFollows(t *testing.T) {
	var texts [][]byte
	c := Encoder(nil)
	for i := range 60 {
		texts = append(texts, bytes.Repeat([]byte{byte(i)}, i*i*i%1500))
		Bytes(&c, &texts[i])
	}
	for chunk := 1; chunk < 300; chunk++ {
		stream, got := streamOf(c.Buffer(), chunk), make([][]byte, len(texts))
		for i := range got {
			Bytes(stream, &got[i])
			_ = append(got[i], 0xff, 0xff) // as its owner may
			stream.Advance()
		}
		if err := stream.Finish(); err != nil || !slices.EqualFunc(got, texts, bytes.Equal) {
			t.Fatalf("chunks of %d gave other bytes, or %v", chunk, err)
		}
	}
}

func TestLongBytesFromAStreamAreNotCopied(t *testing.T) {
	text := make([]byte, 10_000)
	encoder := Encoder(nil)
	Bytes(&encoder, &text)
	var filled []byte
	r := bytes.NewReader(encoder.Buffer())
	c := StreamDecoder(r.Len(), 100, func(p []byte) error { filled = p; _, err := io.ReadFull(r, p); return err })
	if Bytes(&c, &text); c.Finish() != nil || &text[len(text)-1] != &filled[len(filled)-1] {
		t.Errorf("they are not where the stream put them; the error is %v", c.Err())
	}
}
