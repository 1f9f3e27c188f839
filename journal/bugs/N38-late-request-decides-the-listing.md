# N38: late request decides the listing

**Found by.** The tester of real clients, and the tester who checked clients' records.

**How it showed.** Late or copied requests unlisted a seeder or made it a leecher, and a second `stopped` was ignored. The test leaves out a replay from another address.

**Cause.** The order that is cautious about bytes also decides who is present, and a repeat may speak for a replaced record.

**Fix.** Under the rule `PresenceApart`, [the listing has an order of its own](../presence.md). All five cases are mended. Of the wider kind, a copied `started` still lists a deaf client that has stopped, which `TestKnownBugACopiedStartListsADeafClientThatHasStopped` shows.

**Test.** `TestALateOrRepeatedRequestLeavesTheListing`, `TestAReplayFromElsewhereLeavesASeederWhereItIs` and `TestListingsOfGeneratedHistories`.

**Cost.** An account holds its client's last word while that differs from the counter's, and a doubtful start or stop takes a redirect.
