# Who is suspect

Standing decides who is audited and whom staff see. It moves no credit. Version 1 made a member suspect only when the belief blamed it, which failed in both
directions. A faker on one or two torrents sends the belief few messages, so it stayed `good` with 97% of its claims held. A lone seeder whose leechers
vanished was blamed, and became suspect. A pardoned faker was never suspected again, because its pardoned bytes stayed in the denominator.

Version 2 keeps the belief's rule, counts from the last pardon, leaves out bytes with an innocent cause, and adds three grounds.

**A streak.** Nine tenths of the member's claims have stayed unbacked over 8 windows, or over 24 if it has a record or has passed an audit. Silent leechers count
only against a member with neither, since a faker can arrange for them. Two first versions were wrong, and unit tests showed both:

- Counting every window with a claim let audits lengthen the streak of a member with one held claim. Now only a window with a mostly unbacked claim counts.
- "A tenth of its bytes are backed" took the record from a member that then served many silent leechers. Those bytes are now left out.

**Three swarms.** A tripling proxy with small claims, or whose swarms' slack paid most of them, never had enough held. So any doubt counts once the belief is below
1 in 1,000 and three swarms have blamed the member. With audits, on seeds 301 and 302 of 1,000 members, the rule without this ground (commit 04defa8) against the rule with it:

| | without | with |
| --- | --- | --- |
| proxies that round or inflate late, suspect at the end | 57 of 80 | 75 of 80 |
| `ring-subtle`, flagged within a day or ten swarms | 83 of 100 | 99 of 100 |
| ordinary honest members suspect at the end, in those runs and in `ring` and `hard` | 0 of 6,976 | 0 of 6,976 |

On seeds 401 and 402 it flagged 72 of 80 such proxies, all 80 fakers that serve nothing, and none of 2,000 in `ordinary` or in `crashes+flaky+outage`.
Beside `spoilers+deniers`, 8 of 1,740 honest members ended suspect.

**Closed audits** count from an e-value of 1,000, and only with unbacked bytes. Version 1's value of 20 would allow one honest member in twenty to lose its standing by being audited.

## What is still wrong

Friends who refuse every stranger look like puppets to a possession audit, so their freeleech downloads back nothing. With audits, 8 of 40 such honest members ended
suspect, and without audits none of 60 did. Nothing that the tracker observes tells them from `minters-free`, so paying them would pay those too.

## Closed circles

The list needs to whom each claim went. Reading that from recorded windows would cost a replay of every torrent for one page. So each finding names its downloaders
if there are at most 16, and the record keeps 16 of them. Most members fill that list with strangers, and it then starts again, which also stops a long ordinary
past from hiding a circle. On seeds 201 to 203 it named 18 of 18 minters, 89 of 120 friends, and none of 7,707 ordinary members. A minter that rotates more than 16 puppets escapes it.
