package disk

import (
	"io"
	"math"

	"github.com/klauspost/compress/s2"

	"github.com/lanternhold/lanternhold/internal/yield"
)

// PackQuickly is Pack for what is only on its way. It takes a third of the time for history, which comes out a tenth larger.
// The stream is S2, and its contents end with their length.
func PackQuickly(w io.Writer, write func(io.Writer) error) error {
	encoder, _ := quickWriters.Get().(*s2.Writer)
	turn := yield.Stream(yield.Compressing)
	encoder.Reset(turn.Outside(w))
	defer func() {
		encoder.Reset(nil)
		quickWriters.Put(encoder)
	}()
	contents := &countingWriter{to: encoder}
	if err := turn.Compress(contents, write); err != nil {
		return err
	}
	if _, err := encoder.Write(quickTrailer(contents.bytes)); err != nil {
		return err
	}
	return encoder.Close()
}

// UnpackQuickly is Unpack for what PackQuickly wrote, all of which read must take.
func UnpackQuickly(r io.Reader, read func(io.Reader) error) error {
	contents := &io.LimitedReader{R: quickContents(r), N: math.MaxInt64}
	if err := read(contents); err != nil {
		return err
	}
	trailer := quickTrailer(uint64(math.MaxInt64 - contents.N))
	rest, err := io.ReadAll(io.LimitReader(contents, quickTrailerBytes+1))
	if err == nil && string(rest) != string(trailer) {
		err = ErrChecksum
	}
	return err
}
