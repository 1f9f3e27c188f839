# J55. A site's own restore gives newcomers others' records

**Found by** the tester of clients and connectors.

**How it showed.** After the load of a dump, a newcomer was charged 16 MiB, and a new torrent got 11 snatches and hit-and-runs. Neither had had an announce.

**Cause.** The site gave the lost rows' ids out again, and the bridge took any row with the id for the one that had gone missing.

**Fix.** A torrent's id is checked against its info hash whenever a page is written, so that needs no stop. A member has no such lasting name, and a newcomer would inherit standing and cases at the tracker too, so there the bridge exits. Each pass notes in the site's database the highest id that it has seen there, and the tracker's members above it. Both go back with a dump. At the start of a term, any other member of the tracker must have its row with the same passkey or name, or an id below the table's next. A counter that has fallen below the mark stops the bridge too, which covers a dump without the bridge's tables. A running bridge sees the mark fall in its next transaction. `bridge approve ids` accepts an id that was given back on purpose. The example stops at totals of a member that its database never registered.

**Not chosen.** Comparing only the next id with the tracker's highest misses a newcomer who registers before the bridge starts, and stops for every member that staff have added at the tracker.

**Cost.** Each takeover lists the tracker's members before it works. A member that staff add only at the tracker, while no bridge runs, stops the next one until it is approved. Each transaction reads one more mark.

**Tests.** `TestADatabaseThatIsPutBackGivesNewcomersNothingOfThoseItLost`, `TestTheOperatorMayGiveALostMembersIDBackToIt`, `TestAMemberThatOnlyTheTrackerHasStopsNoBridge` and `TestTheExampleSiteKeepsUpWithManyMembersAndStopsIfItsDatabaseForgetsOne`.
