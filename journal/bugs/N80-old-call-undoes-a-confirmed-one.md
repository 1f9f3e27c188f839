# N80 (R61): an old call, or a deposed bridge, undoes a confirmed call

**Found by.** The tester of the connectors.

**How it showed.** Beside a paused node, two abandoned attempts landed after a confirmed call, and a member was charged for a freeleech. A paused holder's late request disabled a member that its successor had enabled.

**Cause.** Calls on one subject ran side by side, and the lease fenced only the database.

**Fix.** A bridge makes the calls on one subject one at a time, and drops one that the site has given up meanwhile. Each write names a fencing token, and from level 5 the directory refuses any but the latest (`PUT /v1/writer`). A bridge sets a new token at each term, and after each write whose outcome it does not know.

**What the first fix missed.** The tester's second case still failed. The paused holder woke, was refused, set a new token and repeated its call, since the site still waited for it. The test had never woken the holder. A call that outlasts a pause of 5 s, or is that old when it is refused after its term, now gets "try again", and the site's tables count.

**Options.** A term and a number for each subject would need a row for every member and torrent, and a standby that makes a call while the database is away has no term. Letting the tracker's own log order the tokens needs one number and covers that standby.

**Cost.** One more write at each term and after each lost answer. Writes that are under way then are refused once, and sent again. Members' addresses and torrents' files are not fenced.

**Test.** `TestAWriteThatWasGivenUpUndoesNoLaterCall` and `TestACallThatOutlastsALongPauseIsNotRepeatedThoughTheSiteWaits`.

**The rest of R61,** by reading. Neither unfenced write has an order: a file is named by its hash and revives nothing, and addresses are only added. A holder that pauses before its commit keeps its successor out until `wait_timeout`, which is the 15 s of any silent holder. [A successor whose clock is ahead](R61-successor-with-a-fast-clock.md) is fixed too.
