# A bridge that started granted the tokens again that were spent while it was stopped

**Superseded.** A grant now says [when its token was bought](../dated-purchases.md).

**Found by** the tester of the changes to the site and to storage.

**How it showed.** The member's next download of that torrent was free too, if it came before the next pass.

**Cause.** The reconciler and the exporter start together. The reconciler saw a token on the site that the tracker lacked, before the feed had ended its row.

**Fix.** Before it grants such a token, a pass waits until the feed has been written to its end, and reads the site's tokens again. If the feed does not catch up in 10 s, the next pass tries.
The first fix skipped this after a restore, as its tester showed. That pass waits too, and grants all if the feed is slow.

**Cost.** A pass that repairs a lost grant takes about 3 s longer, and repairs none while a member shard is down.

**Test.** `TestATokenThatIsSpentWhileNoBridgeRunsIsNotGrantedAgain`.
