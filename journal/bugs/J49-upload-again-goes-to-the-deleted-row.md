# J49. A torrent that is uploaded again is taken for the deleted one

**Found by** the tester who followed public reports of other trackers' faults.

**How it showed.** With the deletion's event lost, a free download was charged, made no snatch, and the new row stayed hidden with two seeders.

**Cause.** The tracker's site id outranked a new row without a look at whether its own row still existed. Whatever was announced under the old id was written to no row.

**Fix.** The old id outranks only while its row has the info hash. On every site, a page's ids are checked against their hashes. If the row is gone and a later one has the hash, that gets the counts, the live peers, and the transfers from the time of its upload on. A member's verdicts follow if its claims did.

**Cost.** One query for each page. While no bridge runs, the old row's prices still apply, as with any change of price.

**Tests.** `TestNexusPHPsNewestRowReplacesOneWhoseDeletionWasNotHeardOf` and `TestWhatIsAnnouncedSinceATorrentWasUploadedAgainGoesToItsNewRow`.
