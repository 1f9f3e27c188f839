# A revocation reported an unban that did not happen

**Found by** the tester of the console.

**How it showed.** The preview, the notice and the audit log said that a ban was lifted, and the member was still refused.

**Cause.** Any banned member whose conviction fell was said to be unbanned, but a ban on staff's judgment outlasts a conviction.

**Fix.** The preview voids a copy of the member's record, and asks it whether the ban stays, as the shard does.

**Cost.** One read for each conviction that would be undone.

**Test.** `TestARevocationLiftsOnlyTheBansThatItSaysItDoes` in `internal/api`.
