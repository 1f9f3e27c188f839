# Leechers that the tracker refused made their seeders suspect

**Found by** a run of retrying clients at 30,000 announces a second on nodes of two cores, in which 567 honest members turned suspect. Some of those came from [late requests](N21-late-request-raises-a-total.md).

**How it showed.** Nodes past their memory budget refused five new leechers for 14 intervals, and went on serving their seeders. All five seeders turned suspect.
Starving three nodes of processor time for 15 intervals gave at most one suspect among 36,000 members, so that is a poor way to show it.

**Cause.** A shard knows of an outage from a gap in its log. An overload leaves none: the shard ticks, takes some announces, and never learns of the rest. Two things then count against a seeder.
A leecher that was never heard explains nothing. And a member without a record turns suspect after eight windows of held claims, even if its leecher is overdue.

**Fix.** From level 5 a node tells a shard when it has kept refusing its announces for a sixth of an interval, or its port has kept turning connections away. A window's inputs list those times, each until the refused clients are due again.
A claim across one is no evidence, as after a restore, and adds nothing to the member's run of held claims. Its verdict names the overload. Nothing more is paid.
A member's own flood, its rate limit and requests that the directory refuses do not count.

| other option | why not |
| --- | --- |
| Name each refused torrent | A port that drops connections knows none. |
| Have the shard infer an overload from its share of late announces | One member with many peer ids could raise that share. |
| Treat it as an outage | That also stops deadlines and expiry, so memory would grow just when it is short. |

**Cost.** A cheat is not suspected for what it claims during an overload, though those bytes stay held. An overloaded node logs one small command a second for each shard.

**What is left.** The tracker does not learn of connections that a proxy, or a front-end node's own port, turns away. A node that is cut off notes nothing either, since its clients are meant to go to the others.

**N286, which this fix brought.** Its tester showed that once a node is past its memory budget, a faker's own refused peer on another torrent excuses the whole shard. Its 14 GB stayed held, but it stayed good.
Refusals for memory now [name their torrents](N286-one-refused-peer-excuses-a-shard.md).

**Tests.** `TestASeederWhoseLeecherIsRefusedStaysGood` in `internal/endtoend`, `TestClaimsBlameNobodyUntilAnOverloadsClientsAreDueAgain` in `internal/core/torrent`, and `TestOnlyLastingRefusalsAreAnOverloadAndItIsKeptUntilItIsNoted` in `internal/frontend`.
