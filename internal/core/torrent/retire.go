package torrent

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/cold"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// UsePages implements fsm.Paged.
func (s *Shard) UsePages(pages fsm.Pages) { s.retired.Pages = pages }

func retiredKey(sw *swarm, member model.MemberID, id *model.PeerID) cold.Key {
	var name [len(sw.hash) + len(id) + 8]byte
	copy(name[copy(name[:], sw.hash[:]):], id[:])
	binary.LittleEndian.PutUint64(name[len(name)-8:], uint64(member))
	digest := sha256.Sum256(name[:])
	return cold.Key(digest[:])
}

// retiredPeer is a record in the cold log.
type retiredPeer struct {
	flags     peerFlags
	heardAtMs int64
	staleMs   uint32
	// counted is the count.Record or, with flagAliased, the retiredKey of an alias's record.
	counted []byte
	// The rest is kept from feature level 3.
	passkeys     passkeys
	onlyImported bool
}

func (r *retiredPeer) code(c *codec.Coder) {
	codec.Uint(c, &r.flags)
	codec.Int(c, &r.heardAtMs)
	codec.Uint(c, &r.staleMs)
	codec.Borrowed(c, &r.counted)
	if codec.Tail(c, r.passkeys != passkeys{} || r.onlyImported) {
		r.passkeys.code(c)
		codec.Bool(c, &r.onlyImported)
	}
}

// retiredBytesMore is more than a retiredPeer adds to its counter's bytes.
const retiredBytesMore = 32
