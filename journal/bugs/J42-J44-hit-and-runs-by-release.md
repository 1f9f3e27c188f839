# Hit-and-runs are missed or invented

**Found by** the tester who compared the product with outside sources, and the tester who followed public reports of other trackers' faults.

**How it showed.** On NexusPHP 1.9.0 to 1.9.6, ten finished downloads opened none (J42), and a blank rate opened one for members who had downloaded nothing (J43). On any release a seeder's late block opened one (J44).

**Cause.** The bridge had only the rule of 1.9.7 and later, and tested every announce that brought download.

**Fix.** A site without `snatched.leech_time_no_seeder`, which came with 1.9.7, has the announce's own bytes counted and a blank rate read as 1. The tags 1.9.0 to 1.9.15 were compared. A page tests each snatch with the bytes up to it, and other download only while the member's row shows it leeching.

**Cost.** A transfer does not say what was left. If the row is behind, the test is made at the member's next announce.

**Tests.** `TestHitAndRunsFollowTheRuleOfTheSitesRelease`, with the announces in one page and in several.
