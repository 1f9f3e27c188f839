package api

import (
	"encoding/base64"
	"errors"

	"github.com/lanternhold/lanternhold/internal/core/codec"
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
