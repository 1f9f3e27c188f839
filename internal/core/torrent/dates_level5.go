package torrent

import "github.com/lanternhold/lanternhold/internal/core/codec"

// decodeWithStrayDate reads an account in which the release of level 5 has written the date of a firstRise without bytes.
func (k *account) decodeWithStrayDate(bytes []byte) bool {
	*k = account{firstRise: firstRise{base: awayRequest{pricedAtMs: 1}}}
	c := codec.Decoder(bytes)
	k.code(&c)
	k.firstRise = firstRise{}
	return c.Finish() == nil
}
