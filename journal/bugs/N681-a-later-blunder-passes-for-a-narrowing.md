# N681: a later blunder in a period's unused end passed for its narrowing

**Found by** the tester of [N501's fix](N501-a-late-run-takes-back-a-later-promotion.md), on real processes.

**How it showed.** Staff repriced a period that ended an hour ahead, and later a second blunder within that hour. A pardon then paid 1,000 MiB for 100 of the first.

**Cause.** Repricings were related by the periods that name them, and not by the parts that had counted. So the second dropped the first's waiting rows, or reversed its corrections. A late run of the first would also have subtracted the second's.

**Fix.** From feature level 5 a member shard remembers how far each such period has counted. One repricing narrows or takes in another only if it also begins in that part. A correction could have carried that end, but a repeat that corrects nothing would not have moved it.

**Test.** `TestALaterBlunderWithinTheUnusedEndOfAPeriodLeavesItsRepricing`. With whole periods compared, it shows 11 GiB for 2.

**Cost.** A shard keeps two periods for good for each such repricing, and each run reads them. A repricing that was made below level 5 still goes by its whole period, and the reply says when it is taken back.
