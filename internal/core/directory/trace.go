package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Trace says whether the nodes keep more of a member's announces.
type Trace struct {
	Member model.MemberID
	Traced bool
}

// Code implements codec.Value.
func (t *Trace) Code(c *codec.Coder) {
	t.Member.Code(c)
	codec.Bool(c, &t.Traced)
}

// SetTrace begins or ends a trace.
var SetTrace = action(70, func(d *Directory, _ fsm.Stamp, t *Trace) error {
	member, err := d.member(t.Member)
	if err == nil {
		member.Traced = t.Traced
	}
	return err
})

// Owner returns the member that has a passkey, or had it until lately, and whether it is traced.
// It returns zero if there is none, and before model.AnnounceHistory.
func (d *Directory) Owner(passkey model.Passkey) (_ model.MemberID, traced bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	row, known := d.rowOfPasskey(passkey)
	if old, replaced := d.access.oldPasskeys[passkey]; replaced && !known {
		row, known = d.rowOfID(old.member)
	}
	if !known || !d.policy.Follows(model.AnnounceHistory) {
		return 0, false
	}
	return d.members.at(row).ID, d.members.at(row).Traced
}
