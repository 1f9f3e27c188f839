# F81: UNIT3D's search never learns of seeders or snatches

**Found by.** The tester of the bridges.

**How it showed.** Counts changed and `torrents.updated_at` stayed, so the job that feeds the search index passed the torrent over.

**Cause.** The statements left the column alone.

**Fix.** It moves whenever the counts or the balance change, also when the move zeroes the counts.

**Test.** `TestTimesAreWrittenAsTheSiteReadsThem`.
