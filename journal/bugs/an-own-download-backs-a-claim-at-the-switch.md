# At the switch from level 1, a member's own download backed its claim

**Found by** the tester of [the fix of K40](K40-switch-from-level-1.md), on real processes.

**How it showed.** A member alone downloaded 1 GiB at level 1, claimed as much after the switch, and was paid. That fix caused it for a leecher that version 1 had forgotten. For one that it remembered, level 3 had always done so, and 79328b7 had not.
Three free copies by one leecher also backed two, where either level allows one.

**Cause.** Converted backing had no downloader, unless it was free and came from the recorded windows. And what the state alone kept was not limited by version 2's rules on copies.

**Fix.** The seal names the last 64 downloaders, whatever their terms, for every state that has unclaimed backing. The newest downloads are taken for the unused ones, since a member downloads before it serves.
What the state keeps gets those names too, and is at most what the recorded windows back. Its free bytes pass for charged, as they did, so that no transfer across the switch waits for an audit.

The figures for late seeders are unchanged. After a restore of a level 1 backup, the tester's script gives what level 3 alone does in those cases.

**Cost.** More torrents read their history at the switch. The downloads before the last 64 members' have no names.

**Test.** `TestTheSwitchFromLevel1KnowsWhoseDownloadsAreLeft` in `internal/core/score/v2`.
