//go:build debian

package endtoend_test

import (
	"fmt"
	"net/http"
	"testing"
)

func TestAPassMendsAPasskeyOrANameThatWasChangedAtTheTracker(t *testing.T) {
	forBothSites(t, func(t *testing.T, f family) {
		b := newSmallSite(t, f, 2)
		b.moveIn()
		b.awaitPass()
		must(t, b.api.JSON(t.Context(), http.MethodPatch, "/v1/members/1", map[string]string{"passkey": passkey(11)}, nil))
		must(t, b.api.JSON(t.Context(), http.MethodPatch, "/v1/members/2", map[string]string{"name": "other"}, nil))
		b.awaitPass()
		b.requireAPI("/v1/passkeys/"+passkey(1), `"id":1`)
		b.requireAPI("/v1/members/2", `"name":"user2"`)
	})
}

// UNIT3D before it had new_passkey deletes the user at the tracker, commits, and puts the user again.
func TestAResetWithoutTheNewPasskeysFieldWithdrawsTheOldOne(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 1)
	b.bridgeOption = []string{"--reconcile-every", "1h"}
	b.moveIn()
	b.await("SELECT value FROM lanternhold_marks WHERE name = 'settled_passes'", "2")
	for key := 1; key <= 3; key++ {
		call := func(method string, key int) {
			body := fmt.Sprintf(`{"id":1,"group_id":1,"passkey":%q,"can_download":true}`, passkey(key))
			if status, reply := b.call(method, "/announce/"+siteKey+"/users", body); status != http.StatusOK {
				t.Fatalf("the call got %d %s", status, reply)
			}
		}
		call(http.MethodDelete, key)
		b.exec("UPDATE users SET passkey = '%s' WHERE id = 1", passkey(key+1))
		call(http.MethodPut, key+1)
		b.requireAPI("/v1/passkeys/"+passkey(key+1), `"disabled":false`)
	}
}
