# The console made false statements

**Found by** the tester of the console.

**How it showed.** It said "Credit is stopped" under `observe`, and a dozen smaller things that the API contradicted.

**Cause.** Sentences were written for the default enforcement and for a single suspect with no referral. Some figures were capped, cut short or forecast without saying so.

**Fix.** 

- A member's reason follows the enforcement, and a banner names any stage but `convict`.
- A revocation's compensation is shown by torrent, and its log entries forecast no amount.
- A ring's card says "at worst", and takes no member's referral for its own.
- Only a suspect with no referral is told that suspicion ends by itself.
- "Deciding claims" is named for what it lists. Coverage may pass 100%. Cases warns of too few machines.
- A held torrent's link opens at its claim. Search says when it stops, and finds a name with its number.
- An audit of a banned, disabled or erased member is refused. The sign-in link ends on signing out. The manual says who can reset a passkey.

**Cost.** None.

**Test.** `internal/console/truth_test.go`, which also has long lists, automatic bans, the Cluster page's advice and a session's expiry.
