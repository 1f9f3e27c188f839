package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// AppendAnnounce appends the command that applies a. It does not allocate.
func AppendAnnounce(dst []byte, a *model.Announce) []byte {
	c := codec.Encoder(append(dst, announceCode))
	a.Code(&c)
	return c.Buffer()
}

// DecodeAnnounceReply fills r, which then points into reply. A *fsm.Refusal
// is a failure reason to show to the client, and means that nothing changed.
func DecodeAnnounceReply(reply []byte, r *model.AnnounceReply) error {
	body, err := fsm.OpenReply(reply)
	if err != nil {
		return err
	}
	c := codec.Decoder(body)
	r.Code(&c)
	return c.Finish()
}
