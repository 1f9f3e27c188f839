# The manual's order after a restore dropped a freeleech

**Found by** a tester of the operator's tools.

**How it showed.** A torrent was deleted in the backup, and uploaded again since. As the manual said, its freeleech and tokens were repeated first, and `import --revive` later. The member was charged 1,000 of 1,000 MiB. With the revival first it was charged nothing.

**Cause.** The manual's order. A second upload is a new torrent with the default rules, so the revival dropped what had just been set.

**Fix.** The manual begins with new members and torrents, and says why. Refusing rules for a deleted torrent was weighed and not built: its clients' last announces still count under them, and the bridge changes its tokens.

**Test.** No code changed, so no test fails without it. `TestASecondUploadHasPlainRules` holds the rule on which the order rests.
