package api

import (
	"encoding/base64"
	"errors"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// The streams that sites follow by a cursor.
const (
	StreamFeed  = "feed"
	StreamPeers = "peer_changes"
)

func encodeCursor(cursor codec.Value) string {
	return base64.RawURLEncoding.EncodeToString(codec.Encode(cursor))
}

func decodeCursor(text string, cursor codec.Value) error {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	return errors.Join(err, codec.Decode(raw, cursor))
}

// errOtherLineage keeps a new cluster from passing for a restored one. Its totals would lie below those that the reader has applied.
var errOtherLineage = fsm.Refuse(fsm.Conflict, "after: is a cursor of another cluster, from whose backups this one was not restored; "+
	"to go on with this one, forget that cursor and the totals that were read with it")

// followLineage takes a cursor's, and gives it the cluster's.
func (s *Service) followLineage(lineage *directory.Lineage) error {
	own := s.Directory.Lineage()
	if !own.Continues(*lineage) {
		return errOtherLineage
	}
	*lineage = own
	return nil
}
