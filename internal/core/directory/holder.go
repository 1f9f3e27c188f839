package directory

import "github.com/lanternhold/lanternhold/internal/core/model"

// Holder returns the member whose current passkey this is, even a disabled one, so that the
// passkey's use can be recorded. Feature level 1 records none, and finds nobody.
func (d *Directory) Holder(passkey model.Passkey) (member model.MemberID, found bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	row, known := d.rowOfPasskey(passkey)
	if !known || !d.policy.Follows(model.PasskeyUse) {
		return 0, false
	}
	return d.members.at(row).ID, true
}
