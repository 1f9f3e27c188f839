# Gazelle's bridge stored the addresses of protected members

**Found by** the fourth tester of the clients and connectors.

**How it showed.** Ocelot writes no address for a member whose `users_main.IP` is 127.0.0.1, which is how a site stops recording someone's. After a move, `xbt_files_users` and `xbt_snatched` had that member's real address.

**Cause.** The bridge applied the rule to the peer's address, and not to the member's row. We had misread a one-line summary of Ocelot, whose query is plain about it.

**Fix.** Such a member has `hide_address`. A call that says `visible=1` no longer lifts that, although Ocelot's does until its next reload. Addresses that are already stored stay, so the changelog has a step for them.

The tester of that fix found that the call then waited for a database that hung, and hid an ordinary member while it was down. Now Gazelle's calls wait 5 s for each look at a row, and leave the rest to the reconciler.

**Tests.** `TestGazellesProtectedMembersLeaveNoAddressOnTheSite` and `TestGazellesCallIsMadeWhileTheDatabaseHangs` in `internal/endtoend`.
