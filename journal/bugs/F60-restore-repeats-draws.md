# F60: a restored cluster repeats secret lengths that were already shown

**Found by** the tester who followed the other reports' leads.

**How it showed.** A backup was taken while 20 trials were drawn and not yet open. They ran, the cluster was restored, and the same 20 ran again with the same lengths.

**Cause.** An unopened trial kept its draw through the restore, and its task was dated from the new opening. The witness's spool had forgotten it by then.

**Fix.** A restore closes the trials in each torrent shard's snapshot before the new cluster starts, so this holds at every level. One that had not opened is discarded, whatever its draw. One whose claim was still to come is missing,
since someone who saw its request in the lost cluster could shape that claim. Drawn isolations end too, since their seed fixes all their later draws.
Longer notes in the spool were not tried: a spool can be new.

**Cost.** One lost bet in each swarm that had an open trial, and a missing report on its span.

**Tests.** `TestARestoredShardAsksForNoLengthThatWasDrawnBefore` in `internal/core/torrent`, and `TestARestoredClusterHoldsNoTrialThatWasDrawnBeforeTheBackup` in `internal/backup`.
