package account

import "github.com/lanternhold/lanternhold/internal/core/codec"

// mayBeAtStrayDate reports whether what follows the parts of an account with these bits looks like one.
func mayBeAtStrayDate(bits uint64, c codec.Coder) bool {
	const earliestMs = 1 << 38 // in 1978
	if bits&(accountDated|accountFirstRise|accountRevisions) != accountDated {
		return false
	}
	var atMs int64
	codec.Int(&c, &atMs)
	return atMs >= earliestMs
}

// decodeWithStrayDate reads an account in which the release of level 5 has written the date of a FirstRise without bytes.
func (k *Account) decodeWithStrayDate(bytes []byte) bool {
	*k = Account{FirstRise: FirstRise{base: awayRequest{pricedAtMs: 1}}}
	c := codec.Decoder(bytes)
	k.Code(&c)
	k.FirstRise = FirstRise{}
	return c.Finish() == nil
}
