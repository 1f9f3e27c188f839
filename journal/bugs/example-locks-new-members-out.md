# The example locks new members out, and swapped passkeys never settle

**Found by** the tester who followed the manual by hand.

**How it showed.** After the documented import, `examples/own_site.py` sent 400,000 members one at a time for 85 minutes. Two members who swapped passkeys stayed disabled.

**Cause.** It made one request for each member, and never repeated a refused one. Each of the two also kept the passkey that the other needed. In the bridges that left each credited with the other's bytes.

**Fix.** It sends 10,000 members in one import, and halves a refused one. A refused member gets a passkey that nobody knows, and is sent again after any other change. A bridge's pass first takes a passkey from a member whose row no longer has it, if another's does.

**L31, a regression of that fix,** found by the tester of the changes: the example exited when the tracker also refused that passkey, as it does for an erased member. It now passes over that refusal, and the first test below erases a member.

**Cost.** None.

**Tests.** `TestTheExampleSiteKeepsUpWithManyMembersAndStopsIfItsDatabaseForgetsOne` and `TestTwoMembersMaySwapTheirPasskeys`.
