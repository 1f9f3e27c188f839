package directory

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Half of the rows are spoiled, since whatever addUsual accepts, Torrent.Code must accept too.
func TestUsualRowsDecodeAsAnyOther(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	const rounds = 200_000
	taken := map[bool]int{}
	for round := range rounds {
		torrent := randomTorrent(random, model.InfoHash{byte(round), 19: byte(round >> 8)})
		if random.IntN(8) > 0 {
			torrent.Status = Approved
		}
		if random.IntN(2) == 0 {
			torrent.Padding = 0
		}
		if random.IntN(2) == 0 {
			torrent.revision = 0
		}
		encoded, spoiled := append(codec.Encode(&torrent), make([]byte, random.IntN(40))...), round%2 == 0
		if spoiled {
			encoded[random.IntN(len(encoded))] ^= 1 << random.IntN(8)
			encoded = encoded[:len(encoded)-random.IntN(8)]
		}
		var quick, plain torrentTable
		c, reference := codec.Decoder(encoded), codec.Decoder(encoded)
		if quick.addUsual(&c) {
			var row Torrent
			row.Code(&reference)
			plain.add(row)
			taken[spoiled]++
			if reference.Err() != nil || *quick.peek(0) != *plain.peek(0) || quick.get(0) != row {
				t.Fatalf("%x gave %+v, and not %+v, %v", encoded, quick.get(0), row, reference.Err())
			}
		}
		if len(c.Buffer()) != len(reference.Buffer()) || quick.rows != plain.rows || quick.withoutFiles != plain.withoutFiles || quick.unreadFlags != plain.unreadFlags || c.Err() != nil {
			t.Fatalf("%x left %d bytes and not %d, with %v", encoded, len(c.Buffer()), len(reference.Buffer()), c.Err())
		}
	}
	if taken[true] < rounds/20 || taken[false] < rounds/5 {
		t.Errorf("it took %d spoiled rows and %d sound ones", taken[true], taken[false])
	}
}
