# After a restore a torrent's count of snatches stands still

**Found by.** The tester of the clients and connectors, in the second pass over 79328b7.

**How it showed.** Nine members had completed, and the count was 5.

**Cause.** The site took the greater of its count and the tracker's, which the restore had lowered.

**Fix.** The site's count grows by each snatch in the feed, after repeats are netted. Raising the tracker's count to the site's would count a snatch twice if its client reported it again. Snatches of an absence of over seven days are lost to the count.

**Test.** `TestSnatchesAfterARestoreAddToThoseThatItLacks`.
