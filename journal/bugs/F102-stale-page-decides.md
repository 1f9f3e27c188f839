# A stale page pardoned more than it showed, or lifted a colleague's ban

**Found by** the tester of the console.

**How it showed.** A button for 100 MB paid 1 GB. A dismissal lifted a ban that its page had not shown.

**Cause.** A form named only the member.

**Fix.** Each form carries what its page showed: standing, referral, ban and what a pardon pays. From level 3 the member's shard compares that in the command that decides, and below it the node does just before. A revocation is refused if it would lift other convictions or bans than its preview. The notice gives the amount paid. The API has the same field, `seen`.

**Cost.** A pardon of a member whose held bytes keep rising may need a second look.

**Test.** `TestAPardonPaysWhatItsButtonSaidOrNothing`, `TestAStalePageLiftsNoColleaguesBan` and `TestAStalePreviewRevokesNothing` in `internal/console`.

**Later.** From feature level 4 [a pardon pays what was shown](../a-form-is-one-decision.md#pardons), and is not refused for its amount.
