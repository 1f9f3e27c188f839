# N134: a stopped follower is still hidden by a sound one

**Found by.** The tester of this round's fixes to backups.

**How it showed.** After a rolling restart a stopped follower's place had no series, so no alert fired. Two machines' folders with one path shared a label.

**Cause.** Nodes keep places in memory, by the bare destination.

**Fix.** The alert fires for any place that Prometheus has seen within a day and that no node knows to be current. A folder's label has its host's name. The tester's script reads only the nodes, and runs both followers under one host name, so it shows neither change.

**Test.** `TestAFoldersPlaceIsNamedWithItsMachine`. The alert was checked once with `promtool test rules`, on a series that ends.

**Cost.** A follower whose host name changes counts as a new place, and the old one alerts for up to two days.
