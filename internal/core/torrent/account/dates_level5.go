package account

import "github.com/lanternhold/lanternhold/internal/core/codec"

// decodeWithStrayDate reads an account in which the release of level 5 has written the date of a FirstRise without bytes.
func (k *Account) decodeWithStrayDate(bytes []byte) bool {
	*k = Account{FirstRise: FirstRise{base: awayRequest{pricedAtMs: 1}}}
	c := codec.Decoder(bytes)
	k.Code(&c)
	k.FirstRise = FirstRise{}
	return c.Finish() == nil
}
