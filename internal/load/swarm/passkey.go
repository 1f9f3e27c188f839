package swarm

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Passkey returns a member's passkey, which only a holder of the token can work out.
func (v *Venue) Passkey(id model.MemberID) model.Passkey {
	if v.isReplaced(id) {
		return v.derivePasskey("second", id)
	}
	return v.derivePasskey("swarm", id)
}

func (v *Venue) derivePasskey(label string, id model.MemberID) (passkey model.Passkey) {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s passkey %d %s", label, id, v.Token))
	hex.Encode(passkey[:], sum[:len(passkey)/2])
	return passkey
}

func (v *Venue) isReplaced(id model.MemberID) (replaced bool) {
	if v.Replaced != nil {
		_, replaced = v.Replaced.Load(id)
	}
	return replaced
}

// ReplacePasskey gives a member its second passkey, as staff do when the cluster asks
// for it, and has the member's client use that. It reports false if that was done before.
func (v *Venue) ReplacePasskey(ctx context.Context, api *client.Client, id model.MemberID) (bool, error) {
	if v.isReplaced(id) {
		return false, nil
	}
	change := map[string]model.Passkey{"passkey": v.derivePasskey("second", id)}
	if err := api.JSON(ctx, http.MethodPatch, fmt.Sprintf("/v1/members/%d", id), change, nil); err != nil {
		return false, err
	}
	v.Replaced.Store(id, true)
	return true, nil
}
