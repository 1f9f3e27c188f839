//go:build debian

package endtoend_test

import "testing"

func TestGazellesProtectedMembersLeaveNoAddressOnTheSite(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 2)
	b.exec("UPDATE users_main SET IP = '127.0.0.1' WHERE ID = 1")
	b.moveIn()
	b.requireAPI("/v1/members/1", `"hide_address":true`)
	b.requireAPI("/v1/members/2", `"hide_address":false`)
	for _, action := range []string{"update_user&can_leech=1", "add_user&id=1"} {
		b.update(action + "&visible=1&passkey=" + passkey(1))
		b.requireAPI("/v1/members/1", `"hide_address":true`)
	}

	// The site calls before it commits.
	b.exec("UPDATE users_main SET Visible = '0' WHERE ID = 2")
	b.awaitAPI("/v1/members/2", `"hide_address":true`)
	b.update("update_user&can_leech=1&visible=1&passkey=" + passkey(2))
	b.requireAPI("/v1/members/2", `"hide_address":false`)
}

func TestANegativeLimitOnSlotsIsNoLimit(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, unit3dSite, 2)
	b.exec("INSERT INTO `groups` (id, slug, download_slots) VALUES (4, 'unlimited', -2); UPDATE users SET group_id = id + 2")
	b.moveIn()
	b.requireAPI("/v1/members/1", `"download_slots":5`)
	b.requireAPI("/v1/members/2", `"download_slots":-1`)
}

func TestARowOfOcelotWithoutCountersIsNoBase(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 2)
	b.exec(`INSERT INTO xbt_files_users (fid, uid, peer_id, active, announced, mtime, useragent)
		VALUES (1, 1, '%s', 1, 9, UNIX_TIMESTAMP(), ''), (1, 2, '%s', 1, 9, UNIX_TIMESTAMP(), 'hidden')`, id20(1), id20(2))
	b.moveIn()
	for member := 1; member <= 2; member++ {
		b.announce(peer{member: member, hash: id20(1), downloaded: 1000})
		b.announce(peer{member: member, hash: id20(1), downloaded: 1007, event: "stopped"})
	}
	b.await(b.totals+" ORDER BY id", "1 0 7, 2 0 1007")
}
