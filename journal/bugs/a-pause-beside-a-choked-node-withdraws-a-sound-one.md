# A pause beside a choked node took a sound one out of service

**Found by** a tester of the last changes. Release 79328b7 has it too.

**How it showed.** One node's link to the others was cut to 200 kbit/s, while all nodes paused for 0.3 s of each second. In 2 of 9 runs a sound node failed `/readyz` for 12 s, and the choked one passed again.

**Cause.** A node blamed its own link if one link had a backlog, that peer said that it was well, and no link was prompt at that instant. The choked peer's later word waits in the backlog, and a pause of 200 ms makes the sound link late.
The choked node then heard of no node that could relieve it, and ended its own withdrawal.

**Fix.** No link may have been prompt for 750 ms, which is as long as a backlog takes to show. A node's own pause adds at most 200 ms to that time.

With pauses of 0.3 s that came every 0.5 to 1 s, a sound node withdrew in 6 of 25 runs on real processes before, and in none of 25 after. In one of the latter a node had been found starved before the choke, since 24 nodes shared four cores.

**Cost.** None was measured. A choked node failed `/readyz` after 1.1 to 1.4 s before, and after 1.1 to 1.3 s now, with the queue on either side of it.

**Partly fixed.** In the simulator a pause of 0.9 s does no harm. One of 1.2 s or more still withdraws the third node for 10 s, if it begins within about a second of the choke. That node then has no prompt link for as long as a choked one.

**An attempt at that.** A node blamed its own link only if frames still arrived on two overdue links, since a paused peer is silent. In the simulator, pauses of 1.2 to 5 s took the sound node out for 10 s in 16 of 30 runs before, and in none after.
On real processes, with a link of 200 kbit/s and a pause of 2 s, that was 1 of 12 runs before and none of 12 after.
But a link that drops packets also leaves one connection silent. With no pause and a shallow inbound queue, the choked node left service after 2.7 s in both runs, in place of 1.1 and 1.9.
In the simulator at 300 bytes a second it took up to 2.2 s in place of 1.7. That trades a double fault, in which announces are still answered, for a single one in which they fail. It was not kept.

**Tests.** `TestPausesBesideAChokedNodeLeaveTheOthersInService` in `internal/faultsim` fails without the fix, in its case with one pausing node. `TestKnownBugALongPauseBesideAChokedNodeWithdrawsTheThird` shows what is left.

**Later.** [Lanes and admission](../admission.md) says what has been mended since.
