# N68: a replaced passkey comes back, and the bridge never mends it

**Found by.** The tester of the connectors.

**How it showed.** After an undo or `member set --passkey`, a replaced passkey worked and the site's did not, through any number of passes.

**Cause.** The tracker listed no passkeys or names, so the reconciler trusted its memory of what it had sent.

**Fix.** `GET /v1/members` lists each member's name and a 32-bit tag of its passkey, and the reconciler compares those. Its memory is deleted, with the four rules for forgetting it. A bridge that starts no longer sends every member again.

**Cost.** A page of members is larger, and takes a SHA-256 for each row. A bridge of this release sends every member in each pass to nodes of an earlier one, so nodes are upgraded first.

**Test.** `TestAPassMendsAPasskeyOrANameThatWasChangedAtTheTracker`.
