package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// PasskeyTags is LookupPasskeyTags' reply.
type PasskeyTags []model.PasskeyTag

// Code implements codec.Value.
func (t *PasskeyTags) Code(c *codec.Coder) {
	codec.SliceOf(c, (*[]model.PasskeyTag)(t), codec.Uint[model.PasskeyTag])
}

// LookupPasskeyTags returns the tag of each member's passkey, in the order asked. That of
// an unknown member is zero.
var LookupPasskeyTags = fsm.Query(40, func(d *Directory, ids *codec.List[model.MemberID, *model.MemberID]) (PasskeyTags, error) {
	tags := make(PasskeyTags, len(*ids))
	for i, id := range *ids {
		if row, known := d.rowOfID(id); known {
			tags[i] = d.members.at(row).Passkey.Tag()
		}
	}
	return tags, nil
})
